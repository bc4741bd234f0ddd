# A cancelled request was evaluated, and left no audit record

**Found by** an independent tester (a model): `analyst/cancelled_scan_has_no_audit_record`. An analyst cancelled an event request
during the site's delay. The site had read the rows, and its audit trail had no record of the analyst or the definition.

**Cause.** Only a vote records a request. The abort arrived first and left a tombstone, so the later vote changed nothing.

**Fix.** The entry of an abort starts with a no vote on each attempt that the leader is still evaluating. `site audit` shows it as
`abort`. It uses only entries that 0.7.0 has, so it needs no protocol version.

| Option | Why not |
|---|---|
| Record the late vote when it meets the tombstone | The record would be minutes late, and a change of leader in that time would lose it. |
| Answer the abort after the vote | The cancellation would then show when the scan ended. |
| Log each request before its scan | One more replicated write in every release |

The first attempt reused `ABORTED_REFUSAL`. Recovery reads that value on an attempt with draws as an earlier yes vote, so the no
vote has its own.

**What remains.** If the leader fails during the evaluation, and the abort reaches the next leader before the prepare does, there is
no record.

**Test.** `tests/site/test_cancelled_evaluations.py`
