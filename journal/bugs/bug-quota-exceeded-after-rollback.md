# Partly open: a repair takes an analyst past a quota

**Found by** an independent tester (a model), on running clusters. Site budgets held.

## A quota was spent again before the repair

**How it showed.** Old coordinator disks lost a release. Its analyst got another, and had spent 0.2 of 0.1 after the repair.

**Cause.** Admission trusted quota accounts that the rollback had lowered.

**Fix.** The entry that confirms a site's view after a rollback also logs by how much the site's charges exceed its account.
Admission counts that amount against every quota, and reserves no quota before the report. Later reports can only lower it,
and the repair brings it to zero. A report that a publication has overtaken is ignored, since it would hide a lost charge.

**Cost.** Until the repair, an analyst who lost nothing can get `quota_exceeded`, also for a repeat of a lost release. If the
lost charges exceed the default quota, every new release under that quota is refused. Administrators have no quota.

**What failed.** Exempting requests that may use only charged draws. Such a request can pay for another analyst's lost draw,
and 2 of 200 seeds ended above a quota.

**Why the simulator missed it.** It compared each quota with its limit only at a publication. The audit now does so after the
repair too, and the preset `lost_quotas` has tight quotas.

## A free release was charged

**How it showed.** A rolled-back, dropped site kept a charge and returned. Another analyst got that release for free, and had
spent 0.1 of 0.05 after the coordinator's restore and repair.

**Cause.** A charge without a release defers its quota, since a rollback may have lost that release. Any later recovery
that used the draw paid it.

**Fix.** A deferral stores the log's last attempt number. A recovered release whose attempt is later does not pay it.

## A deferred charge held no quota

A pooled release is pending at the backup, and the lost entries publish it. After the restore a site fails and is dropped.
The settlement records the charges and defers their quota, which the successor then spends. If the site returns, a repair
recovers the first release too, and the analyst has spent 2 of 1.

**Fix.** When the reservation of a request from before a rollback ends unpublished, the archive records its payer per draw. A
deferred charge of such a draw counts against that payer's quota at admission, until a recovery turns it into a charge.

**Cost.** If the release is never recovered, the amount counts forever, although the quota's `charged` omits it. The successor
of a pooled release can therefore get `quota_exceeded`. An administrator can raise the quota.

**Still open.** A lost release that was requested after the backup, and is repeated after the rollback. If a drop or a refusal
ends the repeat, its charges are deferred with no known payer. No fix was built: the repeat's analyst need not be the lost one.
The same holds if the attempt ends before old disks are detected.

**Tests.** `tests/coordinator/test_quotas_after_rollback.py`, where the repeat is expected to fail, and on real processes
`tests/recovery/test_pending_commits.py`.

**Independent check.** A tester (a model) found that the record of a reopened request's payer was never cleared, so another
analyst's later commit consumed that quota: `test_later_commit_of_another_analyst_does_not_consume_the_reopened_quota`. Another
saw that load can keep an outdated lower bound, which a complete repair now discards.
