# A recovered pooled release costs no quota after a drop (open)

**Found by** an independent tester (a model).

**How it shows.** A pooled release is pending at the coordinator's backup, and is then published. After the restore,
a failed site is dropped, so the request starts afresh. The analyst has two documents and each site that stays has
charged both, but the quota counts one, also after every repair. Those sites log the first as `unpublished`.

**Cause.** The settlement records the first charge without an analyst. The recovery then finds no uncharged draw.

**Rejected.** Charging the quota in the settlement whenever the lost entries can have published the attempt. They can
as well have superseded it, and then the analyst pays twice for one document. A fix must record which charges have
cost no quota, so that the recovery adds them. It has not been attempted.

**Test.** The expected failure in `tests/coordinator/test_unpublished_commits.py`.
