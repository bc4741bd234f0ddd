# A disk from a lost history matched the group's log

**Found by** an independent tester (a model); the close overrides by the simulator (seed 710238).

**Symptom.** After old copies of every disk, the group repeated its terms. A newer disk then passed Raft's log check and diverged, or won an
election and replaced the confirmed changes of rebooted peers. Two overrides within 0.5 s left the bypassed replica outside its group.

**Cause.** A term and an index were taken to identify an entry, a gap in terms to mark an override, and a later log to be the witness's disk.

**Fix.** Each leader already logs its random boot nonce. `consensus/lineage.py` keeps those by index, and an append, a state transfer and the witness
compare the latest one. One rule replaces the term gap in `resolve_conflict`: a recovering replica discards committed entries if a majority or a
trusted replica stores the leader's history, and a trusted replica if both do. The second half was
[later replaced by a commit](bug-abandoned-override-has-a-majority.md).

**Rejected.**

- *Random terms.* Both state machines read a cumulative rise of 500,000 as an override, and clock terms already use 51 bits.
- *A clock term at every cold start.* It orders all histories with no new message, but needs overrides to be recorded apart from terms, in both
  state machines, and it trusts the clocks.
- *An untrusted leader discards its log if a majority refuses it.* Two old disks and one current one look the same. The group halts instead.
- *A new field of `Checkpoint`.* Version 0.7.0 could not decode it, and would not report the protocol version. msgspec also writes trailing
  defaults of array-like structs, which I had guessed that it omits. Hence a key in `nonces`, and a new tag for the append.

**Tests.** In `tests/consensus/test_history.py`, `test_disk_with_the_terms_of_the_group_*`, `test_rebooted_majority_*` and
`test_replica_rejoins_after_an_override_whose_term_*`; on processes, `tests/recovery/test_disk_from_before_restore.py`.

**Cost.** About 12 bytes per append, 20 per witness write, and up to 13 KB per checkpoint. A longer lost history halts a group that has no trusted
majority, where it used to win. Disks that were last used under protocol 7 have no lineage, so only their terms are compared.
