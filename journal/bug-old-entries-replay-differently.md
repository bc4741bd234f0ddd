# Old log entries replayed with another result

**Found by** an independent tester (a model), and by the replay of old simulator logs.

**How it showed.** After an upgrade each replica replays from its own checkpoint, so they diverged:

| Entry of 0.3.0 or earlier | Replayed as | Fix |
|---|---|---|
| A refused `ExtendSchema` that added a pattern | Accepted | A log without an incarnation keeps the old check. |
| A `budget_exceeded` | Its sites in roster order | A request of those versions keeps the old order. |
| A site's `RecordSourceCheck` | An entry in `source_hosts`, which their checkpoints lack | An absent field is `None`, and records nothing. |

**Cause.** The version of the code selected the rule. Now `CoordinatorState.rules_version` does, and a
leader's first entry raises it. That entry also clears old outcomes and normalizes the budget accounts,
whose representation depended on the checkpoint.

**Tests.** `tests/coordinator/test_determinism.py`; `tests/compatibility/test_released_logs.py` replays
logs of all five released versions from seven checkpoints each. The third row was found only when that
comparison came to include the state, and not only the records.

**Cost.** The old rules stay in the code.
