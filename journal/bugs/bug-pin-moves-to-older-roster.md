# After a double rollback, a pinned resend drew pooled noise again

**Found by** an independent tester (a model), in unreleased code.

**Symptom.** A rollback of the coordinator and a site lost a drop, a return and a pooled release. The resend with that release's `snapshot` got
another id and new noise, and an intact site charged it twice.

**Cause.** The pin moved to the equivalent network snapshot of the active, older roster. That id is part of a pooled definition.

**Fix.** A pooled request's pin never moves to a roster with a lower version. It gets `snapshot_retired`, at no cost. A per-site pin still moves,
since its draws are the same.

**Open.** The resend should return the same bytes. That needs the lost roster to become active, but the repair changes no roster, and a proposal of
the active roster's sites counts as a withdrawal. That change was not attempted.

**Test.** `test_pooled_pin_does_not_move_to_an_older_roster`, beside an expected failure.

**Cost.** After a rollback of the coordinator alone that loses a drop and the return, a new pooled request must use the current snapshot.
