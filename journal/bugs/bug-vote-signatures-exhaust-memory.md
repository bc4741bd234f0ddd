# A change of leader under a backlog took gigabytes in a large network

**Found by** the run at 262 sites in `backlog-drain.md`. No released version had the fault.

**How it showed.** During a drain with elections, a coordinator replica grew to 6,609 MB, and dropped messages at its send
buffers' limit.

**Cause.** A repeated prepare carries every site's vote signature to every site. For 2,048 attempts at 262 sites, that is
2.2 GB per transmission, and each resend adds to it. The window of active attempts did not count those bytes.

**Fix.** It counts them, so a new leader repeats about 110 such attempts at a time at 262 sites. The same run, with a
killed leader too, then peaked at 398 MB.

**Test.** `test_window_bounds_the_vote_signatures_that_a_new_leader_sends` in `tests/coordinator/test_scheduler.py`.

**Cost.** In a large network, the attempts that had been voted on finish in more rounds after a change of leader.

**What remains.** If a site loses its votes in a rollback, the attempts that are already active are prepared again
with their signatures, whatever the window. That was not run.
