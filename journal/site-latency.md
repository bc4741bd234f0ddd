# A site's cost per release

## Problem

A release waits twice for the slowest of 40 sites. With 120 replicas on 32 cores and one disk, the
two rounds alone took 27 ms with no scan, against a target of 28 ms for the whole release. Under load
a site used 3.4 ms of CPU per release, of the 3.7 ms that 215 releases a second leave for everything.

`python -m benchmarks.site_rounds --sites 40 --rows 1000:2000` replaces the coordinator with a driver
that sends each call alone, without batching. Unless marked "busy", figures are three alternating runs
on a quiet 32-core AMD EPYC virtual machine. CPU time is per site and release, over all 3 replicas,
and includes idle work. A run at a low rate has 40 to 80 releases, so its p99 is its maximum.

## Roofline

| Per site and release | Before | Least possible | Now |
|---|---|---|---|
| Syncs before the reply | 6 | 4 | 4, and at most 1 per heartbeat on the third replica |
| Messages inside the group | 8 | 4 | 4 |
| Wake-ups at 10 a second, measured | 61 | 14, and idle timers | 32 |
| SQLite reads per new draw | 5 | 3 | 3 |

The 14 are two per sync (the write, then the flush) and one per received message.

- **Disk.** One 600-byte write and sync takes 0.33 ms. A burst of 80 takes 2.7 ms and one of 120
  takes 3.6 ms (busy), so the two rounds need 5.4 ms.
- **Python, in a hot loop** (busy): validation 112 µs, noise 56 µs, seal 57 µs, of which Ed25519 is 43.
- **Python, in place.** A whole release costs 2.8 ms when saturated and 7.5 ms at 10 a second. The
  profile is flat: 53% interpreter, 21% kernel, and no Python function stands out. One wake-up of an
  idle replica costs about 0.3 ms (busy). The likely cause is cold caches; no cache-miss counter was
  read. A burst of 40 sites at 7 ms each is 9 ms on 32 cores, so CPU bounds the latency before the disk.

## Changes, each on top of the one before

Scan replaced by zeros:

| | p50 at 10/s, ms | CPU at 10/s, ms | p50 at 215/s, ms | CPU at 215/s, ms |
|---|---|---|---|---|
| Start (`7520a89`) | 27.2, 26.8, 26.4 | 11.5, 11.4, 11.3 | 560, 433, 411 | 3.50, 3.40, 3.41 |
| Third replica deferred (`30b6b7a`) | 22.7, 21.6, 23.0 | 9.4, 9.1, 9.3 | 428, 314, 272 | 3.33, 3.31, 3.28 |
| Log synced on the loop (`606acb7`) | 20.3, 21.4, 20.5 | 8.2, 8.8, 8.5 | 286, 395, 252 | 3.18, 3.11, 3.16 |
| Scheduler, absent keys, small caches | 19.1, 17.9, 18.7 | 7.8, 7.2, 7.5 | 127, 129, 127 | 2.79, 2.80, 2.82 |

The last row is four commits, which were not timed apart on the network. In a hot loop, reusing the
HMAC state took noise from 56 to 43 µs, and decoding a shared filter once took a breakdown's
validation from 146 to 102 µs; the mean over all shapes moved within the noise.

Real scan of tiny stores. The host was contended during the first of these runs:

| | p50 at 20/s, ms | p99 at 20/s, ms | p50 at 215/s, ms | Wake-ups at 215/s |
|---|---|---|---|---|
| Before | 37.7, 25.5, 22.6 | 100, 84, 71 | 797, 320, 247 | 9.5, 10.8, 11.5 |
| Random padding, compressed entries (`682e457`) | 38.2, 26.9, 22.9 | 90, 65, 53 | 1166, 405, 261 | 9.8, 10.0, 11.9 |
| Light scans in batches (`5898c07`) | 31.3, 24.7, 22.4 | 74, 68, 56 | 319, 221, 170 | 6.1, 8.1, 8.9 |
| Light scans on the loop (`d00e370`, removed) | 24.0, 20.2, 22.4 | 61, 50, 54 | 200, 147, 131 | 5.2, 6.7, 6.7 |

CPU time at 215 a second was 2.7 to 3.0 ms in all four. Padding and compression, timed together,
shorten the slowest release and cost some latency at saturation.

## Trade-offs

- **Deferred follower.** The leader used to wait for the faster of two followers. Now a stalled
  follower delays one commit by 10 ms, after which the other takes its place. A committed entry is on
  two of three disks for up to 200 ms, which is what a commit promised all along.
- **Sync on the loop.** [replication.md](replication.md) found this inconclusive on one group; with
  40 it saves a quarter of the wake-ups. A sync over 50 ms moves the log to its thread for 5 s. The
  first stall still blocks the loop, so one of over 850 ms on a leader causes an election.
- **Scans on the loop** were the fastest, by 0.5 ms of CPU at low load. They were removed because the
  drift check before a scan can hash a large file or hang on a network file system, and every new
  leader would hang in turn. They would also limit a site on its own machine to one core.

## Not adopted

- **`O_DIRECT | O_DSYNC`.** 2.4 ms for the burst of 80 against 2.7 (busy), with the same number of
  context switches, since the device needs a flush either way. It needs alignment and a fallback.
- **libsodium for signing.** It saves 19 µs of 2,800. Not built.
- **A lower priority for heavy scans.** Not built. Each replica is its own session, so under Linux's
  autogroups a nice value ranks only its own threads, and a starved thread may hold the GIL. A long
  timeslice has neither problem: see [site-cpu.md](site-cpu.md).
- **A batching delay at the site.** Not built. The blocking sync already batches what arrives
  meanwhile, and the coordinator paces its calls.
- **Garbage collector thresholds.** The collector is not among the profile's top 30 symbols.

**Wrong guesses.** That the disk was the limit at low load: it explains 5 of 19 ms. That idle CPU had
risen to 2%: the first driver left two coordinator addresses closed, and the replicas kept dialing.

## Footprint

On a busy machine an idle follower used 0.5 to 0.6% of a core and an idle leader 0.75%, with 30 MB
each. After a backlog of 600 heavy releases a leader had 81 MB and a follower 45 MB. With the
coordinator's window bypassed (1,800 heavy releases, seconds of backlog) a leader kept 141 MB; periodic
`malloc_trim` brought that to 123 MB only. The rest was [unused capacity of compressed entries](memory.md). The record scrubber adds up to 2%
of a core while a pass runs.

## Publishing under load

A log sync waits for every write queued before it. With three copies of 500 MiB on one disk, the
longest log sync took 379, 174 and 128 ms when each copy was synced at its end, and 41, 79 and 28 ms
when each 2 MiB chunk was synced and followed by a pause of twice its duration (busy; 11 to 52 ms with
no copy). The copies take 4 to 7 s instead of 1 to 3. The publisher's own store is no longer synced.

## Whole releases

With the real coordinator, 40 sites of tiny stores and a fault rate of 0.005, at `217d7da`. The
benchmark was modified to rotate one site to 20 million rows and to skip its answer checks. No request
failed and no election took place.

| | Three runs |
|---|---|
| p50; p99 at 10 a second, ms | 40.6, 37.4, 38.8; 98, 132, 105 |
| p99 during the rotation, ms | 136, 97, 102 |
| `site publish` of 20 million rows, s | 40, 32, 33 |
| p99 of small counts alone; beside a flood, ms | 72, 71, 69; 138, 144, 106 |

Failover, one checked run on 4 sites at 20 a second (busy), slowest request: 155 ms when a site's
leader is killed and 949 ms when it is paused; 127 and 1,057 ms for the coordinator's leader. A request
sent to the paused coordinator itself waits until that resumes.

## What remains

The aims of a whole release under 20 ms and of 1 ms of CPU per site were missed. A saturated site
uses 2.8 ms when calls arrive one by one, and about 2 ms behind the batching coordinator (busy). The
guess that no step was left to remove was wrong: [site-cpu.md](site-cpu.md) took a quarter off the
application's part.

## At full size

With 440 million rows and saturated, all 32 cores spent 33% of their time in the interpreter, 22% in
the scan kernel, 10% in the operating system and 15% idle (`perf`, 4 s). A site's leader used 8 times
the CPU of a follower, and its Python profile was flat: the largest items were socket writes (14% of the
time under the GIL), applying entries (11%), noise (8%), validation (7%) and planning (5%).

Wrong guess: that smaller batches and competing threads were the cost. Two runs each at 160 releases a
second, busy, in ms of site CPU per release:

| Variant | Site CPU |
|---|---|
| Unchanged | 157, 158 |
| Batch interval of up to 120 ms, in place of 60 | 155, 177 |
| One light and one heavy thread, with batches of 16 | 200, 174 |

Neither was kept. What is left is per-site Python work that every one of 40 sites repeats.

## The interpreter

Wrong guess: that the interpreter's build was a large part of the cost. The first figures used a CPython
3.11 built without profile-guided optimisation, which takes 347 µs for a loop of small objects and calls
where Debian's 3.11 takes 243, conda-forge's 3.13 takes 223 and its 3.14 takes 233. Whole releases gain
far less. Version 0.1.0, 40 sites of tiny stores, three alternating runs (the 3.14 runs had three later
fixes, none on this path):

| Interpreter | p50, ms | Drain, a second | Site CPU per release, ms |
|---|---|---|---|
| Debian 3.11 | 36, 33, 36 | 192, 202, 231 | 87, 83, 77 |
| conda-forge 3.14 | 33, 35, 38 | 203, 238, 229 | 93, 76, 89 |

The unoptimised build gave 38 ms, 200 and 95 ms in earlier runs. Later figures use Debian's 3.11.
