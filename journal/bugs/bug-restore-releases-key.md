# A restore released the idempotency key of a saved release

**Found by** an independent tester (a model). It was a regression of `bug-cold-start-refuses-releases.md`.

**How it showed.** A backup held a provisional request that was saved later. After the restore it got 409 until the
repair, and after a rotation its keyed retry was a new release: a site charged 2,000 instead of 1,000.

**Cause.** A rollback refused every provisional request, because its snapshot or its quota may be outdated. A refusal
releases the keys, and the repair recovered only the document.

**Fix.** The request now continues with `requires_charged_draws`. If it was saved, it is published again with no repair and
no charge. Otherwise the sites refuse it at no cost. A revoked token still ends it.

Any request that was open at a rollback had the same fault if something else refused it, such as the retirement of
its snapshot. Such a refusal now records its keys, and the recovery of the release binds them again, unless they were reused.

**Tests.** `test_rollback_keeps_the_idempotency_key_of_a_saved_release` in `tests/coordinator/test_provisional_requests.py`,
and `test_recovery_rebinds_only_the_keys_that_were_not_used_again` in `tests/coordinator/test_lost_rosters.py`.

**Rejected.** Never releasing those keys would bind a request that was really refused to a retired snapshot for good.

**Cost.** One record per such refusal.
