# The console could not explain, find or reopen a release with events

**Found by** an independent tester (a model), in 0.7.0. Digests as names, the note on a column's edges, the notes on an
attrition step's nulls and the attrition CSV had been fixed since; `test_events.py` and `test_coverage.py` cover them.

| How it showed | Cause | Fix |
|---|---|---|
| A long definition hid the filter, and the CSV did not say what `condition1` is. | The legend was only the end of a description, which is abridged as one text. | The two are abridged separately. A look-up by id has the whole `legend`, which the page and the CSV show. |
| The note on omitted rows named no defined axis, and a code axis had none. | It knew only the schema's columns. | It uses the generated names. |
| **Edit as new request** failed, with one more error per click. | The form had no definitions. | A draft keeps them, and declares the defined values as columns. A new error replaces the last. |
| The catalogue refused `exists(labs)`. | It parsed only the grammar without events. | It uses a request's two scopes, in the same order. |
| The error for `drugs[metformin]` named `code_sets`. | It was the API's text. | The form suggests `has_code`. |
| Three cases axes were all "case". | They have no column. | They are `case_a`, `case_b` and so on, as in Python. |
| An administrator's cancellation silently ended every request. After a reload, a cancelled request looked pending. | The page assumed that its reader was the requester. | It asks `/v1/pending`, and an administrator confirms. |
| The step `a) OR (b` escaped `(…) IS NOT TRUE`. Found by a search for the client's bug. | Text was wrapped unchecked. | A parenthesis that was not opened is an error at the field. |

**Limit.** A search for a code set with `descendants` must [list its codes](bug-catalogue-misses-event-conditions.md).

**Tests.** `tests/console/test_events.py`, `test_cancelled_and_revoked_requesters_of_a_shared_release`,
`test_each_cases_axis_has_its_own_name`, and `test_pending_release_can_be_cancelled`, which now accepts the confirmation.
