# A drop moved a shared draw to another analyst's quota

**Found by** the simulator: seed 80032661 of `keys_with_rollback`, at 435d5486.

**Symptom.** An analyst paid 0.2 for two draws that other analysts' attempts had decided first. Budgets were right.

**Cause.** Two decided requests differed only in the dropped site's snapshot, and became one successor. It took the analyst of one and the
earlier payers of the other. So it could name its own analyst as an earlier payer, and no request was first for the draw. A third request
that was published earlier then paid. The rollback, and the dropped site's settlement, were wrong guesses.

**Fix.** The successor takes both fields from the request that is first for more draws at the remaining sites, which is the one decided first.

**Test.** `test_merged_successor_keeps_the_first_decided_payer`; three of its four cases fail without the fix. It was not reproduced on
real processes. A request that was admitted during the sweep had no attempt yet in a directed test, so it does not become the payer.

**Cost.** None. It applies from `rules_version` 3.
