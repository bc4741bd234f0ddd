# Review of the timing protection for events (P9)

A model that wrote none of the code reviewed the delay, the kernels and the scheduling, from `84da2613` to `341cd22d`.
No person has reviewed them. The requirement is that detecting one patient takes 100,000 pairs of requests.

**The first version missed that in seven ways, which are fixed. Two more remained:** a concurrent scan on another core
needed about 1,100 pairs, and data that is built for it 1,800. [event-padding.md](event-padding.md) has their fixes.

## Method

Each experiment built neighbouring stores, or sent two requests that differ in whether they select the patient's code.
Unless it says otherwise, x is the median difference of CPU time in 7 to 200 alternating pairs, in one process and without
the delay. With the request's bound d, detection takes 0.77 (362 d / x)² pairs, as in [privacy.md](../docs/privacy.md#the-delay).
The patient has 65,535 events. The host was a shared 32-core AMD EPYC, at a load of 30 to 140. Nothing was measured
through a network.

## Findings

| | Cause | Request and data | Before | After |
|---|---|---|---|---|
| 1 | The arena's size omitted the segments. One patient caused 12 levels of splits, and a new arena. | 30 sets with one common prefix, and a patient of distinct codes | 725 ms for d = 73 ms: 1,030 pairs | 0.21 d; 0.42 d with 400 sets |
| | The grown arena was freed, so the next request allocated one. | 400 sets with one common code, and then a rare set | 2.1 ms for d = 0.08 ms: 146 pairs | 0.03 ms |
| 2 | No delay covered the reload of an evicted table. | Two tables in turn, under a low memory limit | 2.1 ms for d = 0.08 ms: 151 pairs | Its own delay. 3.3 ms exceeded that delay's first d of 2.9 ms, which is now 4.4. |
| 3 | The bound counted half of one more batch, and too little work per patient. | 900 counts, and 4,096 against 4,097 patients | 3.2 ms for d = 1.0 ms: 10,600 pairs | 0.21 d |
| | A large patient caused several batches. | Eras of a union of 8, and 900 divisions per patient | 112 ms for d = 63 ms: 32,000 pairs | 0.07 d |
| 4 | An arena returned to the pool before the delay. Another request saw in its own page faults whether the kernels had ended. | A small request during the delay, after large ones had emptied the pool | 3.9 against 1.7 ms with its delay, **slower in 40 of 40 pairs** | 20 of 40 |
| 5 | The workers that check requests did not count as threads, so a delay slept where a scan would compete. | Two checks on two cores | Slower in 27 of 40 pairs, which is not significant | 17 of 40 |
| 6 | The patient's own codes add cache misses to each search of the dictionary. | 380 sets of 500 codes that no event has | 19.6 ms for d = 2.8 ms: 2,100 pairs | d is 75 ms |
| 7 | The weights were for AVX2. | Bounds on both dates, with the portable kernels | 2.4 d: 18,000 pairs | d is 2.5 times as large without AVX2. No ARM CPU was measured. |
| 8 | A row moves each later block's last patient to the next block, where their codes can need new runs. | Two patients with the same 65,535 codes at the end of each of 32 blocks. The added patient has no event. | 25.5 ms for d = 3.4 ms: 1,800 pairs | **Remains.** It is 0.8 ms per block. |
| 9 | A scan slows work on other cores, and a sleeping delay does not. | 42 ms of small event scans, beside a union of 50 or its delay | 0.37 ms, slower in 900 of 1,608 pairs: about 1,100 pairs | **Remains** |

No request can arrange the data of finding 8, and rows with equal sort keys are shuffled. Its size on ordinary data was not
measured. A secret random offset of the blocks in each build would remove it, and would change the store's format.

Finding 9 needs only ordinary requests. Its probe had no delay or network jitter, and scans without events have no delay
either. Shared caches, memory bandwidth or sibling threads could each be the cause. A delay that always runs the kernels on
dummy data would reduce it, at the cost of a busy core per delay.

## What held

- **The argument.** The sin² density has the Fisher information (2π / T)², by numerical integration too. The maximum of 4 such
  delays has 2.14 times that, so work that precedes a scan's threads must count 1.5 times. The dictionary's search now does.
- **The kernels' weights.** 34 requests ran with 32-bit and with 64-bit vectors, on four patients: one code, one day, strided
  values and distinct codes. After the fixes, 67 of the 68 were at most 0.80 d, which is 156,000 pairs. One window was at
  1.09 d in 15 pairs, on a busier machine, and at 0.47 to 0.50 d in three runs of 301 pairs, at a load of 32. So a busy
  machine can use up the whole margin.
- **Errors.** 714 requests ran without an error on 8 schemas, whose ranges of dates mostly lie at the limits of the packed
  keys. Every patient of a block had the extreme dates and values.
- **Caches after a scan.** A count 50 ms after a scan differed by 0.8 µs, and was slower in 515 of 1,000 pairs. Directly
  after a scan, with no delay between, a request was up to 0.2 ms slower.
- **Messages,** by reading only. A site's status, votes and snapshot views hold no count of events or size of a store. An
  abort does not end a running delay, and no deadline depends on the data.

## Not measured

- If the largest patient's vectors exceed 85 to 250 MB, the limit on a batch reaches its cap, and is no longer random.
- A busy delay takes the GIL every 50 ms, and a scan does not. So it competes a little less while the event loop is busy.
- Stores of more than 131,000 patients, and the waits of a running network, which `benchmarks/timing` probes.

## Wrong guesses

- That the dictionary's search needs a large set. Many sets of 500 codes add far more than one of 190,000, because each
  search misses the caches again.
- That a concurrent scan was 0.7 ms *faster* beside the patient, as 2,000 pairs first showed. That run had no delay and
  preceded the fix of finding 4, which is the likely cause.
- That the first sweep covered 64-bit vectors. The compiler had removed the comparison that should have forced them.

## A second review, of the padding

Another model that wrote none of the code reviewed [the padding](event-padding.md) at `eb111947`. The host was a shared
32-core Xeon at a load of 45 to 270, so every figure is from a busy machine. **It found no wrong result, and no own wait
that needs fewer than 100,000 pairs. It fixed one defect. Two limits on availability remain, and one channel is unmeasured.**

### Findings

| | Finding | Evidence | Outcome |
|---|---|---|---|
| 10 | An abort left its job in the site's queue, where it ran its whole delay. So cancelled requests, which cost nothing, escaped the limit of 8 per analyst. By reading, 4,096 of them would make the site drop every call of the dataset. | 40 cancelled requests with d = 15 ms, and one other, used 101 s of the site's CPU time. | **Fixed:** 16 s. One run each. |
| 11 | A cancellation, a rotation or a step-down does not end a running delay. The replica's exit does, in 0.2 s. | Four cancelled requests with d = 3.6 s kept 1.9 of 2 cores busy after each of the three. They held every thread of their lane, where another analyst's release had not finished after 45 s. Each has a mean delay of 11 minutes of CPU time. | **Remains** |
| 12 | A delay keeps its tables in memory. A request that must evict one waits for the delay's end, and holds the lock on loads. This can follow a rotation of a store that does not fit twice. | With room for one table, a scan of 3 ms took 13 s beside a delay of 10 s. | **Remains.** The earlier delay also kept them. |
| 13 | The observer's benchmark has 501 patients and one probe per delay. On a large store, the real scan is a long interval, whose ends consecutive probes could find. That would undo the random start. So "no fewer requests in all" did not follow. | A model, below. Beside a scan of 65,536 patients, two observers were 3.3% ± 6.6 and 1.1% ± 4.4 slower than beside its padding, which resolves nothing. | **Not measured** on a quiet machine |
| 14 | The padding is not wholly synthetic. It reads the patient columns of the first block, and after the scan the dictionary's ids. | By reading. Those values can change a batch's use of the caches and its divisions, but not the CPU time that the padding aims for. | Its effect was not measured. |

A flag that stops the padding would not fix finding 11 safely. The stop would be late only during the real scan, which for
one patient's code has a probability of about x / 181 d with the patient, and almost none without. A safe stop needs the
same latency in real and synthetic batches, and one kernel call can take 0.3 s.

The model of finding 13 has 600 consecutive probes, each as long as the patient's time, and a scan of 150. Its noise is
independent, at the 2.2% that the benchmark measured. The test estimates the scan's length by maximum likelihood, in
4,000 trials. It ignores the network, the gaps between probes, and changes between synthetic patients, which all help the site.

| The scan's slowdown minus the padding's | Pairs of event requests | Pairs of probes |
|---|---|---|
| 4.7%, about the most that the benchmark measured for a patient | 84 | **51,000** |
| 2.2% | 1,500 | 910,000 |
| 1% | 34,000 | 20,000,000 |

### What held

- **Results.** The 68 tests of the kernels against the reference evaluator passed with 30 random schemas, a padding of 1 µs
  to 10 ms in every scan, and both sanitizers. A synthetic batch changes only the call's own arena, since it masks its output.
- **The own wait.** `timing.event_pairs` needed at least 380,945 pairs at the limits, where a patient added up to 0.51 d.
  With `--library` it needed at least 184,632, and a median of 1.3 million, in 549 definitions. A tenth of those needed over
  2 billion, so that benchmark's patient probably misses their costly criteria.
- **The delay's length** follows from the request and the schema alone. The first synthetic batch always runs. It took up
  to 6.1 d in requests with many disjoint sets, since it can have events in several. Only 3 delays in 100,000 are shorter.
  In 8 requests, delays of 30 d were exceeded by a median of at most 0.4 d. With the smallest d, 0.2 ms, single runs were
  up to 50 ms late, probably from the machine's load.
- **Block boundaries.** Finding 8's 64 patients, in 8 builds with and 8 without the added row, differed by 1.1 ms ± 3.2 for
  d = 5.2 ms, where they had by 25.5. The two blocks that change do add up. With forced positions, a new patient of
  65,534 codes added 0.24 to 0.42 d in four requests, and 0.38 to 0.75 d if it also displaced such a patient to a new block.
- **Other releases.** Three replicas, a coordinator and the client shared 2 cores. No replica logged a warning, the load
  caused no election, and a rotation took 1.6 s.

| Running delays | A count: p50; p99 of 100, ms | A cheap event release: p50; slowest of 25, ms |
|---|---|---|
| 0 | 12; 16 | 61; 90 |
| 4 | 44; 60 | 184; 328 |
| About 12, in all three lanes | 62; 90 | 259; 2,046 |

**Wrong guess:** that cancelled requests in the queue would hold up another analyst. Analysts take turns, so that wait
was 5 to 14 s with the fix and without. Only the site's CPU time showed the defect.

### The grid for codes

The same review covered [the grid of end times](code-delay-grid.md). Its bound on the choice of a grid point holds. **But it
was weaker than the added delay, and has been removed.** A response at a grid point has almost no jitter, so nothing hid the
time at which the thread woke. That time depends on the scan's CPU time, probably because Linux's scheduler keeps a thread's
lag across a sleep.

Each pair had one request that matches a patient's 100,000 codes, which added 0.31 ms for d = 0.73 ms, and one that matches
nothing. The time is from the chosen grid point to the end of the noise, in one process, on Linux 6.18 at a load of 50 to 120.
Five such processes shared each core. The busy process stands for an event scan's padding.

| The scan's thread | Its core | Pairs | Over 1 ms late: with the patient; without | Mean difference, µs |
|---|---|---|---|---|
| Light lane | No busy process | 2,043 | 1.3%; 1.2% | −3 ± 16 |
| Light lane | One busy process | 2,041 | 3.4%; 3.6% | −8 ± 40 |
| Heavy lane, with its long timeslice | One busy process | 4,071 | **9.7%; 5.9%** | **170 ± 85** |

The last row is 6.4 standard errors, so about 1,500 pairs detect the patient, where the formula gives 570,000. An earlier run
with a grid of 12.8 ms and one process per core showed 272 µs ± 117 in the heavy lane. It also showed 109 µs ± 49 in one of
three settings of the light lane, so a normal timeslice is no fix. The default limit on codes was not measured.

The grid's own probes compared medians, and the median here differed by only 1.9 µs. The added delay covers the wake-up too:
0.31 and 0.17 ms together are below d. That is computed, and was not measured again. By the grid's own figures, the added
delay costs about 3 ms of the p50 at 40 sites.
