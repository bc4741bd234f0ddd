# The event language and its canonical form

**Problem.** A study asks what happened after a first prescription, and a `where` over sets of codes
cannot say that. The form that answers it has four users. The identity needs one form for the usual
rewordings, for ever. A site must check it without trusting the coordinator. A planner must map it to
kernels over sorted postings. P9 needs a bound on one patient's work before the scan starts.

`query/events/operations.py` defines the form and its meaning. [event-wiring.md](event-wiring.md) says how
to connect it.

## Decisions

The rejected options were rejected on paper, and have no measurements.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Shape | A graph in which equal expressions are one node, encoded as a flat list with backward references. | A tree doubles with each definition that uses its predecessor twice, and its decoder recurses on untrusted input. |
| Who checks | One constructor, `Graph.add_node`, checks types, overflow, digests and limits for the compiler and the decoder. The decoder then encodes again and compares bytes. | A separate validator is the same logic twice, and can refuse what the coordinator admitted. |
| Correlation | Only `Window`: bounds on `start` and `end`, and equalities on other columns, whose values depend on the outer event. The form has no aliases. | Variable indexes allow `b.value > a.value`, which is 4 billion pairs for one patient at the limit. The planner would have to find the windows again, and the site would have to trust that search. |
| Conditions | Each tested value is a derived column, and the simplifier of `where` runs unchanged. A `code` is a `codes` column with at most one code. | A second simplifier. `normal_form.py` is not applied inside forms, since its decision trees would hide the `has_code` conjunct from the planner. |
| Bounds | Both sides become one linear combination, divided by its gcd and tested against ranges. `exists` is `count >= 1`. | A rule per spelling. |
| What identity depends on | Declared bounds, scales and nullability. | Clipping ranges to inferred bounds folds more tautologies, but freezes the interval arithmetic, and `max_events` would change identities. |
| Code sets | The normalized expression and the digest of its expansion. An expansion is a list of string ranges, so `E11*` minus `E11.0*` needs no vocabulary and matches unknown codes. | The vocabulary's digest would redraw every statistic twice a year. The codes themselves would be 2 MB. |
| A union's columns | Those that every operand has. | With null for the others, adding a column to one table would change what an existing form means. |
| Ties | `start`, `end`, then the other columns by name, nulls last, codes and categories as text. | Declared order and category indexes: `is_schema_subset` allows reordering. |

Where the specification was silent: `sum` of no values is null, as in SQL. `UNTIL` stores its date even if
that is null or before the start, and `eras` counts a null end as the start. `has_code` is never null. A
definition cannot have the name of a column or a table. An unused definition is checked, and adds no work.

Two things were added. `events alias FROM date` replaces the start: without it, Circe's `DateAdjustment`,
`UserDefinedPeriod` and `CensorWindow` cannot be expressed. `NULL` can be a result of `if`.

These rewordings remain separate statistics: a filter on a union and the union of the filters; `min` of
`start` and `first(...).start`; two set expressions with one expansion; swapped branches of `if`; and,
inside a form, `x <> 'a'` and the list of the other values.

## What was wrong at first

- Category tests listed the values that pass, as in `where`. Appending a value would then have redrawn
  `x <> 'a'` and `x IS NOT NULL` on unchanged snapshots ([the same bug](bugs/bug-extension-redraws-filter.md)),
  and restricting a form means recomputing every digest above the test. Inside forms, a category now has one
  extra value for future ones. An ordering such as `x < 'm'` still changes when an appended value passes it.
- The property tests found three faults, none of which changed a result. A date column compared with a
  literal became a linear combination, and lost today's identity. `x <= x` and `x >= x` had two forms. A
  comparison of two categories grew each time that it was rendered and compiled again.
- Rereading found unbounded work. Merging two code columns concatenated their patterns, which doubles per
  `if`. A large set was hashed at each use, and normalized for each column at no charge. Timing found that
  parentheses took no steps: 1 MB of them was accepted after 3.4 s.

## Evidence

`tests/events/generator.py` produces each random text together with a Python function for its value. On
23,993 expressions over 400 schemas, the reference evaluator of the decoded form agreed with that function
for 12 patients each, a random rewording had the same bytes, and so had the rendered text. The tests run 600.
Each of the three fuzzers also ran with 40 more seeds (320,000 inputs in all) without a failure.

CPU time in milliseconds for `exists(cohort)`, over the 553 imported definitions of
[atlas-import.md](atlas-import.md). Each is the median of 5 runs on one core of a busy AMD EPYC with Python 3.11.
The vocabulary was empty, so no descendants were expanded.

| | Median | p99 | Largest |
|---|---|---|---|
| Import from JSON | 0.10 | 4.2 | 12 |
| Parsing alone | 0.18 | 2.8 | 3.7 |
| Parsing, canonicalization and encoding | 1.6 | 20 | 23 (29 in another run) |
| Decoding and checking at a site | 0.54 | 4.7 | 5.6 (7.1) |
| Bytes of the form | 1,079 | 15,164 | 19,705 |
| Nodes | 22 | 173 | 178 |
| Work per event (the limit is 100,000) | 72 | 1,591 | 6,738 |

The profile is flat: no function has more than 5% of the time. Expanding one set of 200,000 codes takes 0.22 s
plus the vocabulary's own time, so with real vocabularies that will dominate. Of ten requests of about 1 MB
that were built to be slow, the slowest was refused after 2.0 s.
