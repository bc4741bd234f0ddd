# An uncommitted incarnation on old disks hid a rollback

**Found by** one failure of `test_site_asks_if_the_coordinator_lost_the_same_charges`, on a busy machine. It did not
recur in 86 runs, so the cause below comes from its logs and from reading. An independent tester (a model) then produced
such disks by running two replicas in turns, with SIGSTOP. The rollback went undetected in 5 of 10 runs, exactly those
with the smaller step, and in none of 4 after the fix.

**How it showed.** The coordinator and one site returned to old disks. Another site still had the lost charge, but the
coordinator recorded no rollback, and the first site spent that part of its budget again.

**Cause.** A rebooted coordinator recognises a lost attempt by a number above all that its log has. The disks were
copied after a stop, during which a new leader had appended its incarnation without committing it. In the lost time,
another replica led and discarded that entry, and its own random step was smaller. After the rollback, the entry was
committed, and the lost number lay below it.

**Fix.** An incarnation's step also skips the largest step of each term that has none in the log. It therefore exceeds
every uncommitted one. Only the proposed step changes, so entries apply as before.

**Test.** `test_uncommitted_incarnation_on_old_disks_hides_no_lost_number` in
`tests/coordinator/test_cold_start_numbers.py`.

**Rejected.** Treating every number above the last allocated attempt as lost. Sites also report floors and the numbers
of earlier, repaired rollbacks, so ordinary reboots would ask for `site account`.
