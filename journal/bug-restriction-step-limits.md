# The step limits of restrictions caused second draws and delays

**Found by** an independent tester (a model), on running clusters with mixed schemas. No released version was affected.

| Symptom | Cause | Fix |
|---|---|---|
| A histogram of 40 cases with four conditions each was drawn again after an extension. Version 0.5.0 kept that draw. | The limit of 20,000 steps was per statistic. | It is per filter or case, with 250,000 per statistic. A site can postpone its check between two cases. |
| A count took up to 3.3 s instead of 0.02 s while heavy releases were pending. | All checks shared one allowance of steps. | Light and heavy releases have one each. The count then took up to 0.35 s. |
| A repair recovered none of three heavy releases, and the restored site changed its leader. | A repeat was exempt from the allowance, and blocked the event loop. | A repeat is postponed too, and each poll continues it. |
| A second tester (a model) saw a histogram of two cases wait 13 s for another analyst's heavy releases, and a count 5 s for 100 light ones with costly filters. | An allowance serves requests in their order of arrival. | Releases with up to 2 KiB of definitions have allowances of their own. They then took up to 0.33 s. |
| A count waited 7.5 s for its own analyst's heavy releases. | Its restriction job shared that analyst's worker queue. | Those of light releases have a second queue. The count then took up to 1 s. |

**Tests.** `tests/query/test_restriction.py` and `tests/coordinator/test_restrictions.py`.

**Open.** One filter above 20,000 steps is still drawn again, as a strict expected failure shows. That applied to 2 of 983
random filters with 12 conditions, and to 18 of 343 with 70. A higher limit would block the leader's event loop, and a
site has no worker processes. A scan thread, which competes with that loop for the GIL, was not tried.

**Cost.** Ten releases of 50 histograms, each with 20 distinct cases, take 135 s under mixed schemas, against
9 s under one, on a busy machine. A release still waits for the earlier checks of its own class. If ten analysts send one
each, they fill the window of active heavy definitions, and a further heavy release can wait over 55 s.

**Further costs under mixed schemas,** measured by an independent tester (a model). 300 light releases with one costly
filter each delayed another analyst's count by 5 s, since a site classifies that work by bytes. Repeats of a saved release
with 3.4 MB of definitions raised a count's median from 0.08 to 0.29 s, since each repeat hashes them again.
