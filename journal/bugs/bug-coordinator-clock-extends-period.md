# The coordinator's clock extended a site's period cap

**Found by** an independent tester (a model), on running clusters.

**How it showed.** With the coordinator two minutes ahead at midnight, a daily cap counted the previous day too. After one
reading far ahead, it did so every day.

**Cause.** Spending was dated with the highest day that the coordinator had ever sent.

**Fix.** Its day dates only the spending of that day at the site, and only if it is over an hour ahead.

**Tests.** `tests/site/test_spending.py`. A coordinator's clock that was ahead now has its own test, in which later spending
leaves the period on time.
