# A group that was restored with 0.7.0 got messages of version 8

**Found by** an independent tester (a model), before the release. `docs/recovery.md` allowed a restore with the version that made the backup, while
`docs/upgrades.md` required the new one. Both now require the latest version that the group has run.

## A pending prepare: fixed

**Symptom.** A site returned with 0.7.0 while a heavy prepare was in flight. It dropped every resend as undecodable, and the release stayed pending.

**Cause.** A round was encoded once, for the versions at its start. An abort with added fields had the same defect.

**Fix.** When a site comes up with a version that lacks some of a round's content, the round gets the converted body and a new call id, and keeps its answers.
The first idea was to convert only that site's resends, under the same id. But a call id names one body, which the simulator checks.

**Test.** `test_pending_prepare_is_encoded_again_for_a_site_that_returns_to_version_7`. On real processes the release now ends as it does after a restore with 0.8.0.

**Cost.** One resend to the round's other unanswered sites, which get the body of version 7, as in any round with such a member.

## A repair by 0.7.0 from a restored site: open

**Symptom.** A site was restored under version 8, and the coordinator then returned to 0.7.0. Each repair failed with "sent an invalid answer".

**Cause.** 0.7.0 cannot decode `CommitRecord.payers`, and its format has no other field for the payer of each restored draw.

**Attempt.** Resetting the added fields of the answer, as for every other message, failed 7 tests of `test_restored_payers.py`: the repair then charges quotas too
little. It would also affect 0.8.0, whose group has version 7 after the restore of an older backup until every replica is connected. A failed repair loses
nothing, and a wrong charge is permanent, so the site still sends the payers. On real processes, `cluster restart` from 0.8.0 and another repair recovered the document.

**Test.** The last two in `tests/simulation/test_previous_version.py`. One is an expected failure.
