# After a repair, a saved margin returned another release

**Found by** an independent tester (a model). It was a regression of `bug-repair-loses-inherited-release.md`.

**How it showed.** After a drop, a count with margin 50 was saved before a backup, and one with margin 41 after it. After
the restore and repair, a repeat of the first returned the second's document, and its key got `idempotency_conflict`.

**Cause.** No site knows whether a release kept its cost through a drop, so every recovered one counts as inherited. Margin
41 at two sites costs what margin 50 did at three. A margin's own form came first only if that was recovered too.

**Fix.** A recovered release now also yields if the own form's release was saved before it, or was open at the rollback.

**Rejected.** If the own form always won, a later request for that explicit cost would change the answer of a margin
that the recovered release had already answered.

**Test.** The last test in `tests/coordinator/test_inherited_releases.py`.

**Cost.** One record per release that is open at a rollback and published after it.
