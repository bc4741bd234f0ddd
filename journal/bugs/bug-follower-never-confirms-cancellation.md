# A cancellation at a coordinator follower always got 503

**Found by** an independent tester (a model), before the release.

**Symptom.** With three replicas, `DELETE` at a follower cancelled the request, but answered 503 after 5 s. `stickystats cancel` took 6.4 s.

**Cause.** The fix in `bug-status-keeps-coordinator-version.md` learns a connection's version from its acknowledgements, and only the leader sends those.
So a follower's statuses never had `last_cancellation_ids`. They also lack `event`, which only a leader reads. `Status` has no other added field.
The integration tests of cancellations had one coordinator replica, and the simulator does not wait for the confirmation.

**Fix.** A follower that has cancellations answers a status without those ids with a `VersionNotice`, if both groups have version 8. Each such status
causes one, so a lost notice, a new connection and a site's election need no further state.

Rejected: applying the leader's version to every connection. A replica that returned to an image of 0.7.0 would inherit version 8, and could not decode
a status once it leads.

**Test.** `test_each_coordinator_follower_confirms_a_cancellation`, on real processes, and `test_follower_gets_cancellation_ids_only_with_version_8`.

**Cost.** One message and one more status per follower and connection, in networks that have had a cancellation. The tester's script measured 0.03 to 0.19 s
for a `DELETE` at a follower, and 0.3 s for the command.
