# Two wrong reports after a failed `open`

**Found by** the sweep of failed system calls, once it also failed `open`, `opendir`, `mkdir` and the `stat` calls.
No such fault lost data or changed an answer.

| How it showed | Cause and fix |
|---|---|
| An absent revocation list counted as damaged. | `read_with_retry` also repeated a read that had found no file, and the second `open` failed. It no longer does. |
| A replica that could not open `node.lock` or `node.log` exited with a traceback. | It now prints the error in one line, as `node run` did. |

**Test.** `tests/recovery/test_start_faults.py`.

**What failed.** Failing every such call took 380 s for the backup and restore alone, on a busy machine, and found nothing.
So a repeated `stat` or `opendir` of a path now fails only if the variable `FAIL_REPEATED_STATS` is set.
