# The coordinator's CPU time per release, in 0.7.0

## Problem

The target was half of 0.6.0's CPU time per release, at 40 small sites of 3 replicas that drain the full mix. **It was
missed: the median fell by 32%.** Nearly all of that is [signatures](signatures.md#the-tables-return-in-070).

```sh
python -m benchmarks network --sites 40 --rows 1000:1100 --phases drain --drain-seconds 10 --sample-releases 0
```

Three alternating runs on new networks, with every value and ledger checked. The 32-core virtual machine ran nothing else, but
its CPUs waited 62 to 202 s per run for the host's, so all times are above the 10.6 ms that 0.6.0 once took.

| | 0.6.0 | `2e5b833f` |
|---|---|---|
| Coordinator, CPU ms per release | 12.3, 13.6, 13.3 | 8.2, 9.1, 9.2 |
| Its leader's loop | 1.31, 1.60, 1.54 | 1.24, 1.40, 1.48 |
| All sites | 71, 75, 74 | 69, 76, 78 |
| Releases a second | 297, 198, 227 | 296, 246, 259 |

The sites take nearly 90% of this machine, so the rate hardly depends on the coordinator.

## Where the rest goes

In ms per release over all three replicas, on a warm network at 7.6 ms, with the signature tables and the larger jobs.

| Part | ms | Largest items |
|---|---|---|
| Event loops | 3.4 | Applying entries 33%; receiving 23% and sending 12%, by the number of messages |
| Workers | 2.3 | Signatures 46%; rendering and compressing 16%; the search index 10% |
| Front ends | 1.3 | Canonicalizing 60% |
| Log and checkpoint threads | 0.6 | |

Each of these is flat: in applying entries, no function has 10% by itself. With 4 sites and large batches, applying is 58%
of the loops, so it bounds the rate, and site traffic does not. A loop's share of that is 0.45 ms, and 0.17 in a warm benchmark.

## Each change alone

The first four rows are single drains of about 2,000 checked releases with one change undone, each just after a restart of the
coordinator. With no change undone, two runs took 9.2 and 9.1 ms. Two variants that should not be faster took 7.9 and 8.3, so
differences under 1 ms are noise there.

| Change | Gain |
|---|---|
| Signature tables | 12.0 ms without them |
| 32 releases per worker job instead of 4, so fewer messages and log entries | 9.9 ms without it |
| Proposing admissions in groups, up to 40 ms apart (`12047f1b`, removed in `72e45a2a`) | None: 7.9 ms without it |
| A longer interval for heavy releases beside many light ones | 5.4 batches per 100 releases instead of 6.1, in single runs on a busy machine. No gain in CPU time was shown: this is the run of 8.3 ms. |
| A short path through the ledger for first-time requests | Applying a release took 148, 183 and 171 µs instead of 193, 194 and 190, alternating on a busy machine |
| A follower assembles a small batch on one thread | 20,000 cells take 19 to 23 ms of CPU time instead of 26 to 35 |
| Orders name releases without their definitions | By arithmetic, 2.6 KB less per release and collector. Not measured alone. |
| Shared fields of signed messages are encoded once; `RecordVotes` keeps the admission caches | Not measurable above the noise |
| A site's state no longer copies all accounts | At 1,000 sites, 7 ms instead of 1.2 s on the event loop for each status, metrics or dataset call |

Grouping has now failed [three times](coordinator-loop.md#grouping-proposals-again): under load, messages queue anyway.

## Towards the scale targets

Single runs on the 32-core machine, with grouped admissions and before the ledger's short path, with sites of one replica and about 1,000 rows. Their
answers were not checked. Each was bound by the sites' CPU time.

| Network and load | Completed a second | Leader's loop; a follower's, ms per release | Leader sends, KB per release |
|---|---|---|---|
| 40 sites, 600 a second | 568 | 1.07; 0.98 | 35 |
| 40 sites, 800 requests in flight | 581 | 0.93; 0.85 | 36 |
| 12 sites, 1,000 a second | 828 | 0.92; 0.75 | 18 |
| 260 sites, 100 light releases a second | 94 | 2.9; 2.9 | 88 |

So 1,000 a second at 40 sites needs about 93% of the leader's loop and 290 Mbit/s, which leaves no slack. In proportion to the
sites, 1,000 of them need 270 Mbit/s with three replicas. Their loops were not measured.

`view=totals` shrinks what clients get, and not the log. Compressed, the mix's mean document falls from 13.8 to 2.2 KB at 40
sites, and a light one from 110 to 3.1 KB at 1,000. A front end cuts it from the stored document in 0.2 and 1.4 ms.

## Not built

| Idea | Why |
|---|---|
| Site traffic in other processes at 40 sites | From 12 to 40 sites, a saturated loop grew by at most 0.1 ms. From 64 sites on, relays already take the TLS. |
| Followers send their documents to each other, and the leader's appends name them by digest | It would about halve the leader's bytes, but needs a cache with a fallback inside Raft. Do this first if the link binds. |
| A higher compression level for calls | 116 bytes per release instead of 135, in batches of 64 |

## At 14 releases a second

With `--round-trips-ms 20 50 80`, a light release's median stages at the leader were 108 ms for the prepare, 2.5 to log the
votes, 91 for the commit, 4.7 for the assembly and 2.6 to log the document. About 10 ms lay before the admission and after the
publication. So the coordinator has 20 of the 60 ms above the floor; [site-overhead.md](site-overhead.md) has the others.

Neither target (200 and 240 ms) was met, and no gain over 0.6.0 was shown. These are three alternating runs of 406 requests,
with every value and ledger checked. The latencies follow the host's contention, so a regression is not ruled out either.

| | 0.6.0 | `eda8b773` |
|---|---|---|
| p50, ms | 219, 231, 228 | 261, 234, 219 |
| p99, ms | 249, 317, 289 | 478, 342, 269 |
| Time that the CPUs waited for the host's, s | 1, 130, 37 | 170, 83, 48 |
