# A site could spend lost charges again after its quorum override

**Found by** the simulator: seed 7306455 of `--preset coordinator_and_site`, at commit 5700b287.

**Cause.** The site lost a commit in a quorum override, and the coordinator booted from old disks. The coordinator answered the
site before another site had revealed its rollback. That answer was not final, but it ended the site's check, because only a
reboot's check waited for a final one. An override logs no reboot. So the site did not ask its steward to account for the lost time.

**Fix.** A restore or an override also starts a reboot's check.

**Test.** `test_late_report_decides_whether_a_rebooted_member_needs_an_account`, with `OVERRIDE`.
