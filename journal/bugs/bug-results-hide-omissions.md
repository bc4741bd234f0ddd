# A result did not say what it omits, or what its names mean

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| `derive`, plots, a pickled release, the builder and estimates did not name a dropped site. | Only `Release` had `missing_sites`. | Each table's heading has them. So do a cohort table, its CSV and an estimate's warnings. |
| A derived table omitted unlisted codes without a note. | Only edges had one. | A code axis has one. With `--csv`, the notes go to stderr. |
| A result that was read by id showed `condition1` with no definition. | Each caller had to add the legend. | The table has it, and a plot draws it. |
| In the console, `condition1` differed between two statistics. | Each was named alone. | A release or an estimate is named as a whole, as in Python. |
| After Ctrl-C in Python, the printed id could not cancel the request. | It had 12 digits. | It has all. |
| Two examples of `docs/events.md` failed on the demo. | Their test had its own schema. | Every block of the analyst's reference pages runs on the demo, or on OMOP data. |

[A later file](bug-catalogue-misses-event-conditions.md) has the catalogue's search for `descendants`, and the estimate's saved answers.

**Tests.** `tests/client/test_omissions.py`, `test_generated_name_has_one_meaning_in_a_release`,
`test_analysis_names_the_missing_sites` and `tests/integration/test_analyst_examples.py`. **Cost.** None.
