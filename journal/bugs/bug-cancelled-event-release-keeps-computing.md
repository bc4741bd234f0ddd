# A cancelled event release kept its thread, core and store for up to hours

**Found by** two reviews (models), as finding 11 of [the timing review](../event-timing-review.md). Twelve requests near the
memory limit were cancelled after 15 s, and the replica was still busy 75 s later.

**Cause.** Nothing could interrupt the native call. That was deliberate: a stop that waits for the current block takes longer
during the real scan than during the padding, and so shows the scan's length.

**Fix.** The site checks each event task once a second. For an obsolete one, it reads the CPU clock of the scan's thread, and
writes that time into a word that the machine tests after each kernel call, each scan's selection, and each patient of a
superlinear kernel. The thread then frees its lists, runs synthetic batches, and returns when its CPU time is exactly
G = 4 s + 16 d past the request. The only observable is whether the release had ended before the request, which its own wait
shows too. No stop begins before the scan has used G, so cancelling a cheap release cannot make it costly. The same twelve
requests left the replica idle after 25 s, on two cores. With G = 0.1 s, 40 stops in a real scan returned to Python a median of
349 µs after G, and 40 in the padding 339 µs, each with quartiles about 30 µs away. That resolves nothing smaller than about 25 µs.

| Option | Why not |
|---|---|
| Stop between blocks | A batch of a long program can take minutes, and its length depends on the patient. |
| Skip the real blocks, and finish the padding | The rest of the padding has a positive density at 0, so a short one shows the stop's latency. It also leaves the 26 minutes. |
| A fresh delay after the stop | It hides the latency, but takes as long as the delay that it replaces. |
| A deadline on the wall clock | An analyst can slow the thread with other requests until it misses the deadline. |
| The thread reads its own clock when it sees the request | That time includes the latency. |

Two traps. A streamed scan that was stopped in its last padding would have gone on to the delays of the scan of rows, which an
earlier stop skips, so `finish_blocks` now fails too. And the scan for the bitmaps of `codes` columns precedes the padding, so
the first possible stop would show its end. Such a release can stop only after a second, independent delay. Reusing its own
delay was a wrong guess: both ends together give the real scan's length.

**What remains.** A release that nobody cancels can still compute for hours. G exceeds the longest kernel call by calculation:
about 1.6 s for a linear kernel on the largest batch, and d for one patient in any other.

**Tests.** `tests/store/events/test_stopping.py`, `tests/site/test_aborted_event_jobs.py`

## Memory

Each of up to 48 concurrent scans could have an arena of 760 MB. A plan with over a sixteenth of the limit on memory per patient
now takes one of the four slots for large plans. Any other arena has at most 140 MB, so the computed total falls from 36 to 9 GB
on 16 cores, and from 9 to 4 GB on 4. **Test.** `tests/site/test_large_event_plans.py`
