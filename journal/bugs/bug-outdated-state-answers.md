# A coordinator on old disks answers from them

Found by independent testers (models), in six scripts.

| How it showed | Cause |
|---|---|
| A new release was charged on the snapshot before a confirmed rotation. | The cold start bound the key to the old snapshot, and the epoch's abort kept that. |
| A published release got 404, an old 409, or 204 for its cancellation. | Only `GET` of an unknown id tested for an epoch, and nothing for a cold start. |
| A saved cancellation left the request pending, or its key bound, so that a retry was charged. | Deferred cancellations were applied only before a decision, and not as cancellations by the epoch. |

**Fix.** One [gate](../gate.md). A cancellation is no longer saved while it is closed, so the scripts that rely on that now get a 503 with no
effect. Their case is `test_cancellation_has_no_effect_until_the_sites_have_reported`.

**Wrong guess.** That the gate alone would end the last bug. The epoch aborts the request before the repeated cancellation arrives, which then got 204
and left the key bound. So a cancellation of an aborted request now frees its keys, and a late copy of its call gets `cancelled`.

**Tests.** `tests/coordinator/recovery/test_gate.py`, and `test_unknown_or_refused_id_is_unavailable_until_the_sites_report` in
`tests/recovery/test_cold_start.py`
