# After a drop, a repeat's `Axis-Indexes` was transposed or missing

**Found by.** Two independent testers (models).

**Symptom.** The saved document came back with `[[1,0]]` for `[[0,1]]`, or with no header, so exposure and outcome swapped.

**Cause.** The header came from `ApiRequest.parsed_body`, which is a cache of the form under the current schema and
roster. A release that was pending during a drop keeps an earlier form.

**Fix.** The parser records the form that it submits, as `selected_body`, and the header comes from that.

**Test.** `test_each_table_is_drawn_once_and_can_be_requested_again` in `tests/coordinator/api/test_repeats.py` reads
every table through that form's indexes.
