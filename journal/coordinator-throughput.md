# The coordinator's throughput and tails

## Problem

Every release passes through one Python event loop, the coordinator leader's, and takes two calls
and two replies per site. The targets are 400 releases a second at 40 sites, 100 at 200 sites, and
a p99 of 42 ms at low load although 18% of releases at 40 sites meet a silent loss.

"Quiet" figures are alternating runs on a quiet 32-core virtual machine, three of each version.
"Busy" figures are single runs beside other work, at a load average of 20 to 50. Sites hold 1,000 to
2,000 rows, so the scan costs almost nothing.

## Roofline, per site and release

| Item | Cost | Can it be shared? |
|---|---|---|
| A TLS message on the loop | About 60 µs with cold caches: 14 to 15 ms for the 200 to 250 messages of a lone release at 40 sites (busy) | Yes, by every release in a batch |
| The driver's logic for a receipt, a vote and a sealed reply | 1.5 µs, with warm caches | No |
| Bytes received | 16 per roster member, 81, and 8 per value: 3.3 KB for a count at 200 sites | No |
| Signature check, in a worker | 50 µs with libsodium | No |
| Opening and rendering a count, in a worker | About 20 µs | No |

Wrong guess: that the driver's Python was the cost. In a profile of the leader at 10 releases a
second, the driver and admission were under 4% together; socket writes were 37%, and the loop's own
reading and polling 41%. So the lever is the number of messages. Workers need 70 µs × 40 sites ×
400 a second, about one core, and 1.4 cores at 200 sites and 100 a second.

## Batching

A batch that forms by itself, from whatever one loop iteration produced, stays small until the loop
is saturated, and by then the sites have paid for a wake-up and a sync per call. So the coordinator
sends once per interval, and tells the sites, which hold replies for up to half of it or until they
have nothing in progress. The interval follows the rate of site calls: 0 up to 4,000 a second, then
1 ms more per 300, up to 60 ms. The rate, not the loop's load, is the signal, because the sites'
CPU runs out first, and because the driver has no clock but its ticks.

At 150 releases a second and 40 sites of one replica, three alternating runs (busy, so both versions
were short of CPU; `python -m benchmarks.network --phases steady --steady-rates 150`):

| Interval | p50, ms | p99, ms | Site CPU per release, ms | Leader's loop, ms |
|---|---|---|---|---|
| Always 0 | 1,139; 2,377; 1,163 | 2,433; 6,153; 2,344 | 82; 96; 91 | 3.1; 3.7; 3.4 |
| By rate | 545; 307; 359 | 1,135; 968; 1,083 | 88; 83; 82 | 3.0; 3.2; 3.2 |

The CPU times barely differ, because a saturated system batches by itself. It does so by queueing,
which shows in the latencies.

The first version let sites hold a reply for a whole interval. A missing reply was then known only
two batches after its call. It was replaced on that reasoning, without a measurement.

| Smaller change | Gain |
|---|---|
| A batch's calls are encoded once, and only the site's ledger position is added per site | Not measured alone |
| A batch holds a network snapshot once, not once per prepare | It was 1.08 MB of the 1.45 MB sent per release at 200 sites; a batch of n prepares now carries 1/n of that |
| Round trips are timed on one call of each type per batch | Driver time per site and release, in batches of 6: 2.7 to 1.5 µs |
| The floor and the open network snapshots come from indexes | Each was a scan of all open requests, per prepare and per status; not measured alone |

A site could cache a network snapshot by id instead. That needs a third round trip whenever its
cache misses, such as after a failover.

## Silent losses

The first version resent every call after the commit round trip plus at least 10 ms, with backoff.
It could not tell a lost prepare from a long scan, so it resent whole prepares to every site that
was still scanning, and a late loss waited for a timeout that had grown meanwhile.

[release-latency.md](release-latency.md) has the current rules, with delayed receipts. In the second
version a site acknowledged a prepare at once, so a lost request showed within a round trip. A lost vote
delays nothing until the other sites have voted, so only the last 2 + sites/32 are polled at short
intervals. If the call or its reply is large, a probe goes first; the connection is ordered, so the
answer "not in progress" proves that nothing is still on its way.

Delay that one loss adds, in the virtual time of `tests/coordinator/test_outbox.py`, after 4 releases:

| Round trip, scan | Size | Prepare | Vote | Commit | Sealed reply |
|---|---|---|---|---|---|
| 1 ms, 60 ms | Small | 3.5 ms | 2 ms | 3.5 ms | 3.5 ms |
| | Large | 12.5 ms | 3 ms | 12.5 ms | 12.5 ms |
| 80 ms, 15 ms | Small | 141 ms | 193 ms | 141 ms | 141 ms |
| | Large | 229 ms | 286 ms | 229 ms | 229 ms |

Without a loss, the second case takes 175.5 ms and resends nothing. On real processes with a fault
rate of 0.5% (busy), resends were 1.8% of calls at 40 sites and 0.6% at 200. Receipts cost one more
message per site at low load; under load a vote in the same batch replaces its receipt.

Rejected: a site could list the calls that it holds whenever a batch arrives. A message sent because
of a lost call would tell the coordinator about the loss, which a real loss does not.

## Assembly

Median time through the worker pool, with 20 ms of idleness before each job (quiet; the range is of
the runs' medians). `python -m benchmarks.assembly`:

| Document, sites | Before | libsodium, fewer copies | And 4 threads | And 8 threads |
|---|---|---|---|---|
| Count, 40 | 7.2 to 10.0 ms | 4.5 to 5.1 | 4.8 to 5.1 | 3.7 to 5.7 |
| Baseline table, 40 | 12 to 19 | 10 to 16 | 9.8 to 14 | 11 to 13 |
| 20,000 cells, 40 | 51 to 67 | 38 to 50 | 26 to 30 | 28 to 29 |
| Count, 200 | 31 to 47 | 18 to 29 | 13 to 16 | 14 to 19 |
| 20,000 cells, 200 | 279 to 314 | 251 to 269 | 130 to 144 | 142 to 148 |

Passing the replies to the socket as they are, instead of encoding them into the job, cut the loop's
time for 20,000 cells from 4.1 to 5.6 ms to 1.9 to 3.1 ms at 40 sites, and from 42 to 10 ms at 200.

Wrong guess: that 40 signatures on 4 threads would take a quarter of the time. They took 1.8 to 2.1
ms instead of 2.2. Waking a thread took 100 to 500 µs on this virtual machine, and each 50 µs check
must take the GIL again. Threads pay only for large documents and large rosters, and they cost 10 to
60% more CPU time, so a light job gets them only in an idle pool.

Native threads and 32-bit replies came later: see [assembly.md](assembly.md). Not built here:

- Tables of multiples of each site's public key might make a check 3 times faster (estimate), but
  would be our own curve arithmetic.
- Assembly on followers. The replies would cross the leader's loop a second time, and the loop is
  the scarcer resource. It was built later, with sites replying to the follower: see [scale.md](scale.md).

## Large log entries

A document of 20,000 cells is 5.8 MB at 200 sites, compressed, and one entry holds up everything
behind it. Above 2 MiB the leader now logs parts of 1 MiB, at most 4 at a time ([assembly.md](assembly.md)),
and the `Publish` entry lists them. Parts are keyed by term, since a deposed leader's parts can still
reach the log; those that no `Publish` lists are erased when the request closes. The effect on other
releases' latency was not measured.

## Fairness

Attempts start round-robin by analyst. Three traps:

- A fixed limit on an analyst's heavy attempts caps mixed traffic, of which 4% is heavy. The limit
  therefore grows with the number of active light attempts.
- Letting an analyst's light attempts overtake their heavy ones leaves only heavy ones at the end of
  a backlog, at the lowest limit. Each analyst's attempts start in order.
- Overtaking holds the floor down, and a site drops prepares once it remembers 50,000 attempts,
  including the prepare that would raise the floor. At most 16,384 attempts overtake an open one.

Beside a flood of 20 heavy releases a second at 40 sites, a count's p99 rose from 89 to 125 ms (busy).

## Idle replicas

At 40 sites a follower used 1.7% of a core and the leader 2.8% (5.4% and 8.4% at 200), nearly all in
one cold wake-up of about 400 µs per status. Each acknowledgement now tells the site when to report
next, so that 20 sites report together: 0.7% and 1.2% (busy). One group of all sites
would put a burst of several milliseconds in front of some releases.

## Garbage collection

Wrong guess: that full collections stall the loop. The 41 to 44 ms pauses in a trace all came during
imports, before `gc.freeze`. Afterwards a full collection visits 3,000 to 6,000 objects, and the
longest pause of any generation at saturation was 12 ms (busy). Nothing was changed.
