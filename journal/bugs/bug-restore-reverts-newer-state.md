# `site restore` reverted a later publication or policy

**Found by** an independent tester (a model). A steward published s2, or forbade a column, on a site that
had been rolled back and not yet restored. The restore made s1 current again, even if it was retired, and
allowed the column, with no audit event.

**Cause.** `Resume` took the coordinator's current snapshot and policy whole, as if its copy were always newer.

**Fix.** Each policy setting takes the stricter of the two values, as the budget already did. Snapshots have
no such order, so each publication gets an 8-byte id, and the view lists them. If the coordinator's list
lacks the site's last id, that publication is the later one and stays current. If it lacks the site's last
`--retire-previous`, the lost snapshots are retired too, since they hold the withdrawn rows. A retired
snapshot is never current. Every change has its own audit event. Old `Resume` entries replay by the old rule.

Rejected: comparing times, since the clocks of two leaders differ; and asking whether the coordinator knows
the current id, which is wrong when a steward returns to an earlier id.

**A change that the coordinator never logged** was first declared unfixable, since neither group's disks hold it. That
overlooked a third party: the steward's machine. A command that gets no confirmation within a second now saves the site's
event in the site's directory. Its signed position stops a rolled-back site, when a replica starts beside that file or the
steward next runs a command. `site restore` merges its views by the same rules. The next confirmed command deletes the file.
If that directory is lost too, the change exists nowhere, and both commands say that it must be repeated. See
`test_restore_keeps_a_change_that_was_never_confirmed` in `tests/recovery/test_cold_start.py`.

**Tests.** `test_restore_keeps_a_later_publication`, `test_restore_never_leaves_a_retired_snapshot_current`
and `test_restore_keeps_the_stricter_of_each_setting_and_audits_it` in `tests/site/test_site_restore.py`. The
simulator now checks the current snapshot, the votes and the refusals of a site that was rolled back.

**Found on the way,** by reading: just after `Resume`, an acknowledgement of the lost chain could confirm a
steward's change that the coordinator had not logged. `Reporter` now waits for the restore's own event.

The stricter check of refusals failed on seed 211 of the preset `restores`. A site had voted no and lost that
vote, and the other sites had aborted. The request was then refused with a message that blamed a rollback of
the coordinator. Admitting it again would be unsafe, since it looks like one whose refusal an analyst saw
before such a rollback. So the message was corrected, and the check accepts that no vote as the cause,
if the vote itself had a cause and was sent between the backup and the rollback.

**Cost.** A policy that was loosened in the lost time must be loosened again. 10 bytes per publication in an event.
