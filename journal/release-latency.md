# One release, end to end

## Problem

At low load a count took 28 to 36 ms at 40 sites of 3 replicas, even with 1,500 rows a site. The
target is 24 ms with the scan. Nobody knew each step's share.

"Quiet" figures are from a 32-core virtual machine (16 physical cores) with nothing else running;
"busy" ones from a like machine at a load average of 15 to 50. Sites hold 1,000 to 2,000 rows, and
0.5% of calls fail. Temporary probes in all 123 processes wrote the monotonic clock to a mapped file,
and a client sent one release at a time.

**Alternating runs cannot resolve 1 ms here.** Quiet runs of one commit had medians of 27.5 to 32.5
ms, and every step varied together, parsing included. So small changes were compared inside one run,
switched every third request.

## Timeline

Median ms from the client's send, in the middle one of three quiet runs. Where 40 sites act, it is the
last site. Heavy shapes have 6 to 10 releases a run. The client used no `Content-Encoding`.

| Event | Count, `0bac4ff` | Count, `1196bd5` | Baseline table | 20,000 cells |
|---|---|---|---|---|
| The handler starts | 0.4 | 0.5 | 0.5 | 0.4 |
| The request is canonical and proposed | 1.3 | 1.4 | 10.4 | 2.7 |
| The admission is committed | 2.9 | 3.1 | 12.3 | 4.3 |
| Prepares start to leave | 3.5 | 3.6 | 13.6 | 4.9 |
| The site has the prepare | 7.4 | 7.3 | 18.6 | 10.5 |
| It has proposed its draws | 9.3 | 9.0 | 28.4 | 19.9 |
| The vote is in | 13.3 | 12.9 | 32.0 | 26.6 |
| The site has the commit | 16.5 | 16.6 | 37.3 | 29.9 |
| The sealed reply is in | 20.7 | 20.5 | 41.6 | 37.2 |
| The document is assembled | 25.3 | 22.8 | 46.0 | 58.4 |
| The publication is committed | 27.1 | 24.3 | 47.6 | 66.6 |
| The client has the document | 28.4 | 25.7 | 49.1 | 77.9 |

The two rounds are 17 of a count's 25 ms. The coordinator's two log entries, which the safety rules
put in series with them, are 3.2 ms. Most of the gain between the two commits is
[assembly's](assembly.md). A baseline table's canonicalization was 2 to 14 ms; see
[baseline-tables.md](baseline-tables.md).

## Changes

| Change | Gain |
|---|---|
| A site holds its receipt for 10 ms, so a prompt vote replaces it | 160 messages per light release instead of 200. The prepare round was 9.5 to 10.8 ms against 9.9 to 10.0 (quiet): **no gain in latency was shown** |
| The slowest site is called first | Not measured: equal stores hide it. At most the 2.3 to 3 ms of a fan-out |
| A repeated `where` does not count towards the 1 KiB that the loop canonicalizes | 93% of breakdowns need no worker, up from 65%; 95% of means, up from 77% |
| A cohort's terms are parsed once per request | A baseline table's canonicalization takes 4.1 ms instead of 5.0 (CPU time, busy) |
| A prepare of up to 32 KiB is resent without a probe; the limit was 4 KiB | One round trip after a loss. The median breakdown has 3.4 KB, so many were over the limit |
| Under load, the coordinator appends to its log once per third of a batch interval | At 200 a second, 13.1 ms of coordinator CPU per release instead of 15.0, and 2.5 on the leader's loop instead of 2.7 (busy, one run each) |

## What failed

Three quiet runs, each with 90 counts per variant:

| Variant | p50, ms | p90, ms |
|---|---|---|
| Unchanged | 24.7, 26.1, 23.7 | 28.9, 30.3, 27.3 |
| The fan-out's writes on 4 native threads (`54de9e6`, removed) | 24.6, 25.9, 22.9 | 28.8, 28.9, 28.3 |
| The last sites are called again after 0.3 ms, not 1 | 25.0, 25.9, 23.4 | 28.0, 29.7, 27.2 |
| The coordinator's loops poll without sleeping during a release | 29.5, 31.4, 28.1 | 35.4, 36.7, 35.6 |

**Wrong guess: that the fan-outs were 5 ms of serial time.** Each write does take 55 µs, two thirds
of it to wake the receiving process. But with threads, the first sealed reply left 4.3 ms after the
commits instead of 2.7, and the last only 0.3 to 0.7 ms sooner. So a round is bound by 80 processes
that wake and sync together, on 16 cores and one disk, and the fan-out merely spaces them. Which of
the two resources binds was not separated, and neither was the cause of polling's cost.

A timeslice of 0.1 ms for the coordinator's loop gave a p50 of 50 ms against 52, which is within the
noise, and one of 100 ms gave 58 (busy). Checking a request's definitions by cached parts, as sites
do, left a baseline table's canonicalization at 4.0 ms.

## Lost calls

Without prompt receipts, a loss must show in another way.

- **At low load** the other sites are the clock. Once only the last 2 + sites/32 are silent, each is
  called again 1 ms after the latest response, but not before its own mean plus one deviation.
- **Under load** a site answers the calls of one batch together, so a call that is missing from that
  message is resent at once, like TCP's fast retransmit. Resends no longer wait for the next batch,
  and ask for a reply without delay. At 200 sites nearly every round has a failed call.

Delay that one loss adds, in ms of the virtual time of `tests/coordinator/test_outbox.py`, before and after:

| Round trip, scan | Prepare | Vote | Commit | Sealed reply |
|---|---|---|---|---|
| 1 ms, 4 ms | 3.5; **7** | 2; 3 | 3.5; 2 | 3.5; 2 |
| 1 ms, 60 ms | 3.5; **14.5** | 2; 2 | 3.5; 2 | 3.5; 2 |
| 80 ms, 15 ms | 141; 110 | 193; 173 | 141; 98 | 141; 98 |
| 1 ms, 2 ms, in batches every 60 ms | 60; 0 | 60; 0 | 60; 1 | 60; 1 |

Large calls are timed as upper bounds; before that, traffic of large releases alone kept the initial
timeout of 100 ms.

A lost prepare on a LAN, which 5% of releases meet, costs more than it did. A delay of 12 ms made
the long scan's case fail its test's limit, and the delay was shortened. On real processes a release
has 0.4 to 0.6 resends, of which the injected faults need 0.4.

## The batch interval

40 sites at 200 releases a second, with the interval fixed (busy, one run each). The default is 40 ms
at this rate.

| Interval, ms | Site CPU per release, ms | Coordinator CPU, ms | p50, ms | p99, ms |
|---|---|---|---|---|
| 25 | 90.5 | 13.8 | 208 | 611 |
| 100 | 75.0 | 12.4 | 267 | 871 |

That is about 2.6 ms of CPU per site and interval. From the 53 ms that 250 a second gets, 90 ms would
save 3% of the machine, and use much of the margin under 1 s. At 200 sites on separate machines, 30
ms was no better than 60, and p99 has no margin for more. The slope and the limit were left as they were.

Spacing a site's appends by 0.4 intervals cut site CPU from 85 to 79 ms, which is within the noise,
and doubled the resends (busy, one run each). It was not kept.

## A paused coordinator

Its kernel accepts connections, so it looks like a long-poll. The client now sends an idempotent
request to a second coordinator after 0.75 s, and takes the first response. The slowest request during
a pause took 0.94 s, against 6.0 s for a plain HTTP client.

| Option | Why not |
|---|---|
| Shorter polls and timeouts | 3,000 waiting analysts would send 4,000 requests a second |
| Probing `/healthz` during a wait | The same traffic, and a slow path looks like a pause |
| Closing the losing connection | Every 5 s poll would cost a TLS handshake |

The first poll is 0.5 s, so a responsive coordinator answers 202 before the hedge, and an overloaded
network does not admit each request twice. A refusal frees its idempotency key, so the other copy
could still be admitted and charged: the client waits for that copy, up to its timeout, before it
reports a refusal. A copy that a coordinator reads after that timeout can still be admitted, as with
any retry.

## Not built

- **Starting the scan before admission**, on a hint from the replica that got the request. It could
  hide the 2 ms of admission, for 40 more wake-ups in a burst that is already short of CPU: about 1 ms
  by estimate. Sites would scan for requests that admission then refuses.
- **Logging each site's position once per batch** instead of once per release: at most 5% of the
  leader's loop at 200 sites, by estimate. The loop took 4.9 ms per release there, at 80 a second
  (busy, one replica per site), and 1.9 ms at 40 sites and 220 a second.
