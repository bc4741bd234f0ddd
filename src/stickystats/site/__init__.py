"""Site ledger, commit participant and steward operations."""
