"""Reservations and charges, in budgets and in quotas. No I/O."""
