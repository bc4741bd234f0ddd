# After an upgrade from 0.6.0, an undecided request cannot be cancelled

**Found by** an independent tester (a model), in 0.7.0.

**How it shows.** Under 0.6.0, a request is pending at a drop while another site is down. After the upgrade, its cancellation
gets 409 `already_decided`, although that site never received it. Every site is charged when it returns.

**Cause.** `upgrade_to_rules_2` marks every request with `supersedes` as decided, although 0.6.0 also superseded requests without
logged votes. It does the same for every attempt that is open at an upgrade from 0.5.0.

**Fix.** Version 0.7.0 has released that conversion, so its entry replays unchanged. `upgrade_to_rules_3` makes a request undecided again if
no attempt of its chain has logged votes, all of them started under 0.6.0 or later, and no epoch has started. Since 0.6.0 no commit is sent
before its votes are logged, and only an epoch decides a request otherwise.

**No fix is possible for 0.5.0,** which sent commits without logging anything. Take two histories: the absent site never got the prepare; or
it voted yes and got the only commit. The coordinator and every other site have equal states in both. A 204 promises that no site is charged, which is
false in the second. The same doubt remains after an epoch that precedes the upgrade to 0.8.0.

**Cost.** One pass over the decided requests at the upgrade.

**Test.** `test_superseded_request_of_version_0_6_0_is_decided_only_by_votes` in
`tests/coordinator/state/admission/test_cancellation_issues.py`, beside an expected failure for 0.5.0.
