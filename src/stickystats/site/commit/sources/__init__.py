"""Drift confirmation, and the copies of a store."""
