# After a rollback, a quota lacked a charge that a rebooted member had kept

**Found by** an independent tester (a model), as an expected failure.

**Symptom.** A site and the coordinator reboot during a decided request, which then ends unpublished, because a restored site has retired its rows.
The rebooted site keeps the charge. After a later rollback of the coordinator, the budget had that charge, and no quota did.

**Cause.** Such a charge has no commit, so no signed decision. Only the abort to a dropped site carried signed payers.

**Fix.** `Abort.payers` is keyed by site, and the members' abort of a decided, reopened attempt fills it too.

**Rejected.** Sending the payers only in the second abort, to the sites in doubt: an epoch between the two aborts charges the attempt without them.
One signature for all sites: a site could then charge that analyst once per snapshot.

**Cost.** About 60 bytes per site and draw in such an abort. Beyond 8 MiB, or 140,000 draws summed over the sites, the call omits the rest, so that
it stays decodable.

**Test.** `test_charge_of_a_members_cold_start_doubt_costs_its_quota`
