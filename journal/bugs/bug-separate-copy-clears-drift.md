# A separate copy ended another host's drift

**Found by** an independent tester (a model).

**How it showed.** A site refused releases for a change on one host, and served them once that host
stopped. The host had moved from shared storage to its own copy, or the hosts' disks were clones.

**Cause.** Hosts with equal inode numbers and ctimes at their first check counted as sharing storage
for good.

**Fix.** Nothing is inferred from the files any more. Each check derives `copy_id` from
`/proc/self/mountinfo`: the resolved paths, and for each of their mounts the root and the file system.
A local file system is named by the boot id, the host name and the device number, and an NFS or SMB
export by its server's address and its name. A change is logged together with the `copy_id` of the
check that found it, so no failover can come between the two.

**Test.** `tests/store/test_source_copies.py`, and
`test_drift_of_a_host_that_left_shared_storage_outlasts_an_immediate_failover` in
`tests/site/test_drift_confirmation.py`. Cloned ext4 images were also run on real processes. NFS was
tested only with written mount tables, and SMB not at all.

**Cost and limits.** Other cluster file systems, and one export that is mounted from two addresses,
count as separate copies. Failover works there, but each holder must see a deletion or a drift's end, or
be dropped with `site unwatch --host`. A virtual machine that is cloned while it runs must get another host name.

**What failed.** The first fix separated two hosts if one found other files between two equal checks
of the other. That took a second round of checks, so a leader that failed at once lost the drift. It
also separated shared storage for good when only one host saw a temporary file. Requiring that both
hosts saw the same changed version was rejected: a short change, or a write in progress, is often
seen by one host only.
