"""Local cluster launcher and synthetic data."""
