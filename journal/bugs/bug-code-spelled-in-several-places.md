# Codes that matched nobody, because a check or a vocabulary had another spelling

**Found by.** Three independent testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| `descendants` of `E11` counted 100 for 600 under `ignore_characters = "."`. | The expansion had the vocabulary's spelling, and the store had none with a point. | `ColumnVocabulary` converts each argument and result with the functions of `schema/codes.py`. |
| A system that an extension added ignored the vocabulary: an unknown code gave a charged 0. | Only a normalizing system was looked up. | The same class. The steward's report and cohort descriptions use those functions too. |
| `I10.*` missed `I10` in such a column. | The prefix was valid, and only a normalizing system removes the point. | It is refused, with the suggestion `I10*`. Converting it would change a canonical form by a declaration. |
| A `has_code` in a defined value skipped the check of undotted snapshots, and the estimate's warnings. | Both read only the statistic's own predicate. | Both use `iterate_code_lists`, which includes the event graph. |
| An imported cohort with unknown entry concepts gave a charged 0 and no warning. | The import allows unknown codes, and only an estimate reported them. | The entry sets have `"allow_unknown": "some"`. A release's response has the warnings too. |
| `union(a, b)[set]` tested `reason` if the two `code` columns had different systems. | The union dropped `code`, and the remaining code column took its place. | It is refused unless each table would test the same column. |

**Where a set is expanded.** A site expands `descendants` in the vocabulary's spelling, and the operation is frozen. A new
field would need a protocol version, and a site's snapshot may predate the declaration. So for another spelling the
coordinator lists the codes in the definition. A set that the column's options do not change keeps its form and its draws.
One that they do change is another set of codes, and so a new statistic; its earlier answer was wrong.

**Repeats.** Each new refusal is an `UnmatchableCode`, so a saved release can still be requested.

**Left.** A column with no `system` still reads `I10.*` literally, since `E11.*` is a documented and common filter there.
`test_real_code_keeps_its_canonical_form` listed `E11.*` as valid under a validating system, and now lists `E11.9*`.

**Tests.** `tests/query/events/test_code_checks.py`, `test_prefix_that_ends_in_its_point_is_refused_unless_the_list_has_its_code`,
`test_codes_in_a_defined_value_are_checked` and `tests/integration/test_code_names.py`.
