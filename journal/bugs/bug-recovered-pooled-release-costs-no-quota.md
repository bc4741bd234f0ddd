# A recovered pooled release cost no quota after a drop

**Found by** an independent tester (a model).

**How it showed.** A pooled release was pending at the coordinator's backup, and was then published. After the restore,
a failed site was dropped, so the request started afresh. The analyst had two documents and each site that stayed had
charged both, but the quota counted one, also after every repair.

**Cause.** The settlement recorded the first charge without an analyst, and the recovery then found no uncharged draw.
A refusal whose sites keep their charges had the same effect.

**Fix.** After a rollback, both mark each draw that they charge. The recovery of a release charges its marked draws to
the quota, and clears the marks.

**Rejected.** Charging the quota in the settlement. The lost entries can as well have superseded the attempt, and then
the analyst pays twice for one document.

**What remains.** Until the dropped site connects, the release cannot be recovered and costs no quota. The other parties'
states are the same as if that site had never committed, and then there is one document. For the same reason, the sites
that stay log the release as `unpublished`.

**Test.** `tests/coordinator/test_unpublished_commits.py`.

**Cost.** One record per marked draw and site. If a later release reuses such a draw for free, and a further rollback
loses that release, its recovery charges the quota.
