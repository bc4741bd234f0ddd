# `override-quorum` exited 0 with every site suspended

**Found by** an independent tester (a model), with a misspelled `--removed-site`.

**Cause.** A failed confirmation was only a warning. The names cannot be checked earlier, because a halted group answers no query.

**Fix.** The command exits 1, and names the remaining steps.

**Test.** `tests/recovery/test_repeated_commands.py`.
