# A site asked for `site account` twice after one rollback

**Found by** the simulator, with seeds 900648 and 901420 of `coordinator_restores`.

**Cause.** A rebooted site asked at every change of the coordinator's rollback id, until the coordinator's cold start had ended. In
one seed, a late report of a lost attempt changed the id again. In the other, a delayed acknowledgement changed it back.

**Fix.** A site asks once per cold start of its own, since that account covers all the time that its disks can have lost. An
acknowledgement now repeats the id that the site last reported, and changes the site's id only if the ledger still has that one.

**Rejected.** Ignoring every id that the site has seen before: old disks at the coordinator bring such an id back.

**Test.** `test_site_asks_for_one_account_per_rollback` in `tests/coordinator/test_outdated_views.py`.
