# A change goes unnoticed if replicas of one host see different files

**Found by** the final check of 0.7.0, with a mount namespace per replica and one address for all.

**Cause.** A site asks one replica per host. One that lacks the export takes the files for deleted, which is not drift.

**Fix.** `site publish` refuses files that only some replicas of a host see. Asking every replica would also cover one that is
down at the publish or is mounted differently later, but changes the replicated reports, which are by host. That case is open.

**Test.** `test_replicas_of_one_host_must_see_the_same_source`.
