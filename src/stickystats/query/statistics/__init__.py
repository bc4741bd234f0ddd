"""Canonical statistics: their encoding, validation, cost and description."""
