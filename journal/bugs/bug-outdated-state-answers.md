# A coordinator on old disks answers from them

Found by independent testers (models), in six scripts.

| How it showed | Cause |
|---|---|
| A new release was charged on the snapshot before a confirmed rotation. | The cold start bound the key to the old snapshot, and the epoch's abort kept that. |
| A published release got 404, an old 409, or 204 for its cancellation. | Only `GET` of an unknown id tested for an epoch, and nothing for a cold start. |
| A saved cancellation left the request pending, or its key bound, so that a retry was charged. | Deferred cancellations were applied only before a decision, and not as cancellations by the epoch. |

**Fix.** One [gate](../gate.md). A cancellation is no longer saved while it is closed, so the scripts that rely on that now get a 503 with no
effect (`test_cancellation_has_no_effect_until_the_sites_have_reported`). Each one's case is kept for the cancellation that the client then repeats:

| Script | Case | Test |
|---|---|---|
| `ledger/deferred_cancellation_after_rollback` | After a rollback, the key is free, and a late copy of the POST costs nothing. | `test_cancellation_after_an_epoch_frees_the_key_and_stops_a_late_copy` |
| `ledger/deferred_cancellation_stays_pending`, `epochs/saved_cancellation_is_not_applied` | The sites report at different times, and one is down again. The request ends, and the quota is free. | `test_repeated_cancellation_needs_no_site_that_has_reported` |

**Wrong guess.** That the gate alone would end the last bug. The epoch aborts the request before the repeated cancellation arrives, which then got 204
and left the key bound. So a cancellation of an aborted request now frees its keys, and a late copy of its call gets `cancelled`.

**Tests.** `tests/coordinator/recovery/test_gate.py`, and `test_unknown_or_refused_id_is_unavailable_until_the_sites_report` in
`tests/recovery/test_cold_start.py`
