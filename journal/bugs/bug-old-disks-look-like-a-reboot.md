# Old copies of all disks were trusted like a reboot

**Found by** reading the design, and by independent testers (models). A site on old disks spent its budget again if the
coordinator had lost the same charges. A coordinator on old disks accepted a revoked token until a site connected.

**Cause.** A group cannot tell old copies of most of its disks from a reboot, and assumed the reboot.

**Fix.** It now assumes neither. A leader that is elected without a majority of trusted replicas logs a *cold start*,
ahead of the entries that make the replicas trusted, so no crash can lose it.

- A site then ignores calls until the coordinator has acknowledged it. If the coordinator's rollback id is not the one
  in its ledger, it makes no new draw until `site account`, as after a backup's restore.
- Every site of a roster reports its revocation ids and its highest attempt number. Until then, or until the operator runs
  `network confirm-sites`, the coordinator accepts no invitation, no administrator's change and no new release with an absent
  site. Other calls wait up to 3 s. A number that the log never allocated proves a rollback, and changes the rollback id. A site
  remembers its own cold start until this check ends, so one intact site exposes old disks on both other sides.

**Rejected.** The first version refused every token until all sites had reported. A power failure with one site down then
made saved releases unreadable. Waiting for half of the sites: the only site that logged a revocation may be in the other half. Treating
one site's number as a restore, which suspends every token: that site could then also report a roster. Asking after every
cold start: each power failure would need a command at every site.

**What cannot be fixed.** If every party that knew of a charge or a revocation returns to old disks, the network is byte
for byte one that was switched off at that time. The same holds for a site whose coordinator conceals the evidence, since
the site hears nobody else. And saved releases must be readable with no site, so a revoked token can read while every site
that knows of its revocation is absent. [rollback-limits.md](../rollback-limits.md) has the proofs.

**Tests.** `tests/recovery/test_cold_start.py`, and `test_site_with_old_disks_asks_after_a_restore_of_the_coordinator` in
`tests/site/test_site_restore.py`. The simulator's steward now runs `site account`, and it checks that a site
asks only after a cold start and a rollback of the coordinator. The new entry shifted the schedules, so the tests that need a
lost no vote use seed 67 instead of 211.

**Cost.** After most of the coordinator's machines reboot, one absent site blocks administrators' changes until the operator
confirms, and its new releases get 503 instead of 202. A site that reboots across a coordinator's restore must state an amount of 0.
