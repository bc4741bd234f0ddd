# Two analyses of the cohort builder failed after a schema extension

**Found by** an independent tester (a model). Both came from the fix in `bug-cohort-builder-changes-a-cohort.md`, and were
never released.

| How it showed | Cause | Fix |
|---|---|---|
| The tables of an earlier count were refused with "outcome: unknown event table". | The whole design was translated on the release's schema. | The fields that the analysis does not use are removed first. |
| A saved design with a comparison on its entry record's `end` had no price after periods were added. | It opens as a text form, whose entry record had only `start`. | The builder names the record's table and events in `definitions.entry_record`. |

**Rejected.** Dropping such criteria from the text form is shorter, but loses a part of the saved design.

**Tests.** `test_tables_of_a_release_ignore_unused_parts_on_a_later_table`,
`test_text_form_with_an_entry_record_keeps_criteria_on_it` and
`test_saved_text_form_keeps_a_criterion_on_the_entry_record`.
