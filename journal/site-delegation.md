# A site's cost per batch, and delegation to its followers

## Problem

In 0.4.0 a site leader's event loop saturated at 400 to 600 releases a second, while its followers
idled. A batch of one also cost a site twice the CPU time that it did in 0.3.0, for no known reason.
The targets were no saturated loop at 1,000 a second, and 0.7 ms per release over all replicas.

Unless stated otherwise, a figure is from one run of 4 sites of 3 replicas and at most 2,000 rows,
with the full traffic mix, on a busy 32-core machine. Such a machine's speed changes by the minute, so
the comparisons below enabled a change at two of the four sites of one running network.

## The cost of a batch

| Per release and site, at 14 a second | 0.3.0 | 0.4.0 |
|---|---|---|
| CPU time, ms | 8.8 | 16.2 to 17.5 |
| Context switches | 27 | 58 |
| System calls | 72 | 193 |

Each loop's CPU time was then charged to the input that woke it. **A wake-up cost 0.25 to 0.3 ms and a
socket write 0.1 ms, whatever they carried,** because the caches are cold. The ledger itself took 0.5 ms.

| Added by 0.4.0 | ms |
|---|---|
| Keepalives, probes, their timers and the watchdog | 3.6 |
| The second copy of each call and reply | 2.4 |
| Syncing the log on a Python thread | About 1.5 |
| The drift check's thread | 0.65 |
| Sleeping until the scan's deadlines | 0.3 |

The drift row overstates its cost. Calling `stat` on the loop, for a few files on local disks (`91c709c`),
saved only 0.1 to 0.4 ms, or 2%, so that second path was removed again.

With it, and with this version's changes to the other four, the same measurement gave 10.1 ms and 38
switches. At 2 releases a second a site still used 50 ms a second, about 37 of them for timers and
probes. That matters only where dozens of sites share a machine.

## The cost of a release

One process, without sockets, in warm batches of 40 (0.4.0):

| Stage | µs | Replicas that run it |
|---|---|---|
| Decoding, validation, identities, first ledger check | 141 | 1 |
| Planning and scanning 2,000 rows | 115 | 1 |
| Noise | 87 | 1 |
| Encoding entries, signing and sealing | About 80 | 1 |
| Applying both entries | 52 | 3 |
| Checkpoints | 38 | 3 |

The first three stages are two thirds of the leader's time, and need no state that a follower lacks.

| Option | Result |
|---|---|
| More threads | They share the GIL. Not built. |
| Worker processes | Another interpreter per replica, and the scan stays on one machine. Not built. |
| A native validator | Terms that miss the cache take 35 µs per release, so it could save about 3%. Not built. |
| **Followers draft whole calls** | Below. |

| CPU time per release, ms | Leader alone | With delegation |
|---|---|---|
| 400 a second: the leader's process | 1.17, 1.19 | 0.90, 0.90 |
| All three replicas | 1.82, 1.84 | 1.94, 1.96 |
| 1,000 a second, two runs: the leader's process | 0.68 to 0.76 | 0.38 to 0.42 |
| All three replicas | 1.04 to 1.12 | 1.11 to 1.25 |

Delegation costs 6 to 7% more in all, and a round trip, so it starts only above 500 statistics a second.
That threshold was reasoned, not tuned. It reads only the requests. At 1,000 releases a second it leaves
the three replicas about equally busy.

On 39 site machines with 440 million rows, at 900 a second, the 40 leaders' loops were 21 to 34% busy and
the followers' 14 to 22%. Two coordinator loops were saturated, and 10% of the requests were rejected.

At 500 a second, the slowest of 5,000 requests took 112 ms. It took 516 ms when a follower was stopped for
3 s, and 216 ms when one was killed. No request failed, and every value at every site was checked.

Two mistakes were found by reading. A follower that starts jobs until the leader's own timeout returns
every draft too late once its queue is long, so it now stops at half of that time. A follower without
a store held the call during the repair, and now declines at once.

## Smaller changes

None of these gains 5% by itself. The three that were kept add no code path.

| Change | Gain | Kept |
|---|---|---|
| Scan work cached with each validated part | About 20 µs | Yes |
| Signing with libsodium | 21 against 32 µs. Both libraries release the GIL. | Yes |
| A young generation of 10,000 objects, as at the coordinator | Collections take 13 µs instead of 26 | Yes |
| Dispatch per batch in `apply`, one-shot hashes, skipping an empty policy | 1 to 2% together | No |
| A cache of validated parts that is 4 or 32 times as large | 7 to 9 µs | No |
| Collapsing a third of the heap into huge pages | 4% at 14 a second, 2% at 1,000 | No |
| A GIL switch interval of 0.3 ms | No change in CPU time or in a call's p50 to p99.5, at 100 and 800 a second | No |

**Wrong guesses:** that validation dominates, as a profile of the saturated leader had suggested, and that
waiting for the GIL sets a call's tail latency.

## The bound

Six small sites on a quiet 32-core machine, three alternating runs of each version, 8 s per rate.
`20ca9ef` includes this version's changes to the coordinator, the probes and the scan.

| | 0.4.0 | `20ca9ef` |
|---|---|---|
| 14 a second: one site's CPU time per release, ms | 10.3, 10.0, 10.4 | 7.3, 7.8, 8.1 |
| p50, ms | 21.9, 21.7, 22.1 | 19.8, 21.6, 23.0 |
| 1,000 a second: one site's CPU time per release, ms | 1.47, 1.34, 1.49 | 1.20, 1.25, 1.32 |
| p50, ms | 678, 546, 745 | 143, 142, 178 |
| p99, ms | 2,148, 1,136, 3,052 | 232, 241, 286 |

About 0.2 ms of that is planning and scanning, so **the target of 0.7 ms was missed**, at about 1.05. The
stages above take 0.6 ms without the scan, sockets, threads or Raft, and their profile is flat. The
coordinator formed 60 batches a second in these runs, which accounts for most of the rest. Storing
small values inside the draw's record, and large ones packed, would save an estimated 55 µs, for a new
stored format. Only fewer batches or a native ledger would close the gap.
