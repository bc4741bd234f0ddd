# The relayed tests waited for a failback that an idle site never makes

**Found by** CI, once: the set-up of `test_no_leader_hands_over_when_every_path_is_silent` timed out after 60 s.

**Cause.** The fixture restarted a site and waited for its preferred replica to lead. A leader that stalls for about
150 ms is replaced, and leadership then returns only after 60 s of work (`docs/replication.md`). The fixture sends no
work, so after one stall it waited for something that the system rightly does not do. CI kept no replica logs, so
that a stall caused this particular failure is an inference.

**Measurements.** 280 restarts on oversubscribed cores and 239 beside bursts of CPU and disk load did not fail. A
pause of 0.5 s after the restart left another leader in 6 of 10. With a pause of 2.5 s, all six relayed tests failed
with CI's error.

**Wrong guess.** A preferred replica that starts after the group has become idle: with a delay of 5 s it led in 10 of
10 restarts.

**Fix.** The test was wrong. `elect_preferred_replica` restarts any other leader, which hands over as it stops, so the
precondition holds whatever moved the leadership. With the pause of 2.5 s all six tests pass. Their timeouts and
workloads are unchanged. The check that no leader was found slow now reads only the log lines from the fault onward,
since a slow leader during set-up would have failed it in the same way.

The old wait also covered the immediate failback after a restart by accident. That remains tested in virtual time, by
`test_preferred_replica_leads_after_a_restart_in_which_it_starts_last`. No other test of real processes waits for a
particular leader.
