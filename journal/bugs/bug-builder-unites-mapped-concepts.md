# The cohort builder selected other patients, or followed nobody

**Found by** an independent tester (a model). The builder was never released.

| Symptom | Cause | Fix |
|---|---|---|
| A source concept with two targets counted 1,000 for 50. | Every `maps_to` target was added, and a set is a union. | It adds none, and names them. |
| A classification concept with a mapping lost its descendants. | Every concept that is not standard was replaced. | One with descendants is kept. |
| A text form on a table without `end` had a charged incidence of 0. | Follow-up stopped at the cohort's end, which was its start. | An outcome is refused if any table of the cohort lacks `end` and nothing sets its dates. |
| A new column `age` made a saved cohort invalid. | No definition could have a column's name. | With a `cohort`, one can. Only `cohort` and earlier definitions can use it. |
| A baseline table got 500 after the drop of the only site with a new category value. | The labels came from the least schema version, but a drop can lower it. | They come from the version of the first admission. |
| A WebAPI response got "unknown field `id`". | Its definition is nested. | The error says so. |

**Rejected.** If a definition hid the column everywhere, a filter on the new `age` would silently read the cohort's. If the saved
definition were renamed, an old filter on `age` would silently read the column. So that use is refused.

**Wrong guess.** The first attempt at the 500 stopped the site before the request, which a drop then refuses. The site must vote first.

**Later.** [A review](bug-analyst-checks-were-partial.md) extended the rules on follow-up and on names.

**Tests.** `tests/console/test_cohort_omop.py`, `test_outcome_needs_a_cohort_with_an_end`, `tests/query/events/test_ambiguous_input.py`
and `test_tables_after_the_drop_of_the_only_site_with_a_new_category`. **Cost.** None.
