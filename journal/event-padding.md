# Hiding an event scan from other requests

**Problem.** The [delay](event-timing.md) hid a patient in the request's own wait. [A review](event-timing-review.md)
found two ways around it: a scan on another core needed 1,100 pairs of requests, and data built to shift the blocks'
boundaries 1,800. The requirement is 100,000.

## A concurrent request

Three of that review's findings had one cause: the scan began at a known time, and the delay used the machine differently.
Each fix had imitated one more resource: a core, the arena, the workers' threads.

| Option | Outcome |
|---|---|
| **The delay runs the same program for synthetic patients, before and after the real blocks** | Chosen. It uses every resource that the scan does, and nobody knows when the scan starts. It replaces the accounting of threads. It costs 181 d of CPU time per release, or 0.72 cores at 5,000 library definitions an hour. |
| A random start, and a sleep | Free, and enough in 35 of 36 measurements. But a sleep differs from a scan by as much as the hardware allows, which on a shared core is a factor of 2. One overlapping probe then suffices. |
| Repeat real blocks as the delay | The patient's block would be repeated too, which multiplies the difference. |
| No other scan runs during an event scan or its delay | A replica would serve one second of delay per second, at a utilisation of 0.7. And a request directly after a scan was 0.2 ms slower, so exclusion leaves a channel of the same size. |
| A delay for every concurrent request | It would need 362 times the slowdown, which has no bound below the request's own duration. |
| Stored dummy events, with noise once per build | Repeats would gain nothing. But each code needs about 10 times `max_events` of them. |

The dictionary's search and the selection of runs also depend on the store. They ran before the delay, between sections
that hold the GIL, and the review had measured 19.6 ms of a patient there. They now run within the padding.

An event scan now has one thread, where it had up to four on 16 cores. Each thread would need its own padding, and a
thread's share of the blocks would depend on its random start. So a long scan takes up to four times as long there.

### Measurements

With 1 ns per unit of work, `timing.event_observer` ran on an otherwise idle virtual machine of 32 AMD EPYC cores, with its six cases side by side,
for 70 s each and three times per commit. It measures an observer's slowdown and noise, and computes the pairs from the
upper end of the slowdown's 95% interval. So a small effect mostly shows the sample's size. The patient added 1.3 to 76 ms,
and slowed the observer by up to 4.7%. These are the fewest pairs of 18 measurements.

| The delay | A known start | A random start |
|---|---|---|
| Sleeps (36 measurements) | Under 1 | 48,000; otherwise at least 638,000 |
| Runs a new synthetic patient in each batch | Under 1 | 133,000; otherwise at least 1,800,000 |
| **Repeats each one 1 to 256 times** | 5 | **1,480,000** |

- **Wrong guess:** that the padding would do most of the work. It slowed the observer by up to 4.9 points more or less than
  the patient did, so nearly all of the gain is from the random start. The padding limits the difference on hardware that shares more.
- Repeats add noise that a long probe cannot average out. Their gain rests on one quiet run in which the observer's noise was
  2.2%, so it may be chance.
- A pair has one probe of up to 2 s per request. Probes that cover the whole delay need fewer of the observed requests, and
  [perhaps fewer requests in all](event-timing-review.md#a-second-review-of-the-padding).

## Block boundaries

In a sorted store, one more row moves each later block's last patient to the next block. The effects of all blocks can add up.

| Option | Outcome |
|---|---|
| **No sort key in a store with events** | Chosen. A uniform order of n + 1 rows is one of n rows in which the new row takes a random position, and that position's row moves to the end. So only two blocks differ, for any data. Releases without events then skip no chunks of such a store. |
| A secret offset of the blocks per build | **Wrong guess.** Data can alternate so that every second offset splits a pair at each boundary. The offset hides which, but the blocks before the new row keep their parity and those after it change theirs. |
| A random length per block | Sound, since one block absorbs the row. But every bit plane would need realigning. |

This is an argument, with a test that two builds' orders are uncorrelated. The review's data was not measured again, since
it depends on choosing the rows at a block's end.

## The batch limit

The review suspected that the limit stops being random for a patient of more than 80 MB of vectors. It stays random, but
it stops growing, so each doubling of the patient can add one more halving of the block. Without the cap, an arena would
be four times the patient's size. The bound now counts those batches, which moved the library's mean d by 0.1%.

## The delay's length

The p99 is the delay of the sixth or seventh costliest of 553 definitions, whose work is 20 million units. These are computed for 40 sites.

| Scheme | p50; p90; p99, s | Outcome |
|---|---|---|
| **The sin² delay, with 1.5 ns per unit** | 0.13; 2.5; 9.6 | Chosen, since the requirement on pairs comes first. On a heavily loaded Xeon, a patient added up to 1.45 ns per unit to sorts and windows. |
| The same with 1 ns, as before | 0.08; 1.7; 6.4 | 48,000 pairs on that Xeon. An analyst can cause such a load. |
| The grid that [scans of codes](code-delay-grid.md) used, with 1 ns | 0.05; 1.0; 4.0 | Not built. It also misses 3 s. The scan must start within half the time, so a concurrent request needs a quarter of the pairs. And no jitter covers work outside the measured interval. |
| 0.7 ns | 0.06; 1.2; 4.5 | **Wrong guess:** that the weights had a margin to give up. The worst patients took 0.4 to 0.7 ns per unit in sorts and windows, and once 0.91, but only on an idle AMD EPYC. |
| A limit on work that refuses the costliest 2%, with 1 ns | 0.08; 1.7; 2.3 | 66 criteria must be allowed, and those can cost far more. |

So only cheaper plans or a lower `max_events` shorten it. An equality of visits takes 47 and 74 sorts in the two costliest
definitions. Three of the next six use the wavelet matrix only to test for one event.

## Releases

With 1 ns and two sites on 4 cores, releases without events had a p99 of 277 ms beside 556 event releases, against 214
before and 278 after. With 1.5 ns, that was 237 against 226 and 208, and event releases had a p99 of 7.7 s instead of 5.9. So a site's own event load costs them little. The earlier 1.4 to 2.2 times probably came from 39 small sites
that plan each release at the same moment on shared cores. Two runs of 40 sites, on 4 and on 12 cores of an overloaded
machine, gave a p99 of 17 and 33 s with events, and 9 and 30 s without. In the second, 9 requests found no quorum of
coordinators. They measure that machine, and were not used.
