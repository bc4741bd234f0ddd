# The step limits of restrictions caused second draws and delays

**Found by** an independent tester (a model), on running clusters with mixed schemas. No released version was affected.

| Symptom | Cause | Fix |
|---|---|---|
| A histogram of 40 cases with four conditions each was drawn again after an extension. Version 0.5.0 kept that draw. | The limit of 20,000 steps was per statistic. | It is per filter or case, with 250,000 per statistic. A site can postpone its check between two cases. |
| A count took up to 3.3 s instead of 0.02 s while heavy releases were pending. | All checks shared one allowance of steps. | Light and heavy releases have one each. The count then took up to 0.35 s. |
| A repair recovered none of three heavy releases, and the restored site changed its leader. | A repeat was exempt from the allowance, and blocked the event loop. | A repeat is postponed too, and each poll continues it. |
| A second tester (a model) saw a histogram of two cases wait 13 s for another analyst's heavy releases, and a count 5 s for 100 light ones with costly filters. | An allowance serves requests in their order of arrival. | Releases with up to 2 KiB of definitions have allowances of their own. They then took up to 0.33 s. |
| A count waited 7.5 s for its own analyst's heavy releases. | Its restriction job shared that analyst's worker queue. | Those of light releases have a second queue. The count then took up to 1 s. |

Those allowances left these faults, which further testers (models) found. They are now deleted.

| Symptom | Fix | Afterwards, on a busy machine |
|---|---|---|
| A filter above 20,000 steps, from 10 conditions on, was drawn again. Version 0.5.0 kept that draw. | No id depends on a step limit. A request above 24 million steps gets 413. | One draw |
| 300 light releases with a costly filter each delayed another analyst's count by 5 s. | A site tries 500 steps on its event loop, for 32 checks per iteration. A worker process does the rest, with one light and one heavy job per analyst, while the vote is postponed. | 0.07 s |
| Ten releases of 50 histograms took 135 s. | The same. A request is not validated again while its check runs. | 25 s |
| The second queue gave an analyst two costly jobs and 8 MiB, and a count with a `margin` still waited 11 s in the first. | The second queue takes any small job, but stops it after 50,000 steps. It then joins the first. Both share the 4 MiB. | 0.27 s |
| Repeats of a saved release with 3.4 MB of definitions raised a count's median to 0.29 s. | A repeat skips the check of restrictions, which hashed them. | 0.07 s |

A further tester (a model) found two faults in that design.

| Symptom | Fix |
|---|---|
| 50 counts on one cohort got 413 under three older schemas, which shared the 24 million steps and took 9.5 million each. | Each schema has its own limit, as at its sites. The statistics share their simplified subtrees, and take 3.9 million. |
| A site that could not start a worker logged 7.5 MB in 10 s for 200 pending releases. | After a failure, that analyst's next job waits 2 s. If no process can be created, one thread does the checks, which slows the leader. |

A thread was rejected: it would hold the GIL for 5 ms after each system call of the event loop. A fork server would add
a process to every site replica, so a site starts new interpreters, and only on demand.

**Tests.** `tests/query/test_restriction.py`, `tests/coordinator/test_restrictions.py`,
`tests/coordinator/api/test_fairness.py` and `tests/site/test_check_workers.py`.

**Cost.** Under mixed schemas, a release whose check needs a worker takes at least 250 ms more, and a site's leader keeps
one idle worker.

## Open: the limits of a truth table

9 of 30,000 random filters with 8 to 30 conditions are still drawn again. Version 0.5.0 draws all 9 again too. In the
example of `test_filter_that_is_expanded_under_one_schema_only_is_restricted`, a strict expected failure, the expansion
has 54 conditions under the old schema and 25 under the new one, and the limit is 48. So the old form follows the
spelling, which the new definition no longer shows. No function of that definition can restore it, and the canonical
form itself would have to change. Three changes were tried on the same filters:

| Change | Still drawn again | Cost |
|---|---|---|
| Apply the limit after simplifying the expansion | 8 | |
| Raise the limit to 192 | 2 | The largest definition grows from 3 to 11 KB. |
| Keep the spelling if the expansion for any earlier list of values exceeds the limit | 2 | 27% more CPU time, and 7 other filters depend on their spelling. |

None closes the gap, and each changes identities, so none is kept.
