# A repair copied the charge of a cold-start doubt without its payer

**Found by** reading, and reproduced by a directed test. The budgets were right, but the analyst's quota lacked the charge at that site.

**Cause.** A site and the coordinator both reboot while a decided attempt is pending, and the site is dropped. Its settlement puts the
attempt in doubt, and the site charges it without a commit. So it had no signed payer. The first guess was a race with a repair, but
every rollback of the coordinator that lost the settlement also lost the payer. A quota is the analyst's largest sum at any site, so
the error shows only if that site is the analyst's costliest.

**Fix.** The abort to a dropped site carries the `SignedPayers` of each reopened attempt, as a restore's history does. The site stores
them with the doubt.

**Still open.** The abort of a refused attempt is one body for every member, and has no payers. A rebooted member can charge a doubt
that it creates. The reproduction needs that member's and the coordinator's reboot, another site's restore and the retirement of its
lost rows, and then a rollback of the coordinator.

| Option, not built | Why not |
|---|---|
| Every member's payers in that abort | About 60 bytes and one signature per site and draw. A full batch at 1,000 sites would exceed the 16 MiB of a call. |
| The signed `Decision` in the abort | It is small, and is the likely fix. The repair would need a new kind of record: a verified charge of a release whose values must not leave the site. |
| The analyst of the site's own vote | It is unsigned, so a lying site could charge any analyst's quota. |

**Tests.** `test_charge_of_a_cold_start_doubt_costs_its_quota`. The open case is a strict xfail of
`test_charge_of_a_members_cold_start_doubt_costs_its_quota`.
