"""Checks a snapshot's source files, on this host and on others."""
