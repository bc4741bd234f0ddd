# New releases used a dropped site again after a rollback

**Found by** an independent tester (a model), on real processes.

**Symptom.** A drop became active while a request on the previous roster was open, and the coordinator was restored. The gate opened on the
previous roster, and the dropped site was charged for new releases.

**Cause.** The only evidence of a lost activation was a member that had unpinned the active roster. An open request delays that.

**Fix.** When an epoch ends, the log records the latest roster that has every approval and snapshot, if it is later than the active one and has
other members. The gate stays closed until a roster is activated, or the operator runs `network roster --withdraw`.

**Rejected, without a trial.** Sites could log each activation, but a failure before that entry would leave the same bug. A recovered release on the
later roster proves an activation, but there may be none. Every activation has all approvals before it, so that test has no such window.

Seeds 46000011, 46000044 and 46000082 of `outages_with_rollback` then stalled. Each had lost a drop, and its operator had since decided to return
that site, which took no command. The simulated operator now withdraws the lost change, as the status says.

**Test.** `test_lost_drop_closes_the_gate_although_the_previous_roster_is_pinned`

**Cost.** A change that had every approval and was then withdrawn closes the gate after each rollback, until the operator withdraws it again.
The 503 and the status name that command. The dataset's state has one more field.

**What remains.** A lost addition is missed if the added site reports after every member, and no member has unpinned the active roster. New
releases then lack that site, and `network repair` lists the change.
