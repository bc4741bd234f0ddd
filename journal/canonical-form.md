# Canonical form and the `where` parser

## Problem

A statistic's identity is the hash of its canonical form. A missed equivalence charges a budget
twice; a false one returns a wrong answer. The form cannot change later without redrawing. The
coordinator canonicalizes each request once, and each of up to 200 sites decodes every definition,
from a coordinator that it does not trust.

Figures are CPU time on one core of a shared 32-core machine under Python 3.11, best to worst of 7 runs.

## Parser: sqlglot 30.42 or recursive descent

The sqlglot column is `parse_one` alone (pure Python, DuckDB dialect). Ours includes type checks and
the whole simplification.

| | sqlglot | Regex tokenizer and recursive descent |
|---|---|---|
| Import (one run) | 146 ms, 13.5 MB | 13 ms, 0.8 MB |
| Four criteria | 232 to 636 µs | 64 to 72 µs |
| 2,000 codes | 23 to 61 ms | 3.0 to 3.1 ms |
| 5,000 comparisons under OR (59 KB) | 250 to 338 ms | 64 to 87 ms |
| Nested parentheses | 40 parse; 50 raise `ParseError` | 128 parse; 129 raise `TooLarge` |
| 13 inputs outside the language | accepts all 13 | refuses all 13 |

Among the 13: `age > 1; DROP TABLE t`, `age > 1 x` (an alias), `age BETWEEN 1 2`, `age > 1 > 2`,
`age IN ()`, `age IN (1,)`. A whitelist over the tree would catch most, but not those that sqlglot
repairs silently, and it would be about as long as the grammar. We chose recursive descent, and
sqlglot is not a dependency. DuckDB checks the semantics in property tests.

Each grammar rule returns two predicates: the rows where it is true and those where it is false.
`NOT` swaps them, so three-valued logic needs no separate pass.

## How far to simplify

| Option | Outcome |
|---|---|
| A decision diagram or DNF (complete) | Not built: exponential in the worst case, unreadable in a document, and sites scan the form itself. |
| Structural rules only: merge sets, fold, flatten, sort | Pass 1. Misses `a AND (a OR b)`, and `c OR NOT c` for a cohort `c` over two columns. |
| Plus sibling facts, factoring, and a truth table for up to 48 leaves | Pass 2. Catches those. A filter with no nested term costs 64 to 72 µs; one with two nested terms and a repeated column, which builds a table, 188 to 197 µs. |
| Narrowing nested sets by their siblings' sets | Not built: it copies a large set into every nested leaf, and turns one-sided comparisons into two-sided ones. |

Pass 2 runs on the result of pass 1, never interleaved with it, so it cannot separate two spellings
that the structural rules unify. Its thresholds are part of the frozen form.

## Smaller decisions

- **Category sets list names**, never "all but". A statistic then means the same on a snapshot with
  an older schema version. The cost is size, which the step limit bounds.
- **Edges and clamps outside the bounds stay as written.** Clipping would unify more requests, but a
  document's labels and the origin of its sums would differ from what the analyst asked for.
- **A finer edge rounds up; a finer clamp is invalid.** The first moves no row; the second would
  change the answer.
- **Numbers in a definition are strings**, so that a JSON parser that uses floats can still
  reproduce the bytes and verify the identity.
- **Sites do not check that a definition is fully simplified**, only its structure, its limits and
  that it encodes back to the same bytes. Another spelling is another identity with its own charge.
- **Schema patterns use RE2.** `re` backtracks, so with a pattern such as `(A+)+B` one code in a
  request would block a coordinator. It is imported only for a schema that has a pattern.

## Cost

| Request | Decode and canonicalize (coordinator) | `decode_statistic` (each site) |
|---|---|---|
| Count, four criteria | 131 to 136 µs | 18 to 19 µs |
| Histogram, two axes | 177 to 187 µs | 28 to 29 µs |
| 50 means on one cohort | 3.7 to 3.9 ms | 26 to 27 µs each |
| 2,000 codes | 3.5 to 3.6 ms | 234 to 242 µs |
| 20,000 cells, 1,021 edges | 2.7 to 2.8 ms | 509 to 527 µs |

Byte limits alone do not bound the work, since negation and category sets multiply it, so a request
has one deterministic step limit. The first guess, 3 million steps with 12 per `IN` value, refused a
plain 1 MiB request of `IN` lists that is within the stated limits. With 4 million and 4 per value,
five 1 MiB requests of plain comparisons pass, in 2.2 to 3.7 s each. The slowest of 15 hostile 1 MiB
requests took 6.5 s to refuse, and peak process memory stayed under 70 MB in the nine where it was
measured. So large bodies must be canonicalized off the event loop.
