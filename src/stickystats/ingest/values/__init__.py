"""Parses and validates the values of a column."""
