# A copied state outvoted a correct replica

**Found by** a reviewer (a model), by reading.

**How it showed.** The leader had a wrong record that no round had compared yet, and an empty replica copied its state.
The two then formed a majority, and the correct replica was stopped as diverged.

**Cause.** A digest counted as one vote, whether its replica had computed the state or copied it.

**Fix.** `consensus/provenance.py`. A checkpoint stores its origins in the transaction that installs a copy, and a
majority needs pairwise disjoint origins.

| Option | Result |
|---|---|
| Count every digest | 25 of 60 seeds of `tests/consensus/divergence_simulation.py` fail. |
| One origin per state | Built for 0.6.0 and removed. If the third replica diverged soon after a disk replacement, the group stopped in 20 of 20 runs. |
| A copy never votes | Not built. Any restart can cause a transfer, so in time every difference would stop its group. |
| **A set of origins, reset by a confirmed pass** | Chosen. Seeds 2400 to 3899 pass, with 1,005 wrong copies: 1,317 runs end in a dispute, and 183 stop only the wrong replicas. |

Removing the second option was a mistake. Two copies of a correct state look like two of a wrong one, so every safe
design stops there. It is a set because an incremental transfer mixes two replicas' records.

The copy tracks its own confirmed prefix of the keys, and the leader returns to its end. Otherwise one lost digest would
cost a further pass. The state is confirmed last, since a wrong record can change it at any time. A wrong record that
changes only an earlier record, and is overwritten before its turn, still escapes. A digest of every write would close
that, at the cost of decoding each written record on the apply path; it was not built.

**What the simulator and the tests then found.**

| How it showed | Fix |
|---|---|
| A new copy of a disputed state answered a read before its first round. Withholding the disputed leader's read index did not stop it. | Chunks carry the dispute. |
| Seed 2401, after that rule had been removed as redundant: a follower that missed the differing digest kept answering. | A disputed leader grants no read index. |
| Seed 1460: two diverged replicas of five passed the leadership back and forth for about 1,490 terms. | A diverged replica is no successor, and ignores `TimeoutNow`. |

**Resync.** An empty replica may now copy a disputed state, which restores the quorum after a reboot, so the leadership
can move to either side. The call that allowed a transfer is deleted. A resync decides nothing about other replicas any
longer, so a dispute can need two. It copies the differing replica that lacks the fewest of the target's commitments,
and refuses, also with `--yes`, if no other replica has one of them.

**Test.** `tests/consensus/test_provenance.py` and `tests/recovery/test_divergence.py`.
