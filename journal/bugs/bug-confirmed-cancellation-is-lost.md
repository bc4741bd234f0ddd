# A rollback loses a cancellation that got 204

Found by an independent tester (a model). The coordinator returned to disks from just before the cancellation. No site held a later position, so no
epoch started, and the request was published and charged.

**Cause.** The 204 needed only the coordinator's own log.

**Fix.** It waits until one of the request's sites reports a log position that covers the entry. A pending request needs that site's report after a
cold start, so the epoch starts first and aborts it. Every replica receives the statuses, so no message changes.

**Tests.** `test_site_confirms_a_cancellation_before_its_next_routine_status`, and `test_cancellation_is_confirmed_only_once_a_site_has_logged_it`

**A site outside the roster confirmed it.** Found by another independent tester (a model). Once the first call had ended the request, its repeat
accepted any site, but the gate waits only for members. A refusal now records its dataset, and only that dataset's members confirm. A refusal from before
rules version 3 has no dataset, so any roster's member does. Requiring a member of every roster needed no new field, but one dataset's outage would have
refused the others' repeats. Test: `test_only_a_member_confirms_a_repeated_cancellation`.

**Still open.** A site logs only the position. After the rollback the request reads as aborted, not as cancelled, so a client that still waits sends it
again and pays, and its keys stay bound. The site would have to log the id, as for a revocation, which needs a new message.
`test_confirmed_cancellation_is_not_retryable_after_a_rollback` is expected to fail.
