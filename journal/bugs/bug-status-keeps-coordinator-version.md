# A coordinator image of 0.7.0 could not decode an upgraded site's status

**Found by** an independent tester (a model), before the release.

**Symptom.** After one cancellation and a return to machine images of 0.7.0, every site was unreachable, and the rollback went undetected.

**Cause.** The first guess was a field that ignored the coordinator's version. But every added field was reset for an old coordinator. The site
remembered version 8 from before the rollback, and only an acknowledgement corrected it, which needs a decoded status. An unacknowledged event with
`max_dropped_sites` had the same effect.

**Fix.** A site records the version per connection. Until an acknowledgement on it, a status has the format of 0.7.0, without an event, which could lose
fields. An omitted `last_cancellation_ids` now differs from an empty one, or each failover would resend all cancellations.

The other messages recover by themselves, since the first acknowledgement or status corrects the version that they use. On real processes, 0.7.0 also repaired
decisions that have `NETWORK_SCHEMA_MARKER`. By reading, it cannot decode a restored site's `CommitRecord.payers`. That field is still sent, because a repair without it could charge
the wrong analyst.

**Test.** The last two in `tests/simulation/test_previous_version.py`. The earlier ones only upgrade, so no replica returned to version 7.

**Cost.** After the coordinator's failover, a site's pending event and a cancellation's confirmation wait for one more status. The fix broke cancellations at followers:
see `bug-follower-never-confirms-cancellation.md`.
