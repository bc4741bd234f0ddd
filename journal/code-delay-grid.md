# A grid of end times for scans of codes

**Removed.** The grid was built in `93fd32e1`. [A review](event-timing-review.md#the-grid-for-codes) then detected a patient
through it in about 1,500 pairs, so scans of codes have the added delay again.

## Problem

Over emulated round trips of 20, 50 and 80 ms, the largest step above the floor of 160 ms was the delay for codes: 18 of
about 59 ms. Each site drew its own delay of up to T = 22 ms, and a release waited for the largest of 13.
[event-timing.md](event-timing.md) had shown that no mechanism with this protection has a median under 0.46 T at 40 sites,
and concluded that the latency depends on d alone. It overlooked that the added delay, at 0.86 T, is far from that bound.

## Design

The protection is a bound on the Fisher information about the scan's time: (2π / T)². A coin that shows heads with the
probability sin²(πt / T) has exactly that much, and goes from 0 to 1 in T / 2. So the scan ends at the next point of a grid,
or on heads at the point after it. For a short scan the coin nearly always shows tails, however many sites toss one.

**The first form was weaker, although its Fisher information was equal.** At a grid point the probability is 0, and with the
patient it is 1 in 13,000. One late response then proves the patient. An exact binomial test, with both hypotheses known
and no jitter, needs these many requests at 99.99% confidence. They correspond to twice as many pairs.

| Mechanism | Fewest requests, over the scan's time |
|---|---|
| The added delay, by the normal approximation | 50,200 |
| The plain coin | 9,300 |
| The coin's angle starts and ends with a ramp of 10 d | 47,900; from 49,500 outside the ramp |

The ramp lengthens the period from 181 d to 191 d. The last 5% are the skew of a small count, at 2% resolution.

The grid starts 1 ms after the scan does. That costs the smallest stores 1 ms. By arithmetic, it halves the share of late
releases at the reference network's sizes, where a light scan takes 1 to 3 ms.

## Gain

Forty sites of three replicas and 1,000 rows, at 14 releases a second on a quiet 32-core machine. The variants alternated
every 2 s within each of three runs, with 99 to 133 releases each.

| | Added delay | Grid |
|---|---|---|
| Scan and delay at the last site to vote, median, ms | 18.0, 17.3, 18.3 | 13.4, 13.4, 13.4 |
| The release, p50, ms | 217.7, 218.9, 223.7 | 214.2, 215.7, 221.2 |

**Wrong guess:** that all 4.6 ms would arrive. The sites now write their votes at the same moment, and on one machine they
share the disk and the cores.

## Costs

- A scan that ends early in a period, at many sites, waits up to 2 periods: 382 d instead of 312 d. Over all scan times,
  the mean at one site is 191 d instead of 181 d.
- The added delay also covered whatever followed it. Now the noise and the vote have only ordinary jitter, as they do in
  a request without codes. They do not read the store, and the next request could always time the caches that a scan leaves.
- Events keep the added delay, so there are two mechanisms again. Their delay is an amount of work and not a time.

## Rejected

| Option | Why |
|---|---|
| One random number for all sites | The coordinator sees each vote, and would subtract them. |
| A start of the grid from earlier scans' times | The response would show those times without noise. |
| A smaller d for requests with few `has_code` calls | It would save 9 ms more. But d would then rest on the costliest request found at each size, with no margin. |

## Probes

Each pair has one request that matches a patient's own codes and one that matches nothing, in random order. These are median
differences in µs, with 99.99% intervals, on a busy machine. The first two rows time the scan and the noise in one process, which
resolves far smaller differences than a network does.

| Patient | Pairs | Without the delay | With the grid |
|---|---|---|---|
| 100,000 codes | 2,000 | **307.5 [304.2, 311.0]** | 0.7 [−12.4, 13.3] |
| 2,000 codes | 20,000 | **6.1 [5.7, 6.6]** | 0.0 [−3.2, 3.2] |
| The probe `own_codes`: the vote | 12,000 | Not run | −22 [−60, 24] |

So nothing after the delay showed the patient. The probe `directory`, with 11 million rows, did not finish in the 18 minutes that
it was given, and has run only with the earlier gamma delay.
