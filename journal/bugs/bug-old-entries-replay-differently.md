# Old log entries replayed with another result

**Found by** an independent tester (a model), and by the replay of old simulator logs.

**How it showed.** After an upgrade each replica replays from its own checkpoint, so they diverged:

| Entry of 0.3.0 or earlier | Replayed as | Fix |
|---|---|---|
| A refused `ExtendSchema` that added a pattern | Accepted | A log without an incarnation keeps the old check. |
| A `budget_exceeded` | Its sites in roster order | A request of those versions keeps the old order. |

**Cause.** The version of the code selected the rule. Now `CoordinatorState.rules_version` does, and a
leader's first entry raises it. That entry also clears old outcomes and normalizes the budget accounts,
whose representation depended on the checkpoint.

**Tests.** `tests/coordinator/test_determinism.py`; `tests/compatibility/test_released_logs.py` replays
logs of all five released versions from seven checkpoints each.

**What failed.** Comparing states, and not only records, showed that a replayed source check of 0.3.0 fills
a site's `source_hosts`, which that version's checkpoints lack. Treating an absent field as old broke the
replay of 0.4.0, whose entries omit defaults. No entry reads that field and new reports supersede it, so the
comparison omits it for logs up to 0.3.0.

**Cost.** The old rules stay in the code.
