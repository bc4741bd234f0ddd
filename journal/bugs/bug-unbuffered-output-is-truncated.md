# A command truncated its output in a pipe, and exited with 0

**Found by** an independent tester (a model), when `cluster status --json` for 40 sites ended after 65,536 bytes.

**Cause.** With `PYTHONUNBUFFERED`, `sys.stdout` writes to a raw file, and ignores a partial write. A write that blocks on a full
pipe returns early after a signal, and also, as the tester measured, just after `uvloop.run`.

**Fix.** Every command puts a line-buffered writer on an unbuffered standard output. That writer repeats partial writes. A second tester
found that a failed write then surfaced only at the interpreter's exit, with status 120, so the command now flushes first.

**Test.** `tests/cli/test_output_stream.py` interrupts the write with SIGSTOP.
