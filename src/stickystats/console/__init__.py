"""Web console."""
