# Repeating `site init` undid a coordinator's change of address

**Found by** an independent tester (a model).

**Cause.** The command always wrote the invitation's addresses.

**Fix.** It saves the invitation's certificate in `used-invitation`, and keeps the addresses if it is given that invitation again.

**Test.** `tests/recovery/test_repeated_commands.py`.

**Earlier versions.** A site that joined under one lacks the file, so the coordinator's response says that the invitation was
redeemed then. Reporting every repeat was rejected: the command calls all replicas at once, so a first join can look like one.
