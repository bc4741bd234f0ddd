# The cohort builder analysed another cohort than the one on display

**Found by** an independent tester (a model). The builder was never released; 0.7.0 had the fourth in requests.

| How it showed | Cause | Fix |
|---|---|---|
| An imported text form with an outcome counted 700 patients for 400. | The analyses numbered their code sets from 1 again, and replaced the file's. | The translator holds all sets, and takes an unused name. |
| A characteristic on the entry record's end date counted 0 for 400. | It read the cohort's event, whose `end` is the period's. | Criteria read the entry record; only follow-up reads the cohort's end. |
| Without observation periods, an imported text form had 0 outcomes for 100. | "This end means nothing" was a flag beside the definitions, which the text form lost. | Such a cohort ends on 9999-12-31, so the definitions say it themselves. |
| A second code column made `table[set]` invalid, or made it read the new column: 0 or 100 for 40. | The shorthand is resolved against the current schema. | From rules version 3, the coordinator refuses that extension. |
| A saved baseline table labelled null sexes "other" after an extension. | Its labels came from the current schema. | They come from the release's schema. |
| A saved code set's title hid "Code K92.1, as typed". | Any search result suppressed that row. | Only a concept does. |
| A saved filter on `start` opened as a number. | The form omitted that column's declaration. | A column that a filter names is declared. |

**The same mistake elsewhere.** Added observation periods or a birth column also change how a saved design is
translated, while the API uses the saved definitions. So the builder translates a design when it opens it, and uses the
saved text form if the result differs.

**Rejected.** Saving `has_code(x.column, set)` instead of the shorthand would not cover text forms, or analysts' own
programs. The tester's script for the code column now stops at the refusal; its case is a test of that refusal.

**Cost.** A table whose only code column is not named `code` cannot get a second one.

**Tests.** `tests/integration/test_cohort_text_forms.py`, `tests/console/test_cohort_saved.py`, and
`test_extension_keeps_the_column_that_a_code_set_reads`.
