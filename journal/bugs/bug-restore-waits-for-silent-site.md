# A site's restore waited 30 s for another site

**Found by** the simulator: seed 7305745 of `--preset two_sites_drops`, at commit 5700b287. No charge was wrong.

**Cause.** A restoring site gets no history until a repair that has read it ends. That repair waited for a third site, which was
silent but still connected. A requested repair allows such a member 30 s, in case it is only overloaded. Meanwhile the restoring
site served no release.

**Fix.** Once a site that the repair has read stops serving, a member with a late status counts as disconnected, and gets 5 s.

**Not built.** The restoring site could have cancelled the repair. A lying site could then cancel every repair.

**Test.** `test_repair_waits_for_a_silent_member_only_while_no_restore_waits`.
