# The commit of an undecided attempt paid for another analyst's draw

**Found by** the simulator: seed 61023287 of `coordinator_twice_drops` at ab58379a.

**Symptom.** Cho's quota paid for a draw at one site, although ben's attempt on it was decided first, and was published.

**Cause.** A cheating coordinator's call had made the site commit cho's undecided attempt. The `Refuse` entry then charged that site.
An attempt gets its earlier payers at its decision, so this one had none. Neither rollback mattered.

**Fix.** Such an attempt gets its earlier payers when it is charged, as if it were the last to be decided.

**Test.** `test_commit_of_an_undecided_attempt_costs_the_first_decided_payer`. **Cost.** None. It applies from `rules_version` 3.
