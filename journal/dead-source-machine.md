# A dead machine does not stop its site

## Problem

A vote needed a check of the export, which by default is on one of a site's three machines. While that machine was down,
every new release of the network waited, although two replicas had verified stores of the same rows.

## The rule

The export is one copy of a snapshot's rows, and each verified store is another. The leader waits for every holder that
answers. It skips one that does not answer if another copy is intact: after 150 ms if another export was checked, and
after 1 s if only its own store remains. `--require-source` disables the second case.

Only silence may end a wait. Otherwise `chmod` or an unmount on a running machine would turn the check off. So a holder
now answers each call within 40 ms, also while its check hashes or hangs. Before, a hung check answered after 1 s, which
the new timeout would have taken for a dead machine.

This replaced the [suspension of slow hosts](drift-confirmation.md#how-long-to-wait): the decaying sum of lateness, its
two thresholds, the distinction between two kinds of hash, and the consensus layer's probes on request.

## Measurements

A quiet machine of 32 cores ran four to six networks at once. Each had three sites of three replicas and two rows, 80 ms
from the coordinator, and 14 first-time releases a second, open-loop. A fault lasts 8 s of a 9 s run, so the p99 of its
126 requests is the second slowest. The versions alternated, three times each. The reference network was not measured.

`partitions --sites 3 --runs 1 --seconds 8 --single-export --cases kill pause cut [--follower]`

| The machine with the only export | Before: p99, ms | After: p99, ms |
|---|---|---|
| No fault | 312, 288, 301 | 307, 311, 268 |
| Leader, killed | 9,599, 9,220, 9,245 | 1,222, 1,169, 1,187 |
| Leader, paused | 8,279, 8,220, 8,219 | 1,336, 1,318, 1,258 |
| Leader, cut off | 9,178, 9,050, 9,006 | 1,317, 1,302, 1,307 |
| Follower, killed | 9,301, 9,220, 9,022 | 1,175, 1,178, 1,171 |
| Follower, paused | 8,235, 8,226, 8,232 | 1,179, 1,171, 1,154 |
| Follower, cut off | 8,872, 8,905, 8,853 | 1,183, 1,173, 1,168 |

Before, the p99 was the duration of the fault. Now it is the timeout, one release, and for a silent leader an election.
From 2 s after the fault began, p50 was 206 to 227 ms, against 202 to 213 without a fault. At a load average of 50, one
run with a failing leader gave 1,265, 1,620 and 1,632 ms.

### The timeout

| Timeout | p99 with a failing leader, nine runs, ms | A change is missed if its machine is silent for |
|---|---|---|
| 250 ms | 427 to 611 | Any stall that moves a leader, or one lost TCP segment on each route |
| **1 s** | 1,169 to 1,336 | Longer than the 0.85 s after which its group elects another leader |
| 2 s | 2,197 to 2,366 | About a restart. It misses the target of 2 s. |

The latency follows the timeout one to one, and is paid once per outage and leader. A false verdict costs more: a
release after an edit, and an audit event. So the choice is the longest round value that leaves the reference network,
whose healthy p99 is 100 ms higher, some slack. The right column is reasoned; the rate of false verdicts was not measured.

### What the rule costs with an export on every machine

The same command without `--single-export`. A slow machine used to be suspended, and is now awaited.

| Fault | Before: p99, ms | After: p99, ms | Before: p50 from 2 s, ms | After |
|---|---|---|---|---|
| Leader runs 10 ms of every 150 | 653, 805, 582 | 695, 642, 627 | 202 to 205 | 281 to 331 |
| Leader sends 200 ms late | 416, 379, 376 | 490, 441, 451 | 205 to 213 | 315 to 325 |
| Leader loses 10% | 306, 405, 302 | 317, 361, 309 | 208 to 215 | 213 to 225 |
| Leader, paused | 407, 327, 334 | 535, 490, 423 | 201 to 217 | 201 to 214 |
| Follower, paused | 343, 327, 333 | 497, 522, 495 | 204 to 205 | 206 to 226 |
| Follower, cut off | 391, 317, 317 | 366, 368, 361 | 204 to 210 | 208 to 211 |

Why a pause costs more than a cut was not traced. The guess is the return, when the replica answers while it catches up.

Two earlier fixes are undone on purpose. A [hung file system](bugs/bug-hung-source-on-leader.md) on one machine stops
releases although two others have the files, and a machine that reads slowly sets each batch's latency. The status names
the first, and stopping that replica ends both. Letting another export replace a host that *reports* a failure would be
one condition in `_can_skip_host`. It was not chosen, since a reachable copy that has changed must refuse the release.

One timeout of 1 s for both cases was rejected on paper: it would triple the p99 of a dead machine in this table.

## Details that took a second attempt

- **The return.** If a host stayed down until its next answer, a batch just after a restart would skip it. So each batch
  needs a failed connection of its own, or a call that has been open for 150 ms. A call that follows a timeout inherits
  its duration, or a paused machine would cost 150 ms every 2 s. After six real partitions of 2 to 9 s, the first refused
  request began 0.07 to 0.92 s after the link returned, which fits TCP's retransmission times.
- **Two replicas on one host** were tried in turn, 2 s each, so one paused replica would have made its host down. All
  routes now start together after 75 ms.
- **The audit trail** would get two events per batch from a host that answers after 200 ms. The end is therefore logged
  2 s after the last skip.
- **Existing datasets.** The plan was for the migration to set `requires_source`. But a site that loses its whole ledger
  creates the dataset again, and takes the policy from a copy at the coordinator that can predate the migration. So the
  field's default is true, and only a new dataset starts with false. Every old checkpoint, backup and signed copy then
  means "required", without any conversion.

## Checks

`tests/simulation/exports.py` checks each vote of every preset against the calls and answers that its leader saw. The
preset `source_outages` edits, hides and hangs separate copies while their machines fail, and five injected bugs show
that each clause is checked. The fault run accepts a release during a drift only if the holder had been down for 1 s,
was down during the request, and no client had been refused for that drift.
