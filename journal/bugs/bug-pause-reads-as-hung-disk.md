# A paused replica reported a hung disk, and other small faults of commands

**Found by** an independent tester (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After SIGSTOP and SIGCONT, a replica reported "a write to its data directory does not finish". | The write's age included the pause, which stops the disk threads too. | Only the time since a timer was last 1 s late counts. | `test_write_that_spans_a_pause_of_the_process_is_not_stalled` |
| `node run` printed `[Errno 21]`. | The replica's entry point did not share the commands' formatting. | Both call `filesystem.errors.format_error`. | `test_start_error_names_the_path_without_an_errno` |
| `cluster reconcile` started further sites after an unexpected exception. | Printing every site's output had replaced `executor.map`, which cancels. | Workers return their output with the result or the exception, and the first exception cancels the rest. | `test_exception_cancels_the_calls_that_have_not_started` |

**Cost.** A disk that really hangs across a pause is reported 5 s after that pause.
