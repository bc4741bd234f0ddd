# Repeating `site init` undid a coordinator's change of address

**Found by** an independent tester (a model).

**Cause.** The command always wrote the invitation's addresses.

**Fix.** It saves the invitation's certificate in `used-invitation`, and keeps the addresses if it is given that invitation again.

**Test.** `tests/recovery/test_repeated_commands.py`.

**Limit.** A site that joined under an earlier version lacks the file, so its first repeat still writes them.
