# A disk from an abandoned restore made trusted replicas discard entries

**Found by** an independent tester (a model), on running clusters.

**How it showed.** A group was restored, and then went back to its original disks and confirmed an analyst. One replica started with its
disk of the restored group, and won. Both trusted replicas set their state aside.

**Cause.** Any term gap counted as an override that supersedes the local state, also one from before that state was written.

**Fix.** A clock term is a time. Each replica keeps the time of its latest untrusted boot, and discards a committed entry only for a
term that is not earlier. The time follows the witness's body, where 0.7.0 ignores it, so a process restart keeps it.

**Cost.** If the overriding machine's clock is earlier than that boot, a returning trusted replica refuses the legitimate leader until
its data directory is emptied.

**Options that failed on paper.** Never discarding would need an operator after every override. The time of the current boot would
refuse an override that happened while the process was down.

**What remains.** The disk's term still spreads, so the state machines see an override and suspend the tokens. A replica that has
been trusted since it ran 0.7.0 has no time, and discards as before.

**Tests.** The last two in `tests/consensus/test_history.py`.
