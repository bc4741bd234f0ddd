# A site refused an admitted request, and the estimate did not foresee it

**Found by.** Three independent testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| A site on an older snapshot refused a histogram on an event category of 16,000 values. | An axis with one more value than the column was rebuilt with three nodes per value. | The scan already leaves appended cells empty, so such an axis is passed as it is. |
| The estimate missed a snapshot without observation periods, and a site with the older vocabulary. | It compared only column names. | It runs the sites' `bind_statistics`, once per schema and vocabulary in use, with the vocabularies that each steward has approved. |
| The estimate omitted `quota_exceeded` after the payer had cancelled. | It skipped the checks for any open attempt. | It checks the quota if nobody else would pay. |

**Second fix.** A value that one table of a `union` gains is not appended to the union's values, so such an axis still took three
nodes per value at an older site. Its cell index is now the sum of one set test per bit: 14 tests for 16,000 values. No definition changes.
The test is `test_axis_on_a_union_accepts_a_value_that_its_first_table_gains`.

**Tests.** `test_axis_with_a_later_value_needs_no_node_per_value`, and the
`test_estimate_foresees_*` tests in `tests/coordinator/api/test_request_forms.py`.
