# 200 sites, and a WAN

## Problem

The target is 100 first-time releases a second with p99 under 1 s, at 200 sites of 3 replicas and
2 billion rows. On a WAN, p50 must stay within 1.25 times two round trips plus the local time.

**Both targets are met. Three 60-second runs at 100 a second had a p99 of 829, 636 and 628 ms, with
every value and ledger checked.** At 0.1.0 the best run had 1.04 s, and runs varied by a factor of 2.

## Method

Virtual machines with 8 AMD EPYC cores and 32 GB: one per coordinator, one for the load, and 18 to
72 for the sites, with each site's replicas on different ones. Their speed differs by a factor
of 2, some lose 20 to 50% of their time to other tenants, and their network is a tunnel that uses
their cores. The traffic is `benchmarks.network --phases steady`, with a fault rate of 0.005, and
3,000 analysts (300 at 40 sites). Each figure is one run. Versions were not alternated.

One machine (32 cores, busy) also runs 200 sites of 2,000 rows: `cluster init` takes 7 s,
`cluster up` 16 s and publishing 14 s. The 603 replicas take 19 GB, and the coordinator's leader 632
file descriptors. At 5 a second, p50 was 423 ms and every check passed. While it ran, that machine
refused new threads to other programs, at about 8,500 in all.

## Roofline

A release at 200 sites is 400 calls, 600 replies, 200 signature checks (about 11 ms) and 1 MB of
sealed replies: 640 KB of shares, and 320 KB as the average of the 20,000-cell histogram's 32 MB. At
100 a second one event loop has 10 ms for it, and about 6 ms if queues are to stay short.

The large histogram is exactly 1% of the traffic. While it takes over 1 s, p99 is close to the
maximum of all other requests.

## First runs at 200 sites

Times are in ms. "Loop" is the CPU time of the leader's event loop per release.

| Change | Site machines | Offered; seconds | p50 | p99 | Large p50 | Loop | Notes |
|---|---|---|---|---|---|---|---|
| Start, `279390d` | 30 | 5; 15 | 186 | 2,196 | 2,196 | 54 | All checks pass |
| | | 50; 15 | 1,021 | 2,400 | 2,192 | 16.9 | Leader sends 1.45 MB a release |
| | | 100; 15 | 5,044 | errors | 6,001 | | About 60 a second complete |
| Relays, `16827ad`, and the snapshot list once per batch | 30 | 5; 10 | 123 | 203 | none | | A slow machine was also replaced |
| | | 70; 10 | 460 | 1,293 | 1,531 | 9.4 | |
| | | 100; 10 | 958 | 1,748 | 1,892 | 8.2 | |
| `mallopt`, `815221e`, and a 60 ms batch interval | 30 | 100; 15 | 1,433 | 2,968 | 1,953 | 7.1 | Assembly queues for 333 ms |
| Assembly on followers, `44646a0` | 30 | 100; 15 | 673 | 1,462 | 1,464 | 6.9 | Assembly 79 ms, prepare 256 ms |
| More machines | 72 | 100; 20 | 393 | 953 | 1,060 | 7.3 | Prepare 109, commit 119, assembly 48 |
| `61f5ebf`, with a monitor on every machine | 72 | 100; 60 | 505 | 1,269 | 1,286 | 7.4 | See below |
| `61f5ebf`, with checkers running on two site machines | 72 | 100; 20 | 543 | 1,682 | 1,236 | | |
| **`61f5ebf`** | 72 | **100; 60** | **420** | **1,043** | 1,220 | | |
| `61f5ebf` | 72 | 75; 60 | 336 | 917 | 1,109 | | |
| `61f5ebf`, four minutes later | 72 | 90; 60 | 839 | 2,317 | 1,508 | | See below |

With 72 machines, leadership was first moved off most of those with the most stolen time. Answers
were checked in the first run and in the 60-second runs at 100 and 75 a second. The other runs
checked no answers.

- **Relays.** TLS and socket calls were 47% of the loop. Child processes now terminate TLS and
  multiplex the plaintext; authorisation stays in the parent. Threads were not tried, because each
  hand-over of the GIL can wait 5 ms. The snapshot list (1.08 MB of the 1.45) changed in the same
  step, so the two gains are not separated.
- **Assembly on followers.** Passing replies through the leader to a follower would have cost the
  loop more than it saved, so sites send them there directly. The leader receives 80 KB a release
  in place of 1 MB, and its machine uses 14 ms of CPU in place of 40.
- **Wrong guess: that would also shorten the loop.** It did not. What remains is per message, in
  many small parts, and a loop with spare time wakes more often.
- **Wrong guess: page faults.** After `mallopt` the loop took 11 faults in 3 s, but its time fell
  only about as much as the longer interval explains. No gain of its own was shown.
- **Followers were first selected by attempt number.** Those follow the clock and are nearly all
  even, so one follower got every document. The 64-site integration test found it.
- **The monitor disturbed the run.** 75 monitors read the leader's metrics at once, every 15 s. Most
  requests over 1 s came in bursts at those times.
- **Three ledger mismatches in that run were a mistake of method.** The next load started while its
  last two sites' ledgers were being read. All 200 ledgers matched after the last run.
- **The run at 90 a second was twice as slow as the one at 100.** Its four slowest sites (commit
  round trips of 71 to 118 ms, against a median of 28) had their replicas on the same three machines,
  and the coordinators logged no warning. A slow machine is the likely cause; it was not confirmed.
  Every release waits for the slowest of 200 sites, and a slow leader does not hand over.
- **Smaller shares were rejected on paper.** One key for all sites would be linear, but one site
  could then open every reply for the coordinator.

32-bit counts in a sealed reply and `Content-Encoding: zstd` came later: see [assembly.md](assembly.md).

## Later runs at 200 sites

These used 32 site machines, with about 19 replicas each, and a new set of machines for each commit.
A probe in every replica logged each attempt's stages, and slow syncs, checkpoints and loop stalls.
They checked no answers. "Warm-up" is the first load after a start. No request failed.

| Commit | Setting | Offered; seconds | p50 | p99 | Large p50 |
|---|---|---|---|---|---|
| `34b66d0` | Warm-up | 20; 5 | 183 | 412 | 1,825 |
| | Large histograms alone | 0.7; 7 | | | 790 |
| | | 100; 30 | 471 | 1,255 | 1,182 |
| | No large histograms | 100; 15 | 416 | 904 | |
| | With a profiler | 100; 16 | 446 | 944 | 1,275 |
| `c319acc` | No hand-over; warm-up | 100; 6 | 446 | 1,275 | 1,114 |
| | No hand-over | 100; 25 | 347 | 839 | 834 |
| | All restarted; warm-up | 50; 5 | 210 | 769 | 773 |
| | Two runs | 100; 17 and 25 | 323; 364 | 765; 998 | 809; 857 |
| | Batch interval 30 ms; warm-up | 100; 7 | 357 | 663 | 871 |
| | Batch interval 30 ms | 100; 25 | 377 | 782 | 730 |
| | Batch interval 30 ms | 150; 12 | 1,467 | 3,627 | 1,832 |
| `54069fb` | No hand-over; warm-up | 100; 6 | 532 | 1,654 | |
| | No hand-over, two runs | 100; 20 | 329; 338 | 674; 713 | |
| | Two runs | 100; 20 | 355; 321 | 684; 780 | |
| | | 130; 15 | 423 | 852 | |

One more load at `c319acc`, of 12 s, served only for a profile. These are the medians of the stages
at 100 a second, in ms, for the other requests and for the large histogram:

| Commit | Wait for a batch | Prepare | Commit | Assembly | Publish | Leader sends, MB/s |
|---|---|---|---|---|---|---|
| `34b66d0` | 28; 24 | 169; 198 | 153; 156 | 45; 502 | 10; 116 | 73 |
| `c319acc` | 28; 18 | 91; 107 | 82; 93 | 53; 238 | 24; 119 | 35 |
| `54069fb` | 26; 28 | 72; 104 | 77; 72 | 39; 270 | 25; 167 | 36 |

On these machines one TCP stream moves 66 to 175 MB/s, and 32 streams into one machine 350 MB/s. The
first use of memory costs 3 to 6 ms per MB, at times also after it was free for some seconds. So bytes
and new buffers cost far more than on one machine, and a worker's first large job took 950 ms.

Several changes separate the first two commits, and their gains in latency at this size were not
separated: those to the large histogram, resends that do not wait for a batch, and compressed calls.

- **Compressed calls.** A batch is compressed once for all sites, in 47 µs, and each site expands it
  in 26 µs. At 6 prepares a batch, a release takes 548 bytes per site in place of 2,328. That is 36
  of the 38 MB/s by which the leader's traffic fell.
- **Wrong guess: the leader's messages to its followers waited 25 ms behind each batch.** The delay
  changed sign when another replica led. It was the offset between the machines' clocks.
- **A shorter batch interval** saved 16 ms of waiting, but the rounds took 25 ms longer, and the
  leader's loop was 84% busy in place of 71 to 80%. It stays at 60 ms.
- **Wrong guess: all sites checkpoint at once.** The starts were even, at about 60 a second. But a
  checkpoint takes 100 ms of CPU time, and some of the slowest rounds waited for a leader that was
  writing one on a busy machine.

### Hand-over from a machine with steal time

In the first set of machines, two lost a third of their CPU time to the hypervisor. They had 13 of
the 200 leaders, but answered last in 74% of the prepares and 55% of the commits, and caused nearly
all rounds over 350 ms. So a leader of version 0.2.0 hands over when its machine's steal time is high.

**No gain in p50 or p99 has been isolated**, because the two later sets had no such machine while the
hand-over was off. It does empty one, and the final runs passed on a set that had two or three. It
prevented no failure either, and each hand-over is an election, so it was removed (`903c337` has
`runtime/steal.py`). It had needed two corrections:

- Selecting the peer by steal time alone left 15 leaders on one machine, against a mean of 6. That
  machine then answered last, and saturated at 150 a second. The peer then had to be 40% idle.
- A threshold of 12% moved 22 leaders, with no gain. It was raised to 25%.

It did not cover a machine that is slow without steal time. In the third set, one used twice the
median CPU time for the mean number of rows, and held a replica of the last site in over 80% of the
prepares. Round trips would show that, but they also rise on whichever machine receives the leaders.

## Final runs at 200 sites

`8e30390`, on a fourth set of 32 site machines, without the probe, and in this order after 300
untimed requests. There was no other load on this set.

```sh
python -m benchmarks.network --client-config CLUSTER/client.toml --directory DIR --analysts 3000 \
    --phases steady --steady-rates 100 100 100 130 --steady-seconds 60 --warmup-requests 300 \
    --timeout-seconds 20 --sample-releases 0 --check-sites 200 --export-values VALUES
```

| Offered | p50 | p99 | Maximum | Large p50 | Leader's loop, ms per release |
|---|---|---|---|---|---|
| 100 | 335 | **829** | 1,220 | 771 | 7.4 |
| 100 | 321 | **636** | 1,104 | 681 | 7.7 |
| 100 | 325 | **628** | 1,017 | 662 | 7.8 |
| 130 | 515 | 988 | 1,548 | 918 | 6.7 |

No request failed. All 26,100 documents passed the checks of structure and of a second read, all
1,130,617,800 values at the 200 sites were within the noise bound of the
[NumPy oracle](answer-checks.md), and all 200 ledgers matched. No sample was checked with DuckDB.
Steal time moved 29 site leaders during the three runs at 100 a second.

At 100 a second a coordinator replica peaked at 203 MB, with 89 MB in relays, and a follower had up
to 605 MB in workers (819 MB at 130). The sites used 730 to 763 ms per release, or 3.7 ms each, and
59 to 67 MB per replica. Their memory rose from run to run, so these four minutes show no plateau.

The leader's event loop bounds the rate: it is 87% busy at 130 a second. Its profile is flat, with
15% each in recording replies and in sending, and 10% in applying entries. The slowest site's machine
bounds the latency of a small request.

## CPU time by site count

`61f5ebf` at 100 a second, in ms per release. "Other" is workers, relays and threads.

| Sites | Rows | p50 | p99 | Leader: loop + other | Each follower: loop + other | All three | Per site |
|---|---|---|---|---|---|---|---|
| 10 | 100 M | 51 | 100 | 5.9 + 4.8 | 2.7 + 1.1 | 18 | 1.8 |
| 40 | 440 M | 129 | 267 | 7.1 + 10.4 | 2.7 + 1.3 | 25 | 0.63 |
| 100 | 1 B | 247 | 491 | 5.7 + 3.8 | 4.6 + 10.8 | 40 | 0.40 |
| 200 | 2 B | 420 | 1,043 | 7.4 + 6.1 | 6.2 + 18.3 | 62 | 0.31 |

Answers and ledgers were checked at every size; at 40 sites, other checks shared the load machine.
The CPU times at 200 sites are from the run with monitors. The loop is nearly constant because the
batch interval grows with the load. At 200 sites a site's follower used 0.5 to 0.7 ms, 51 MB and
1.7 KB of traffic per release. From the means per machine, a leader of 10 million rows used about
4 ms, 67 MB, and 9 KB sent. Stores took 30 bytes a row.

The same with later commits. The smaller networks ran for 25 s at `a7f23dd`, on 18 site machines.
Values were checked at all 40 sites, and at 10 of the 100 per release, in rotation. 10 sites were not
run again.

| Sites | Offered | p50 | p99 | Leader: loop + other | Each follower: loop + other | All three | Per site |
|---|---|---|---|---|---|---|---|
| 40 | 100 | 100 | 220 | 5.7 + 7.7 | 2.5 + 0.6 | 20 | 0.50 |
| 40 | 300 | 251 | 447 | 2.1 + 5.6 | 1.3 + 0.6 | 11 | 0.29 |
| 100 | 100 | 199 | 419 | 4.2 + 2.5 | 3.7 + 8.6 | 31 | 0.31 |
| 200, the final runs | 100 | 321 to 335 | 628 to 829 | 7.6 + 6.3 | 5.1 + 15.0 | 54 | 0.27 |

At 40 sites and 300 a second, the load driver used 0.3 cores in 4 processes, and the p99 of its own
delay was 1.8 ms.

## WAN

40 sites and 440 million rows, in three zones at round trips of 20, 50 and 80 ms (measured: 22, 52
and 82), with 1,448-byte segments. Each run is 300 requests at 12 a second.

| Path | TCP | p50 | p99 | Large p50 | Resends per 100 calls |
|---|---|---|---|---|---|
| No delay | CUBIC | 54 | 102 | 225 | 1.6 |
| Delay | CUBIC | 206 | 431 | 520 | 4.0 |
| Delay | BBR, `eb0102d` | 217 | 476 | 476 | 1.5 |
| Delay, 0.5% loss each way | CUBIC | 328 | 1,251 | 1,360 | 11.1 |
| The same, two runs | BBR, `eb0102d` | 337; 336 | 1,889; 763 | 647; 836 | 6.1; 5.5 |

The bound is 1.25 × (160 + 54) = 268 ms. Injected faults need 0.5 resends per 100 calls; the rest
are spurious. Every run counted exactly 2.00 rounds per release.

After idle periods (0.5 requests a second, CUBIC), 8 counts had a p50 of 204 ms, so a small release
has no third round trip. A large histogram takes 250 to 295 ms more than with no delay, and not 160:
its 160 KB reply waits for TCP's window, for 1 to 2 more round trips. Five of them alone, after idle
periods, took 481 ms and 63 probes per 100 calls.

With loss, CUBIC's window stayed small, and every request over 750 ms was a large histogram or came
within 0.6 s after one. BBR with a 50 ms minimum retransmission timeout removed that
pattern. It did not improve p50: about every second release loses a packet to or from a far site,
and waits a round trip or two. One BBR run had a stall of 1.5 s with no large reply near it, whose
cause was not found. So the gain in p99 is not established.

Those runs checked no answers. A last one did, with delay and loss but 60,000-byte segments
(`61f5ebf`, 240 requests): p50 314 ms, p99 544 ms, and every check passed.

At `a7f23dd`, with 60,000-byte segments, and every value and ledger checked:

| Path | p50 | p99 | Large p50 | Resends per 100 calls |
|---|---|---|---|---|
| No delay | 57 | 101 | 175 | 1.0 |
| Delay | 205 | 330 | 296 | 0.6 |
| Delay, 0.5% loss each way, two runs | 287; 284 | 484; 463 | 316; 303 | 3.4; 3.1 |

The bound is 1.25 × (160 + 57) = 271 ms, and every run counted 2.00 rounds per release.

## What breaks at 1,000 sites

| Part | At 200 | At 1,000 | Remedy |
|---|---|---|---|
| Availability, with each site down 0.5% of the time | All up 37% of the time | 0.7% | None in an atomic release; smaller rosters |
| Shares, 16 bytes × sites² | 640 KB | 16 MB: 13 Gbit/s at 100 a second | Shares for a random subset of pairs |
| Leader's loop, at 1.7 to 3.4 ms per 100 sites | 7.6 ms | 21 to 35 ms: under 48 a second | Relays that count the votes |
| Snapshot list, once per site and batch | 18 MB/s before compression | 450 MB/s before compression | Send its hash |
| Coordinators' CPU, at 0.22 ms per site or more | 54 ms | Over 230 ms: 23 cores | More followers |
| Large histogram | 17 MB of replies, 0.7 s | 96 MB, about 3.5 s | Assemble on more machines |
| 10 million documents, per replica | 0.7 TB | 3.4 TB | Store each on fewer replicas |
| Failed calls per release, at 0.005 | 2 | 10, and 5% of releases have one that fails twice | |
