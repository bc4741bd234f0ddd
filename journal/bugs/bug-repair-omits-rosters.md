# A repair exited 0 without the rosters that the network needed

**Found by** an independent tester (a model), on running clusters, after a coordinator's restore.

| How it showed | Cause | Fix |
|---|---|---|
| After the runbook's `update-site`, releases got 409, and the only proposal listed a dropped site. | A proposal of new keys counted as the operator's choice of members, which a repair never replaces. | It no longer counts. |
| If an added site was down during the first repairs, its roster was never recovered. | The roster was skipped silently, and that used up each site's one report. | The repair names the absent site and exits 1, so it can be repeated. |
| Pooled releases cost 3.2 times as much. | The roster under which the stewards had set t was unknown, since no release had used it. | A repair also stores each roster that the site has approved or that its policy names, without proposing it. |
| A later `site restore` failed for every dataset. | The site had joined one dataset under a lost proposal. | The same. The restore also skips a dataset of which the coordinator has neither a roster nor a charge. |

**Tests.** `tests/coordinator/test_roster_recovery.py` and `tests/site/test_restored_rosters.py`.

**Cost.** A recovered roster replaces a proposal of keys that are newer than its own. The operator then repeats `update-site`, as the runbook says.
