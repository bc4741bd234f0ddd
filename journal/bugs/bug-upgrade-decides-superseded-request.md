# After an upgrade from 0.6.0, an undecided request cannot be cancelled (open)

**Found by** an independent tester (a model), in 0.7.0.

**How it shows.** Under 0.6.0, a request is pending at a drop while another site is down. After the upgrade, its cancellation
gets 409 `already_decided`, although that site never received it. Every site is charged when it returns.

**Cause.** `upgrade_to_rules_2` marks every request with `supersedes` as decided, although 0.6.0 also superseded requests without
logged votes. It does the same for every attempt that is open at an upgrade from 0.5.0.

**Status.** Open; no fix was tried. Version 0.7.0 has released this conversion, so its entry must replay with the same result.

**Test.** `test_superseded_request_without_votes_can_be_cancelled_after_the_upgrade` in
`tests/coordinator/state/admission/test_cancellation_issues.py` is expected to fail.
