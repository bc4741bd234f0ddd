# Sharing an event scan and its delay among threads

**Problem.** A scan and its delay had one thread. At 20 million patients, the PhenotypeLibrary's p99 took 19 s on an idle machine
of 32 cores. [Independent padding per thread](event-timing.md) shortens only the scan. A prototype with one shared budget had no
final padding, and had never been probed.

## The design

The end must depend on the rows only through the total CPU time, so no thread may idle or work alone. docs/privacy.md has the
argument. Every rejected option below was rejected on paper, and most because they multiply one patient's time.

| Question | Rejected | Chosen |
|---|---|---|
| The dictionary's search | Once per thread, as in the prototype, or once on one thread. Both show the patient at full length, against a k-th of the delay. | Tasks of 512 bounds |
| The listing of runs | Once per claim of blocks, as in the prototype. Each listing visits every selected code, so 600 claims visit a patient's own codes 600 times. Work stealing does so too, and a slow block causes more steals. | Slices of 32,768 to 65,536 runs, shared by all threads, and one group of blocks ahead |
| The final padding | A bound on any block: 4,096 d. An allowance per group of listed blocks: one patient adds a group in 5% of scans, which is 12 d on average. | 8 d and twice the mean block, which holds since the rows are in a random order |
| A thread that is preempted in the search | Its wait counts as delay. 30 threads then spend a median delay within 3 ms. | Waits before the last block have their own allowance |
| Several scans | Threads fixed at the start: a long scan that starts beside a short one keeps one thread. Threads that leave: they leave padding at once and a block late, which a second scan sees in its own speed. | Threads only join. A pool of twice the limit bounds them. |
| Outputs of over 32 to 64 MiB | A barrier per 65,536 rows: 305 final paddings. A ring buffer: it stalls on one block. | As few ranges of rows as fit, each with a final padding |
| The workers' arenas | A pool, whose state [showed another scan's progress](event-timing-review.md#findings) | A new one each, which costs 4 to 12 ms of CPU time per thread |
| The default | Every core | One less, for the event loop, so 2 cores keep one thread. At most 15, and within a cgroup's quota. |

A synthetic batch also stored `word |= 0` in the first block's output. Beside another thread, that can undo a real store.

## Measurements

The store has 262,144 synthetic OMOP patients and 135 million events, in 5.1 GB. `python -m benchmarks event_threads --copies 76`
makes the kernel scan its blocks 76 times, so **20 million patients are extrapolated.** It times only that call, without planning or
the count of the outputs. Each delay is 312 d, the median of 40 sites. The machine was an idle virtual AMD EPYC (Zen 3) of 32 cores.
All 553 definitions had the counts of 0.8.0 on 1 and on 3 threads.

Threads alone, before semi-joins and before the correction below, in seconds. The definitions are near the p99, and each cell is one run.

| Threads | 251, no delay: wall; CPU | With it | 325, no delay | With it | 1071 (d = 50 ms), with it |
|---|---|---|---|---|---|
| 0.8.0 | 16.7 and 18.1 | 19.8 and 19.4 | | | 18.6 |
| 1 | 16.6; 16.6 | 19.2; 19.2 | 16.0; 16.0 | 20.2; 20.2 | 18.2; 18.2 |
| 2 | 9.1; 18.1 | 9.8; 19.6 | 8.6; 17.2 | 10.4; 20.7 | 18.2; 18.2 |
| 4 | 4.9; 19.5 | 4.8; 19.4 | 5.6; 22.4 | 6.8; 27.1 | 9.4; 18.7 |
| 8 | 2.6; 20.8 | 3.0; 24.0 | 3.4; 26.9 | 4.5; 36.0 | 6.5; 19.4 |
| 15 | 2.2; 32.5 | 2.4; 36.2 | 2.6; 38.9 | 2.6; 38.3 | 4.1; 20.4 |
| 31 | 2.5; 76.1 | 2.6; 79.5 | 2.8; 74.5 | 3.3; 85.0 | 2.2; 23.5 |

1071 has a large batch, so it gets a third of the workers.

**Wrong guess:** that the kernels are bound by the CPU. The limit at one thread's rate is 1.1 s on 15 threads, and 0.54 s on 31.
These sorts stop at 7.6 times, probably because each thread's batch of about 37 MB exceeds the shared cache of 32 MB. On a busy
Zen 5, batches of about 11 MB cut the user time of 15 threads from 2.1 and 2.5 s to 1.9 and 1.8, against 1.1 to 1.5 on one thread.
That machine read 221 GB/s on 15 threads. The Zen 3's bandwidth was not measured.

**So the first version weakened the delay.** A patient's CPU time can grow as the scan's did, by up to 4.7 times, while the padding
counts CPU time. The delay now grows by an eighth per further thread. That factor comes from whole scans, and no single patient was
measured. It costs 2.75 times the padding on 15 threads, and leaves the delay 4 times shorter than on one, instead of 11.

With that factor and with semi-joins, in three runs. Noise selected another definition at p50 and p90 in each.

| Threads | p50: wall; CPU | p90: wall; CPU | p99: wall; CPU | p99 without the delay: wall; CPU |
|---|---|---|---|---|
| 1 | 0.19 to 0.23 | 2.0 to 2.7 | 8.3 to 8.9 | 4.4 to 5.5 |
| 3 | 0.08 to 0.10; 0.25 to 0.30 | 0.75 to 1.16; 2.3 to 3.5 | 3.3 to 3.4; 9.8 to 10.3 | 1.5 to 1.8; 4.5 to 5.5 |
| 8 | 0.06 to 0.07; 0.42 to 0.51 | 0.42 to 0.73; 3.4 to 5.8 | 1.7 to 1.8; 13.3 to 14.4 | 0.59 to 0.71; 4.7 to 5.6 |
| 15 | 0.05 to 0.06; 0.72 to 0.85 | 0.34 to 0.67; 5.1 to 9.8 | 1.3 to 1.4; 19.7 to 20.5 | 0.34 to 0.39; 5.0 to 5.8 |

That scan is within 1.3 times of one thread's rate, and the padding is 70% of the wait. The percentiles rank the definitions on one
thread and one at a time, so they omit queueing, and another definition can be the p99 on 15 threads.

On a running site with 65,536 patients and a busy machine, counts beside three cohorts had a median of 17 ms with one thread and 46 ms
with four, and at most 40 and 72. That is one run each, and the machine's load changed between them.

## What stands in the way

- **The factor for memory.** Batches that fit the cache would lower it, and speed up the sorts. But a batch holds the largest
  patient, and a smaller limit lets that patient add more batches, so d would need new weights.
- **The final padding** is 22 d of the 78 d on 15 threads. Blocks of fewer patients would not shorten it.
- **No timing probe was part of this work,** and the default on 2 cores was not compared with two threads.
