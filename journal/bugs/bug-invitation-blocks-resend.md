# An invitation blocked the client's resend of a lost request

**Found by** an independent tester (a model).

**Symptom.** After a coordinator's rollback to a state with an unused invitation, the Python client raised `Unavailable`, and said that its lost
request would finish.

**Cause.** An unknown id [waits for invited sites](bug-restore-forgets-invited-sites.md), which can hold a lost dataset. The client sent a request
again only after a 404 or `rolled_back`.

**Fix.** If every site that the 404 waits for has yet to join, the 503 lists them in `sites`. The client then sends the request again, once per id.
After any other failed poll, its message no longer says that the release finishes.

**Rejected.** Sending again after every 503 could restart a cancelled request, or charge a pooled one again while its document waits for a dropped site.

**Tests.** `test_lost_request_is_sent_again_once_with_its_key` and `test_unknown_release_waits_for_an_invited_site_after_any_rollback`. The tester's
script passes on real processes with an open and with an expired invitation.

**Cost.** The client retries a 503 with `sites` for only 2 s. If the rollback also lost its dataset, and no site of it has joined again by then,
the second `POST` raises `NotFound`.
