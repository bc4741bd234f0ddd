# Restoring one backup on each machine wrote unequal checkpoints

**Found by** an independent tester (a model). Only the machine with `client.toml` kept the administrator's
token, so releases were saved on one replica.

**Cause.** The restore edited the checkpoint according to a local file.

**Fix.** It suspends every token. The hash of the operator's token goes into a file beside the database, and
the replica confirms that token through the log before it answers any call.

**Test.** `test_restores_on_several_machines_write_equal_checkpoints`; `tests/recovery/test_tokens.py` shows
that the token still works.
