"""The one order in which requests are checked against budgets, quotas and rosters. No I/O."""
