# A withdrawn roster stayed a site's newest one

**Found by** an independent tester (a model).

**How it showed.** A steward approved a drop, which the operator withdrew. That steward's t then referred to the
withdrawn roster, so t = 0 counted as 1, and no command could change that.

**Cause.** A new t referred to the highest approved version, and only lower versions are ever unpinned.

**Fix.** If the coordinator no longer proposes that roster, `site policy` stops and asks for `--confirm-roster`,
which now accepts any approved roster. Selecting the active roster automatically was rejected: a cheating
coordinator could claim a withdrawal, and so extend the steward's trust to a dropped site or to leaked keys.

**What failed.** The first fix accepted an older roster after a restore too. That confirmation would have let a
later command trust a newer roster which the coordinator had substituted; `tests/integration/test_pooled.py`
caught it. After a restore, only the newest roster can be confirmed.

**Test.** `tests/site/test_withdrawn_roster.py`.

**Cost.** One more option for that steward, until the next roster change.
