"""Atomic, sticky, differentially private statistics across hospital sites."""
