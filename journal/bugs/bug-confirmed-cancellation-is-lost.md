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

**The request then read as aborted, not as cancelled.** Found by an independent tester (a model). A client that still waited sent it again and paid, and
its keys stayed bound, because a site logged only the position.

The coordinator now keeps a list of cancellations per dataset, and each acknowledgement gives a site the signed ones that it lacks. The 204 waits for
those too, since a call can bring a site the position alone. The repair reads the lost ones back (`repair/cancellations.py`). An open request is
cancelled by the epoch's sweep, once no site can prove a commit. For a request that is lost as well, the repair stores the refusal, because the Python
client resends after a 404, and refuses late copies of its calls.

| Option | Why not |
|---|---|
| Add the ids to the revocations, which needs no new message. | An analyst could evict every revoked token with 16,384 cancellations, and each change sends the whole list. |
| Name only the calls. | The Python client resends with a new `Call-Id`, so the poll itself must get `cancelled`. |
| Cancel at once during the repair. | A later history can have decided the attempt, and its proof can be at another site. |

**Cost.** One site entry of about 130 bytes per cancellation, one small record at the coordinator, and up to 4,096 cancellations per dataset in each
checkpoint. An admission records its call id. Sites learn the name of an analyst who cancels. A rollback that loses more than 4,096 cancellations of a
dataset repeats only the latest, and a member of 0.7.0 confirms by position alone. If an analyst cancelled, sent the request again, and both are
lost, a poll gets `cancelled` instead of `rolled_back`.

**Tests.** `tests/coordinator/recovery/test_lost_cancellations.py`, `test_confirmed_cancellation_survives_old_disks` on real processes, and the
simulator's preset `cancellations_with_rollback`.
