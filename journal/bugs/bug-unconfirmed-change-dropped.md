# A second rollback dropped an unconfirmed change

**Found by** an independent tester (a model), on running clusters.

**How it showed.** A steward paused a site that a rollback had stopped, and then restored its backup. `site restore`
deleted the `*.unconfirmed-v1` file and resumed releases. Random changes between rollbacks lost one in 8 of 12 seeds.

**Cause.** A higher sequence, at the coordinator or in an earlier restore, counted as proof that the change was included.
Sequences of different chains cannot be compared.

**Fix.** A copy is lost if its hash is not in the site's chain. Only `site restore` deletes it, after merging it, also on a site
that serves. Copies are merged before the coordinator's view, as if the site still had those disks. Merging them last, at first,
let a withdrawal miss a snapshot that only the coordinator knew.

**Tests.** `test_second_rollback_keeps_a_change_to_the_stopped_site` in `tests/recovery/test_cold_start.py`, and
`test_unconfirmed_withdrawal_between_two_rollbacks_retires_a_lost_snapshot` in `tests/site/test_site_restore.py`.

**Cost.** With commands from several directories, an old copy can tighten a setting that was loosened since. If the coordinator
never logged its publication, that counts as the latest. The plan lists both.
