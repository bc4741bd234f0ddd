# The speed of a repair and of a reconcile

## Problem

On the reference network, a restore that lost 5,310 of 78,000 releases closed the dataset for 142 s, while every machine
was mostly idle. `cluster reconcile` then finished one site of 40 in 200 s.

A repair already queried all sites at once, but each step waited for the one before: the sites' reads, the round trip,
the leader's lookups, the seal, the assembly, and the log. A reconcile took one site after another. For each, the
coordinator's loop read every definition and signed its payers, and the command decoded every filter, although only a
restore needs those.

## Changes

| Repair | |
|---|---|
| The next page of commits, and the next window's first page, are requested before the current one is processed | The pages are still applied in the same order, so the payers are the same. |
| Four batches are sealed and assembled at once, and logged in order | Batches with a restored release stay sequential, because a site's repeats have a timeout per batch. |
| Ids are looked up in the order of the pages, and once | `get` keeps the last block and page of keys of each record type, so neighbours cost no query for their value. |
| A release's definitions are hashed, and its decision is verified, once instead of once per site | |

| Reconcile | |
|---|---|
| With protocol version 8, the catalogue's pages hold only drawn ids and costs | Each draw's id and cost are still compared. `site restore` refuses such pages, since it must derive each cost itself. |
| The coordinator caches 128 of those pages, which the sites share | Up to 7 MB, after a reconcile |
| A page of the site's ledger grows for 0.2 s, and yields the loop every 128 draws | An earlier command accepts the longer page. |
| Each site has its own process, up to 40 | The output keeps its order. |

## Result

Twelve sites of one replica and three coordinator replicas share 4 cores of a machine with a load average of 40 to 90.
Round trips are 20, 50 and 80 ms, and 2,000 of 32,000 releases are lost. The runs alternated between 5c2f6743 and
5fa84868. `python -m benchmarks history DIR --sites 12 --round-trips-ms 20 50 80 --phases repair` has the same steps.

| | Before | After |
|---|---|---|
| From the coordinator's start until the first recovered document, s | 9.4, 9.0, 8.9 | 8.6, 7.7, 8.1 |
| Until the last, s | 21.1, 20.0, 18.9 | 14.1, 11.9, 12.4 |
| Reconcile of a site at 80 ms, s | 23.3, 22.9, 23.1 | 8.9, 9.1, 9.4 |
| The leader's loop in that reconcile, s | 6.7, 6.5, 6.6 | 1.2, 1.3, 1.3 |
| Reconcile of all 12 sites, s | Not run | 11.9, with 1.9 of the leader's loop |

The changes were not alternated singly. In single runs at different loads, the repair took 21.4 s before, 14.7 s with the
overlap and the cached blocks, and 9.3 s with the lookups in page order. Forty sites were not measured.

## Skipping the archived prefix

The listing had gained only a tenth: it was one round trip per 2,048 events, and one lookup per saved release. Skipping a prefix of an
audit trail needs the recorded fact that the archive has every commit in it. A site's logged position does not prove that, since attempts
are open at that time, and an earlier repair can have left a release unrecovered.

| Option | Outcome |
|---|---|
| [An index by attempt number](repair.md#what-failed) | It lost releases. |
| A periodic check that reads the new events and logs a position | Not built. By the times above it would cost the leader about 0.25 ms per release at 12 sites, in the main job. |
| Sample the logged positions, and adopt a sample once every attempt that had started by then has ended | Chosen (`recovery/archived_positions.py`). It needs no message and no entry. |

A site that awaits a report, a repair or a settlement keeps its earlier position. The query carries the position with its hash, so a site
whose own rollback changed that prefix lists everything. The whole history is still read by `network repair`, while an earlier failure is
listed, from a site of 0.7.0, from a backup with no sample yet, and when a site reports a lost commit from before the sample. The last is
the return of a site that missed an earlier repair: without that rule, `test_archived_positions.py` loses a release.

The first version sampled by the clock, which the in-memory tests never advance. It now samples after as many entries as there are sites
and open requests, so the work per entry is constant. A request that stays open holds the positions, so the repair reads from its start.

`python -m benchmarks history DIR --releases 3000 30000 --sites 8 --replicas 1 --rows 2000:2000 --phases repair --rate 20 --seconds 5`
loses 100 releases, on loopback. The runs alternated between this code and the same code with the skipping disabled, at a load average of 23
to 63 on 32 cores. The times include the wait for the sites' statuses, which come once a second.

| Saved releases | Closed before, s | Closed after, s | The following reconcile before, s | After, s |
|---|---|---|---|---|
| 3,000 | 1.37, 1.28, 1.35 | 1.18, 1.19, 2.13 | 1.12, 1.03, 1.15 | 1.09, 1.26, 1.17 |
| 30,000 | 2.30, 3.13, 3.02 | 1.29, 2.12, 2.20 | 2.90, 2.82, 2.94 | 4.03, 3.28, 4.03 |

That second is as large as the gain, so the test counts the work: after 3 and after 30 saved releases, a repair of 3 lost ones lists 24
events, instead of 36 and 198. The reconcile that followed was slower. The likely cause, not verified, is that the repair no longer warms the
caches. Forty sites and long round trips were not measured. `cluster reconcile` still reads whole ledgers, since it exists to find a
difference that no log explains.
