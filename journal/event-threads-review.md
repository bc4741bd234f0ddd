# Review of threaded and streamed scans (P9)

**Problem.** [Threads](event-threads.md) and [streamed tables](store-streaming.md) had no timing probe. A model that wrote neither
compared docs/privacy.md with the code, and measured. x is a patient's CPU time, d its bound, R the scan's CPU time, D the delay, and
s = 1 + (k − 1) / 8 for k threads.

## Claims that the code did not keep

All were found by reading. No attack was run from end to end.

| Claim | The code | Outcome |
|---|---|---|
| The end is a function of R + D | The budget was s D, for the current k. If workers joined at time t, the earliest end was s t − (s − 1) R: an edge of the distribution that moves with R. An analyst causes that join with two releases. Without jitter, about 2,600 requests detect x = d on 15 threads (computed). | Fixed: CPU time is divided by s as it is charged. The test's scan took 4.0 s before, and should now take 2.2. |
| Serial work keeps its delay | The sleep for bitmaps or a streamed table had the padding's random fraction. So whoever saw the sleep end knew D. | Fixed: its own draw. The sum of two independent delays needs half as many pairs at worst. |
| Thread counts change only at times that a delay covers | The grant began after that sleep, or directly after the bitmaps, and halved the next scan's threads. | Fixed: the grant encloses both. |
| A load takes 1.5 ns per byte | Each MiB takes the GIL twice. Beside a Python thread that spins, 61 MB took 0.94 to 1.01 s instead of 0.09, which is 16 ns per byte. Whole loads use the same function. | Open. One native call per part would fix it. Whether requests can keep a site's interpreter that busy is unmeasured. |
| The scan is one native call | A streamed table calls Python per block. | Documented |
| d includes the competition for memory | Only that of the scan's own threads | Documented, and unmeasured |
| The scan starts at a uniformly random point | The first padding ends 2k − 1 batches early, and a batch took up to 0.7 d. So about 4% of scans on 15 threads start after their first batches (computed). 3 to 11% of the padding was a spin. | Open. Drawing the start within the shortened interval would remove that mass. |

ThreadSanitizer reported no race in 23 cases of `test_threads.py`, with ranges, groups, late workers, stops and damage.

## Measurements

An idle virtual AMD EPYC (Zen 3) of 32 cores ran each probe six times: three before the first fix and three after it. That fix does
not change a scan with a constant k. docs/privacy.md has the request's own wait, from 84, 24 and 268 pairs. On a busy machine, the shift was
2.8 ± 2.5 ms on 3 threads and 1.4 ± 0.9 on 7, against bounds of 5.3 and 3.6. Seven pairs beside the whole test suite gave −22 ± 20.

**One patient on k threads.** A temporary build printed the tasks' CPU time, for a patient of 65,534 events while the other threads
pad. Each cell is the median of the six runs, which had only 2 to 12 pairs each.

| Request | x on 1 thread, ms | On 4, where s = 1.38 | On 15, where s = 2.75 | The worst run on 15 |
|---|---|---|---|---|
| Eras | 0.65 | 1.1 times | 1.5 times | 2.4 times |
| Eras of a union of 4 | 3.7 | 1.1 | 1.4 | 2.2 |
| A window's maximum | 3.9 | 1.1 | 1.5 | 1.8 |

x was at most 0.41 s d. So the factor holds here. Requests near the limits, whose batches are larger, were not measured.

**A concurrent request: inconclusive.** The observer takes the interval in which its own speed differs most as the scan. For a scan
of 55 to 74 ms on 15 threads, it erred by 324 to 685 ms. With a streamed scan of about 570 ms it erred by 272 ms or more. But on a busy
machine it also missed a scan between two sleeps, by 165 and 224 ms, and that control did not run on the idle one. With exact ends, the
scan's own jitter leaves 49 to 3,700 pairs on 15 threads and 7 to 1,100 when streamed, for a patient at the bound. So everything rests
on the padding's resemblance, and nothing imitates a streamed table's reads. An observer on the same disk was not tried.

## Wrong guesses

- **That a streamed patient added 12.8 ± 1.8 ms, against a bound of 4.7.** The two files had 100 and 229 extents on ext4. Fresh copies
  differed by 0.9 ms, so the benchmark copies its stores. Whether a patient can change the fragmentation is unmeasured.
- **That an observer which finds nothing shows a protection.** The first version printed infinitely many pairs, and had no control.
- **That the moving edge would be easy to measure.** On a busy machine R varied by 50%, so most scans ended before the join.
