# The console spent a site's remaining budget without asking

**Found by** an independent tester (a model).

**Symptom.** One site had paid for a count and had no budget left. After another site's rotation, the same count cost
all of that site's remaining budget, and no confirmation opened.

**Cause.** The console took the smallest remaining budget, and then omitted it because it was 0.

**Fix.** It takes the smallest one above 0.

**Test.** `test_exactly_a_tenth_of_the_budget_needs_a_confirmation` in `tests/console/test_spending.py`.

**What failed.** The first fix used `Number.isFinite`, which is false for a quota's amount, a string. That hid the
quota's share and its confirmation, as `test_refusal_and_share_follow_a_change_of_the_quota` showed.
