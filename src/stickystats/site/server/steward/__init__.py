"""Serves the steward's commands."""
