# The new checks of an analyst's input each read too little

**Found by** an independent tester (a model), who reviewed the fixes of [parent codes](bug-parent-code-counts-zero.md) and
[the builder](bug-builder-unites-mapped-concepts.md).

| Symptom | Cause | Fix |
|---|---|---|
| With the advised edge 33.333333, `a / b * 100` put 300 patients in the lower bin. | The check read the value's scale, and assumed that the division came last. | `rounding.py` reads the nodes. It computes what one scaled or shifted quotient yields at each edge, and otherwise refuses an edge with 6 or more decimal places. |
| `FROM` alone, eras or `UNTIL e.start` had a charged incidence of 0 for 300. | The check stopped at any change of dates. | `follow_up.py` traces the cohort's `end`, which must come from a table's `end` or from an `UNTIL` after the start. |
| An extension made a saved cohort invalid through a definition after `cohort`. | An unused definition raised the error. | Each definition records its ambiguous name, and only a statistic that depends on it is refused. |
| A definition named like an event column hid that column in a `WHERE`. | Only patients' columns were checked. | The same refusal. A definition of events is exempt, since no column has that type. |
| A legend had the bare `value`, which reads as the lab's. | A legend has no schema, so no name seemed ambiguous. | Without a schema, every patients' column in a clause gets a generated name. |
| `exact_code` advised `descendants` for a set that had them. | Each nested part was checked alone. | A descendant counts as listed if any part adds or excludes it. |
| The console's estimate of a mean showed a digest. | It read the canonical column. | It reads the request's. |

**Also found.** The error is not limited to edges such as 1/3: `2 / 365 * 365` is 1.999835, below the edge 2. That is refused too.

**Rejected.** Rounding later would change the identity of saved draws. An ATLAS definition that exits on the day of entry gets a warning
instead of the refusal, since that exit is explicit and the console cannot edit it. If a definition always hid a new column, an analyst's
own definition would silently read the cohort's.

**Wrong guess.** The first version converted an edge to a fraction, which never ends for `1e-999999999999`. It now rounds to 12 places first.

**Left.** [A later check](bug-rounded-quotient-misses-threshold.md) covers sums of quotients and constants such as `1 / 3`. A statistic that uses the later definition is refused, since a request does not say which definitions were saved.

**Tests.** `tests/query/events/test_ambiguous_input.py`, `test_exact_code_warning_reads_the_whole_set`,
`tests/coordinator/server/test_follow_up.py` and `test_estimate_of_a_mean_names_its_defined_value`.

**Cost.** A legend has one more line for each patients' column in a clause.
