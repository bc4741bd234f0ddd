# An added category value drew a filter again

**Found by.** An independent tester (a model).

**Symptom.** After `sex` gained a value, a site on its old snapshot drew and charged
`sex = 'm' AND bmi < 13 OR sex = 'f' AND bmi < 12` again. Version 0.5.0 did not, but did so for `sex <> 'm'`.

**Cause.** A canonical form lists category values and omits a test that all of them pass, so it depends on the
schema. Every site's draw was identified by the form under the newest schema in use.

**Fix.** A site on an older schema draws the statistic's restriction to that schema (`query/restriction.py`), in new
lineages only. Definitions and release ids are unchanged. The coordinator's worker computes the restricted ids,
and the admission fixes them per site. The site computes them again before it votes, since one noise stream must never
cover two statistics. The ids are stored in the catalogue and the audit trail, from which restores and repairs take them.

**Why an existing lineage cannot be fixed.** The first fix also restricted those, and looked up the unrestricted id in
both ledgers first. Another tester (a model) restored both sides from backups that lacked a draw of 0.5.0: the same
release then had the value 44,059 instead of 3,437, for one charge. The argument of `bug-distributed-filter.md` applies,
so both look-ups are deleted, with their two tests, and a strict expected failure shows the second draw.

**What failed, on paper.** No form can do this alone. `sex <> 'm'` and `sex = 'f'` must be equal before the extension
and differ after it, so one of them changes. A form that says "all but" would separate that documented pair. If each
side derived the ids by itself, the simplifier would run in `apply`, and two ledgers could disagree. Storing the
restricted definitions would multiply an entry of up to 4 MiB by the number of schemas in use.

A restore takes ids on the coordinator's word, so a cheap definition could mark a costly draw as charged. A site
therefore refuses a request for a draw that it has at another cost.

**Tests.** `tests/coordinator/test_restrictions.py` and `tests/query/test_restriction.py`. They replace an expected
failure that demanded equal definitions under both schemas, which would have omitted the rows with the new value.

**Cost.** While the sites use different schemas, a new request with a category takes one more worker job. A site checks
costly ids in a worker process, and postpones its vote meanwhile (`bug-restriction-step-limits.md`).
A histogram over the extended column has another cell, and remains a new statistic.
