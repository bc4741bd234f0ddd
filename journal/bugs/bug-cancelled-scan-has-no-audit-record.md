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

## After a change of leader

**Symptom.** The leader failed during the evaluation, and the next one got only the abort. So there was no record.

**Fix.** The coordinator's abort has the request, if any leader of the coordinator may have sent its prepare. The site records it
without validation, which can take 0.3 s per MiB or be postponed, and an abort must not wait. The same function now records an
evaluation that a floor closes, as after a coordinator's rollback, which left no record even without a failure of the site.

| Option | Why not |
|---|---|
| Log each request beside its scan | One more entry per call in the main job, and a leader that is cut off scans until it steps down. |
| Copy each prepare to the followers | It is volatile, so a site of one replica or a restart of all loses it. |

**Cost.** None for a release that is not withdrawn. An abort can be as large as its prepare. A site that was down when the prepare
was sent also records the request.

**What remains.** The leader fails during the evaluation, and no abort has the request: the site is dropped, or the coordinator is
rolled back, has protocol version 7 or cheats. Only a serial write before every scan covers those.

**Test.** `tests/site/test_cancelled_evaluations.py`, with an expected failure for what remains
