# A readmitted request paid no quota at the sites that had charged it

**Found by** the simulator.

**How it showed.** A recovery charged one analyst for a draw of another analyst's saved release.

**Cause.** A site refused an attempt's number after others had committed, so the request was admitted again. Those
charges cost no quota then, and the publication collected them only for an attempt from an earlier leader. They stayed
marked as unpaid until a recovered release of the same draws paid them.

**Fix.** A readmission charges the quota at those sites at once, while it is still reserved. The first fix charged at the
publication, which could overspend the quota, since the second attempt reserves none for charged draws.

**Test.** The last test in `tests/coordinator/test_unpublished_commits.py`. The simulator's model now expects that charge.

**Wrong guess.** That the recovery had skipped the first analyst's release. That could happen too; see
`bug-repair-moves-quota-charge.md`.

**Cost.** If the request is refused later, its quota stays charged for what those sites have charged.
