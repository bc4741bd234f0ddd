"""Synthetic data, and the demonstration network."""
