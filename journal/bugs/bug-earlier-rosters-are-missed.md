# Two requests were charged again, because a lookup missed an earlier roster

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A margin got new noise after a restore that lost a site's addition and its drop. | The restored roster stayed active, and only lower versions' sizes were tried. | The active roster tries the sizes of all versions. |
| A pooled release got new noise after the return of a site that 0.7.0 had dropped. | Only an activation under rules version 3 indexed equal rosters. | The upgrade indexes every used roster. |

**Test.** The last two in `tests/coordinator/recovery/repair/test_margins.py`.

**Cost.** The upgrade writes two records per used roster.
