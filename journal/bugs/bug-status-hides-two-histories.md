# The status hid a conflict of two histories

**Found by** an independent tester (a model).

**Symptom.** A group rebooted with one disk from an abandoned override, and halted. `cluster status` recommended
`override-quorum`, which on that disk lost a confirmed budget. Only `--json` and the logs had the conflict.

**Cause.** The status replaced the problems of an untrusted replica with a fixed text, and after a reboot all are untrusted.

**Fix.** A replica reports the conflict in a field of its own, `history_conflict`. While any member has one, the status
prints it and recommends no override, and `override-quorum` refuses.

**Test.** `tests/cluster/test_history_conflict.py`.

**Cost.** An override needs the disks with the lost history to be moved aside first. A conflict is known only once the
replicas of both histories have exchanged entries, so an override before that is still accepted.
