# `site init` deleted a serving site

**Found by** an independent tester (a model). No released version has this bug.

**How it showed.** `backup restore` was killed after its last rename. The directory worked, so the steward used it. A later
`site init`, to join again, deleted its keys, ledger and stores.

**Cause.** The list `.incomplete/moved` tells the next command to delete the entries in it, and nothing prevented their use.

**Fix.** No configuration file loads from a listed entry, so no replica or command can use one. The error says to repeat the command.

**Test.** `test_repeated_init_deletes_nothing_that_was_usable` in `tests/cluster/test_interrupted_commands.py`.

**Rejected.** Keeping the entries if all were moved: a group that lacks only its last replica can serve too.
