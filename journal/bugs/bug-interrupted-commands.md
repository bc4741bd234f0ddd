# Interrupted commands could not be repeated

**Found by** an independent tester (a model). A renewal that failed between key and certificate locked the
operator out. A failed `site init` could not be repeated, or joined with missing replicas. A restore failed on
a mount point, and was not synced.

**Cause.** Each wrote several files in place, and took one of them as proof of the rest.

**Fix.** A key file carries a copy of its certificate, which is used if the pair does not match. An authority
key that does not match its certificate is refused. The three `init` commands and `backup restore` fill a
staging directory inside their target (`cluster/staging.py`).

**Test.** `tests/cluster/test_interrupted_commands.py` fails, or kills at, each sync and rename.
