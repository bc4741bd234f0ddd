# `site restore` failed for good on a schema with reordered values

**Found by** an independent tester (a model). After a coordinator's restore, a site approved a version with
its values in another order. Each later `site restore` from an older backup exited with "values cannot change".

**Cause.** Reordering was allowed only if `ApproveSchemas.retained_count` was positive. The restore sent 0, and
`CreateDataset` has no such field, so restoring or joining the whole dataset had the same fault.

**Fix.** The site's `rules_version` allows reordering in every approval. The restore sends only the lost
versions, and skips those that do not extend what the site has approved since.

**Test.** `test_site_restore_approves_a_reordered_schema` in `tests/coordinator/test_successive_restores.py`.

**Cost.** None.
