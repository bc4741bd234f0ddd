# Partly open: a repair takes an analyst past a quota

**Found by** an independent tester (a model), on running clusters. Site budgets held.

**A free release was charged.** A rolled-back, dropped site kept a charge and returned. Another analyst got that release
for free, and had spent 0.1 of 0.05 after the coordinator's restore and repair. Every settlement deferred a quota charge.
Now only one after a known rollback does, or that of an attempt from before a cold start. Those two cases remain open.

**Open: a quota is spent again before the repair.** Old coordinator disks lost a release. Its analyst got another, and had
spent 0.2 of 0.1 after the repair, for which admission does not wait. No fix was tried.

**Tests.** `tests/coordinator/test_quotas_after_rollback.py`. Those of the open cases are expected to fail.
