# Grouped windows made a request slower, or too costly

**Found by** an independent tester (a model). No released version had it.

**How it showed.** 40 exclusion criteria with equal bounds had 16 times their former work, and 80 were refused for their memory.

**Cause.** Windows with equal bounds were grouped even if their events needed separate scans. The concatenation of k scans can have
k times `max_events` elements. A merged scan can also cost more, where its parts were shared with other criteria.

**Fix.** Only windows that one scan serves are grouped. A request with such a merge is planned with and without merges, and takes the plan
with less work. So those requests take twice as long to plan.

| Work, relative to the planner before these rewrites | Above 1.05 | Maximum |
|---|---|---|
| 553 definitions of the PhenotypeLibrary | 7, now 0 | 1.27, now 1.011 |
| 1,800 random definitions | 16, now 2 | 2.15, now 1.22 |

The remainder comes from the rewrites that are always applied: the ranks of limits and the tests without a count. None of these
definitions is newly refused.

**Test.** `test_equal_bounds_cost_no_more_than_distinct_bounds` in `tests/store/events/test_existence.py`.
