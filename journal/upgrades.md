# Rolling upgrades

**Problem.** Hospitals upgrade on their own dates, and a group upgrades one replica at a time. After 0.1.0,
the wire gained optional fields, compressed calls, 32-bit replies and pings, and the log gained two
commands. Each was designed to be compatible, but no test ran two versions together:
`tests/compatibility` opens only a stopped cluster.

**Method.** `python -m tests.faults.upgrade` runs the recorder of [fault-tests.md](fault-tests.md) on three
sites and a coordinator of three replicas each, all of version 0.1.0, with heavy requests ten times as
frequent. Each replica imports the package through its own symbolic link. The link is replaced while the old
process runs, and the replica is restarted 1.5 s later. After the first and the second upgrade in a group,
its leader is killed twice; from run C on, the second also loses its disk. At the end every promise is
checked, and the records and checkpoint state of each group's replicas are compared byte for byte.

Runs C and D forced the paths of a large network on in both versions: relays, assembly on followers, batches,
compressed calls, 32-bit replies, document parts, and state transfers after 1 KB of log.

| | Commit | Order | Calls | Documents | Result |
|---|---|---|---|---|---|
| A | c2201b5 | Sites first | | | Replicas equal. The promises were not checked: the link was replaced while a worker was importing, and its logged traceback ended the run. The pool started another. The test now waits before it installs. |
| B | c2201b5 | Coordinator first | 1,344 | 558 | Held; replicas equal |
| C | e188da2 | Sites first | 1,635 | 716 | Held; replicas equal |
| D | e188da2 | Coordinator first | 1,584 | 665 | Held; replicas equal |
| E | 7f7495c | Sites first | 1,521 | 681 | Held; replicas equal |
| F | 7f7495c | Coordinator first | 1,549 | 647 | Held; replicas equal |

The recorder's calls are not retried, so some get no response from a killed replica. A separate script therefore
followed the runbook, in both orders, while a Python client of each version requested the same counts and
histograms of 20,000 cells. None of the 1,374 requests failed, the slowest took 0.27 s, both versions got the same bytes,
and the ledgers agreed. Both versions also gave the same canonical form or the same error for 56,598 random and
mutated requests, and the same document or the same error for 5,391 releases with random values.

## Upgrades to 0.3.0

| | From | Commit | Order | Calls | Documents | Result |
|---|---|---|---|---|---|---|
| G | 0.2.0 | 3a5073c | Sites first | 1,602 | 701 | Held; replicas equal |
| H | 0.2.0 | 3a5073c | Coordinator first | 1,536 | 670 | **Failed** on two logged tracebacks. Replicas were equal, and the saved record kept every promise. |
| I | 0.1.0 | 3a5073c | Sites first | 1,571 | 687 | Held; replicas equal |
| J | 0.2.0 | 71cdcc5 | Coordinator first | 1,713 | 762 | Held; replicas equal |
| K | 0.2.0 | e22573e | Sites first | 1,671 | 749 | Held; replicas equal |
| L | 0.2.0 | e22573e | Coordinator first | 1,479 | 649 | Held; replicas equal |
| M | 0.2.0 | f5dbd0c | Sites first | 1,694 | 740 | Held; replicas equal |
| N | 0.2.0 | f5dbd0c | Coordinator first | 1,631 | 664 | Held; replicas equal |

Run H failed as run A did: two workers were importing when the link was replaced, and got modules of both
versions. Workers start on demand, so waiting before the installation cannot prevent that. The check was
wrong, since the pool replaces such a worker. It then accepted one import error per process that existed at
the installation and then exited (`de3fce0`). Runs J to N logged no traceback; a trial that forced the race
logged three, and counted three. Resolving the link once per process was rejected, because it would hide a
running replica's late imports of new modules. These runs did not force the paths of a large network.

## The fault that runs A and B missed

Found by reading. Between `pip install` and its restart, a replica starts its worker processes from the new
code. The workers' frame header had shrunk from 8 to 4 bytes, and the assembly job had a new required field. A
0.1.0 follower that had no worker yet then waited for ever for the first frame. Its requests timed out, and after a failover
every release stayed pending. Under load every replica has its workers already, which is why runs A and B
did not show it. Workers accept 0.1.0's encoding again; `tests/compatibility/test_worker.py` checks that.

## What differs while a group is mixed

| Case | Effect | Why it stays |
|---|---|---|
| A 0.1.0 follower assembles 32-bit replies (64 sites or more) | It fails, the leader assembles the document, and the follower is excluded for 5 s. Seen in run C. | It costs one more commit round, and only if a new replica leads. |
| A 0.1.0 site replica applies a prepare with a network snapshot | It omits that record, which is the one difference that the comparison ignores. As leader, it records the snapshot at its next use. | Only `reconcile --repair` reads it. A state transfer restarts with each term, so it never mixes two replicas' revisions. |
| A 0.1.0 coordinator replica applies `Readmit` or `RecordNetworks` | It exits. In a trial with `RecordNetworks`, the group kept serving, and the replica had equal records after its upgrade. | Both follow only a restore or a cheating site, and need a new replica to lead. |
| A site is restored while the coordinator's leader, the command or one of its replicas is older than 0.3.0 | The older code drops the closed attempt numbers, so a deposed coordinator leader can still have a refused attempt charged. | Applying a prepare does not read them, so the records stay equal. |
| A new leader loses its path to another group, and both peers run 0.1.0 | It does not hand over, since they lack the ping method. By reading; not run. | It ends with the group's next upgraded replica. |
| The coordinator lacks the schema version of a site's snapshot | The versions admit different requests, so their replicas diverge. By reading; not run. | It follows only a restore to before a schema extension, when 0.1.0 already returns wrong counts. The changelog says to repeat the extension first. |

## Open: a worker that starts during an installation

The exemption of `de3fce0` is reverted, because it loosened a test that had failed. Any traceback fails the
test again, so the failure of run H can recur. The system is not fixed: a worker imports from a directory
that the installation replaces. One remedy, not built, is to install into a new environment and have
`cluster restart` switch to its interpreter.

**The tool and 0.6.0.** It calls the old replicas with this version's steward client, and crashed once that client's calls had
changed. It now adapts the steward's and the operator's calls, and also starts from 0.5.0. A first repair omitted the invited site
and the roster changes; a tester (a model) restored both. One run from each of 0.3.0, 0.4.0 (with SIGKILL) and 0.5.0 held every promise.
