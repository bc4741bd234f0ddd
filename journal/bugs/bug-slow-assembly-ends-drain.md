# A drop charged a pooled release twice during a slow assembly

**Found by** an independent tester (a model).

**How it showed.** Every site had committed a pooled release, and the leader's workers were paused or busy with 40 costly
estimates. A healthy site was dropped. After 5 s the release started afresh, and each remaining site paid twice.

**Cause.** The drain's timeout ran unless a site that stays was late. So it also ran while no site was late.

**Fix.** The timeout pauses while no site is late, for up to 5 minutes in total. A dropped site that goes down after its
commit reply is no longer late.

**Rejected.** A pause without a limit. A site that answers every commit at once with invalid bytes or `NotPrepared` is
never late, and could prevent its own drop. The drain sees only the unanswered sites, not the attempt's phase.

**Cost.** The drop of such a site takes 5 minutes longer if a pooled release is committed.

**Open.** An assembly that takes over 5 minutes still ends the drain, with a second charge.

**Tests.** `test_drain_waits_for_a_slow_assembly`, with an expected failure for the open case, and
`test_invalid_commit_replies_do_not_prevent_a_drop`, in `tests/coordinator/test_pooled_drain.py`.
