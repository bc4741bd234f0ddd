"""Proposing a schema from source files."""
