# One failure stopped releases after every copy of the source was deleted

**Found by** an independent tester (a model).

**How it showed.** Three machines had separate copies, and all were deleted. Releases then waited while any one
replica was paused or down.

**Cause.** Only a host that still had the files could replace another, because
[a deleted source can be recreated](bug-recreated-source.md).

**Fix.** A host replaces another if it has had all of that host's files, and still has those that the other last had.

**Test.** `test_host_is_replaced_only_by_a_holder_of_its_remaining_files` in `tests/site/test_drift_confirmation.py`,
and the last phase of `tests/faults/test_source_holders.py`. Both asserted the wait. That phase now requires failover,
and recreates the source on every holder, as the other phases change it on every holder.

**Cost.** Other rows that appear on only one of several copies are missed while its machine is down, as a change to
only that copy is.

**A deleted link.** Releases also waited if a published symbolic link on shared storage was deleted while a machine was
down. `copy_id` named the link's target, so this looked like the deletion of one machine's own link, after which the
other still has the files. It now names the link itself if that is on its target's mount. A link on another mount still
counts as each machine's own. The tests are in `tests/store/test_source_copies.py`.
