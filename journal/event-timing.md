# Hiding one patient's events

**Problem.** A patient at `max_events` adds a time d to an event scan, and detecting that must take 100,000 pairs of
requests. The first delay did so with a mean of 181 d. That missed the latency target of p50 0.7 s and p99 3 s, held
eight threads, and had never been probed.

## How short a delay can be

Take any mechanism that draws fresh randomness per request and keeps the 100,000 pairs on all neighbouring datasets.
Its Fisher information is at most (2π / 362 d)², so one more such patient moves the distribution of the response time
by a Hellinger angle of at most π / 362. With F / d more of them, the scan itself exceeds F, so P(response ≤ F) is 0.
Hence P(response ≤ F) = p on any dataset needs F ≥ 115 d × arcsin √p. The median of 40 sites has p = 0.983, and so
F ≥ 166 d. The sin² delay has 312 d. **No such mechanism gains more than 1.9 times, so the latency depends on d.**

## Options

Only the first was built. The other figures are computed.

| Option | Median wait at 40 sites | Outcome |
|---|---|---|
| **A delay of up to 362 d, with a tight d** | 312 d | Chosen. It needs no budget and no assumption about the data. |
| A deadline from noisy counts per code, once per snapshot | The scan, and 61 d × √codes at rho 0.005 | One patient can have all events in one code, so each count needs σ = 10 × `max_events`. From 26 codes in a set, that is longer than the delay. |
| The same with counts clipped per patient | The scan times a margin | The deadline is then no bound. A request can mix codes that a few patients have thousands of, or add load, until half of its scans miss it. Whether one missed then detects the patient in 48 (jitter / d)² pairs: 2,400 for d = 1.4 ms and a jitter of 10 ms. A long delay after a miss does not hide the miss. So it is not as safe under overload. |
| The same, with the full delay for the next 250 requests after each miss | About 50 d | Sound, by the sparse vector technique. But one stall at any of 40 sites slows the whole network for 3 minutes, any analyst can cause one, and the count must survive failovers. |
| Cheap requests earn credit for costly ones | 312 d, and a seventh of that for 1% of requests | It keeps the total of 200,000 requests, but the costliest request alone would need 2,000 pairs. |
| Scan and delay share 4 cores as one sum of CPU time | 78 d | It needs 4 real cores at every site and blocks smaller than d. On a shared machine, 6,000 pairs suffice. |
| A delay that always keeps its core busy | 312 d | Simplest to prove. At 5,000 releases an hour and a mean d of 5 ms, each site burns 1.3 cores, and 40 sites no longer fit one machine. |

A scan on k threads has k independent delays. The threads claim blocks greedily, so a block that is longer by d moves
each of their sorted ends forward, by d in all. The information is then at most that of one delay.

## What other requests saw

`python -m benchmarks timing --probes event_slot event_heavy event_light event_spare` times a request that runs beside
a scan of about 0.2 s, or beside its delay. The site has one core, as if the analyst had occupied the others.

| Design | A count, ms | A heavy scan, ms |
|---|---|---|
| Pad each scan to the duration that it would have if every delay were a scan (`f76b3bd5`); 30 pairs | **27 [4, 32]** | **25 [3, 64]** |
| **A delay keeps its core busy while any thread has to wait for one** | −0.2 [−4.3, 3.8] in 200 pairs | 3 [−22, 21] in 40 pairs |

- **Wrong guess:** that padding the scans would do. Most of a count's time is on the event loop, which cannot be padded.
- A delay that frees its slot was rejected: the next request would start at the scan's end, under its own smaller delay.
- `SCHED_IDLE` for event scans was rejected. An analyst could stall a scan, and not its delay, at a chosen moment.
  An idle thread that holds the GIL also stalls the event loop.
- An event scan has one thread on 4 cores, because its cores stay reserved for the delay, which is the longer part.

A review by a model that wrote none of the code found four more channels. Two are fixed: a scan's memory was reused
before its delay ended, which one pair detected, and check workers did not count as threads at work. Two remain. A
memory-bound scan on another core slows by 0.9% beside the scan, which takes about 1,100 pairs. And a row shifts the
event blocks' boundaries. [event-padding.md](event-padding.md) replaces this design, for both.

## The bound d

| Kernels and weights | d in the library: p50; p99, ms | Fewest pairs: at the limits; in the library |
|---|---|---|
| The first kernels, with guessed weights | 9.8; 281 | 47,000; 47,000 |
| Segments and merges, with fitted weights | 1.7; 25 | 75,000; 148,000 |
| A stored bit for "within an observation period" | 0.23; 20 | 35,000; 106,000 |
| Weights after the review | 0.26; 20 | 128,000; 152,000 |

Each row is one run at a load of 35 to 95 on 32 cores. The same 1,098 windows added 637, 926 and 490 ms in the last three,
against a bound of about 550. So the margin is within the machine's variation, and the last row's pass may not repeat.
A program of over 1,000 steps therefore now gets twice its work as d. That was not measured again.
**Wrong guess:** that the first weights were pessimistic. They were for small requests, but not at the limits.

## Waiting only for what a request needs

| Wait | Change |
|---|---|
| Eight delays held all event threads | Three lanes by the longest possible delay |
| A batch of heavy releases waited for its longest delay, and an analyst had one active | An event release is a batch by itself, with its own limits |
| A follower's draft timed out after 2 s, and the leader scanned again | Event releases are not delegated |
| Checking and planning held the GIL, for 5 ms at the library's median and 63 ms at most | A worker process. Unpickling its plan takes 0.2 and 7 ms. |
| Twelve requests of 3.7 MB held a count for 3 s | See below |

**Wrong guess:** that the site's validation caused the last. It takes 33 ms per request. Over 2 s were the test
client's own event loop, which parsed the large responses. From another process the count took 0.75 and 1.0 s, behind
12 entries in the coordinator's log. With large admissions spaced at 4 MiB a second it took 0.36 and 0.40 s, at a load
of 50 on 32 cores. The rest is the time to log and apply one such entry.

## Latency

Two runs at 0.5 billion events gave a p50 of 395 and 347 ms, and a p99 of 7.3 and 6.5 s: the p99 misses its 3 s.
14 of 553 definitions have a d above 8 ms, and the target allows 5. The probe's patient added only 5.6 ms at the 99th
percentile, so a bound that follows the correlations of scans might reach it, but that patient is not the worst.
Releases without events had a p99 of 617 and 585 ms, against 281 to 422 alone, which misses 1.25 times. The cause was not
isolated: the 39 small sites shared an overloaded machine. The first run took 4 s for every release, because its
export was on tmpfs, which each drift check hashes.

## Codes

The gamma delay for codes became the same sin² delay, at equal Fisher information. At 40 sites, its computed p99 fell
from 37 to 22 ms and its p50 from 23 to 19. At one site the p50 rose from 9 to 11 ms. The exponential delay for one more
chunk stays: it hides a rare, large step, which a bounded delay would show beyond its end.
