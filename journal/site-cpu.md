# A site's application work per release

## Problem

Every site repeats the same Python work for each release, and 40 sites share 32 cores. At 250 releases
a second a site has 2.6 ms for everything, and its application code alone took 1.25 ms of that. At low
load the same code took 4 ms, since each step starts with cold caches. The aim was to halve both.

`python -m benchmarks.site_cpu` runs a leader and a follower in one process on seeded traffic, without
sockets or consensus. This virtual machine has no instruction counter, so it reports CPU time. Figures
are µs per release on a busy machine: medians of three runs, with all versions running side by side.
"Site" is the leader and two followers, checkpoints included. The scan's Python is listed apart.

## Roofline

A mean release has about 3 statistics. With one SQLite row per record, a site needs, by estimate from
timings of each step:

| Step | Warm, µs |
|---|---|
| Ed25519, 39 keyed BLAKE2s, AES-SIV | 67 |
| HMAC and ChaCha20 set-up for 3 draws | 15 |
| Sampling, compression and hashing of the 1% of releases with 20,000 cells | 25 |
| Proving on 3 replicas that 3 draws are new, in SQLite | about 60 |
| Writing 8 rows on 3 replicas | 250 |

That is about 420 µs, so the interpreter could give back at most two thirds of 1,250.

## Changes, each on top of the one before

Batches of 10, warm caches:

| | Receive | Draw | Vote | Reply | Scan's Python | Follower | Site |
|---|---|---|---|---|---|---|---|
| Start (`473e9e7`) | 258 | 299 | 67 | 156 | 260 | 187 | 1,247 |
| Validation by parts (`b264357`) | 148 | 259 | 69 | 157 | 230 | 197 | 1,101 |
| Noise added in C (`3ab88e3`) | 146 | 223 | 66 | 156 | 231 | 181 | 1,028 |
| Checks per batch (`75479fb`) | 130 | 162 | 64 | 145 | 137 | 178 | 942 |
| One read per draw (`55cd9b9`) | 128 | 160 | 60 | 140 | 141 | 180 | 947 |

Single releases, cold caches. "Leader's path" is the leader's work between a call and its answer, in
both rounds, with the scan's Python:

| | Receive | Draw | Vote | Waiting | Commit and reply | Leader's path | Site |
|---|---|---|---|---|---|---|---|
| Start | 820 | 957 | 331 | | 766 | 3,296 | 4,055 |
| Validation by parts | 602 | 966 | 345 | | 790 | 3,136 | 3,899 |
| Noise added in C | 566 | 859 | 335 | | 781 | 2,968 | 3,693 |
| Checks per batch | 516 | 818 | 328 | | 759 | 2,805 | 3,532 |
| One read per draw | 529 | 854 | 320 | | 760 | 2,858 | 3,566 |
| Signing while waiting (`7960d20`) | 535 | 865 | 317 | 412 | 436 | 2,538 | 3,643 |

Over 300 releases, the first and the last version wrote the same rows, at the same revisions, and
returned the same sealed bytes. That matters: replicas of two versions exchange rows by revision.

- **Validation by parts.** A definition is split into a template and the terms of its filter, and each
  distinct part is validated once. Alone in a loop, a release takes 60 µs whole, 35 by parts, and 64 if
  no part ever repeats between releases. So traffic without repetition loses almost nothing. The same
  commit also stops walking each statistic twice, and parses integer edges in one pass.
- **Checks per batch.** Up to 16 light jobs share the drift check and the store's `stat`. Each of those
  releases the GIL, so the gain is mostly thread switches. The store's own schema check now runs only if
  its schema differs from the one that the statistics were validated against.
- **One read per draw** gained nothing measurable. The second read was a dictionary lookup.
- **Signing while waiting** moves 0.3 ms out of the commit round, and adds about 0.1 ms of CPU. So it
  runs only while the coordinator does not batch. Encryption stays after the charge: the width of the
  reply is known only then, and so no reply exists before it.
- **The leader applies its latest prepare without decoding it** (`7c6e4c9`). That is one decompression,
  0.2 ms, on a 20,000-cell release. It was not timed in the benchmark.

## Small counts beside heavy releases

The coordinator and the sites had different rules for "heavy". An attrition table was light at the
coordinator, so an analyst could have 256 active. `query/weight.py` is now the only rule.

The other cause is the kernel's scheduler. A release wakes a thread at every site about ten times, and
waits for the slowest. Delay of a thread that wakes for 0.5 ms of work, on a core that a thread of
another session keeps busy (Linux 7.3 with autogroups, 400 wake-ups per run):

| The busy thread has | p90, ms | p99, ms |
|---|---|---|
| Defaults | 0.2, 2.1 | 3.6, 4.0 |
| Nice value 19 | 1.5 | 3.8 |
| `SCHED_IDLE` | 1.4 | 3.8 |
| **A timeslice of 20 ms** | 0.1, 0.1 | 1.7, 0.2 |

Priorities rank threads within one session only, and each replica is its own session. The timeslice is
compared across sessions. Heavy scans now ask for the long one (`0a66af1`).

Alternating runs on a quiet 32-core machine, on 40 sites of 2 to 7 million rows, with a fault rate of
0.005 and without the answer checks. One analyst sends 20 counts a second: 100 alone, then 180 beside
20 heavy releases a second. Both versions have the single rule, which was not timed by itself.

| ms | Default timeslice (`53266e7`) | Long timeslice |
|---|---|---|
| Counts alone, p99 | 43, 64, 53 | 48, 54, 54 |
| Counts in the flood, p50 | 52, 64, 55 | 57, 51, 57 |
| Counts in the flood, p99 | 120, 116, 134 | 100, 100, 104 |
| Ratio of the p99s | 2.8, 1.8, 2.5 | 2.1, 1.9, 1.9 |
| Heavy releases, p99, which is mostly their queue | 608, 1,067, 915 | 996, 885, 1,259 |

So the tail is 17% shorter and sits at the target of 2, the median is unchanged, and a backlog of heavy
releases may drain more slowly. Preemption does not help with the cores and the memory bandwidth that
the scans use. Three earlier comparisons on a busy machine contradicted each other.

## What failed

| Option | Result |
|---|---|
| Light scans on the event loop, against the thread, for alternate releases of one run on 40 sites (busy) | p50 of both rounds 19.5 against 20.3 ms, and 23.0 against 23.3. Too little for a loop that could block on a source file or a page fault. |
| Sampler: 8 trials decided by one vector comparison with a table | 8 to 20% **slower**. A division and a table lookup precede each unpredictable branch, so a misprediction is found later. |
| Sampler: 4 trials decided without a branch, in scalar code | 5 to 20% faster, or 0.2 ms on 20,000 cells. Not worth a second path through a frozen privacy mechanism. |
| Other Zstandard levels, hash sizes and match lengths for 20,000 values | 360 to 490 µs against 420 to 450, and the fastest is 60% larger. |
| libsodium for signing | 25 against 38 µs warm, 77 against 85 cold. It also releases the GIL. |
| Copying a keyed BLAKE2s state per pair | 18 against 24 µs. Not adopted. |
| Asking glibc for huge pages, with `PYTHONMALLOC=malloc` | No change with cold caches: 3,543 and 3,636 against 3,550 and 3,638. Whether the heap got huge pages was not checked. |

Not built:

- **Small values inside the draw's record** would save a third of the rows. But a replica of the older
  version would write other rows for the same entry, and an incremental transfer between the two would
  leave a draw that refers to values which were never written.
- **Followers that trust the leader's "this draw is new"** would save about 45 µs, and lose an
  independent check against a second charge.
- **A heap for `_raise_floor`.** The scan of open attempts is under 1% of the profile.

**Wrong guess:** that checks which run twice were the cost. The second budget and policy check is about
1% of the profile. Thread switches and library set-up were larger.

## What remains

The aim was missed. With batches, a site's work fell by 24% and the leader's, with the scan's Python, by
36%. With cold caches the leader's path fell by 23%. Of the 950 µs that remained, 270 were checkpoints;
[record-storage.md](record-storage.md) continues from there. Of the rest, about 35% is in noise, signing and sealing, and no other function has more than 3%.
Cold, the same instructions take three times as long as warm, evenly over all functions.
