# A failed poll lost the release's id

**Found by.** An independent tester (a model).

**Symptom.** A timeout during a coordinator outage raised `Unavailable` without the id of the accepted
release.

**Cause.** Only a 202 after the deadline raised `ReleasePending`.

**Fix.** A failed poll raises `ReleasePending` if `timeout_s` ended it. Otherwise the error has
`release_id`, and names it in its message.

**Test.** `test_failed_poll_keeps_the_release_id` in `tests/client/test_client.py`.
