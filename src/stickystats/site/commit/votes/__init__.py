"""Validates a prepare, and plans each of its votes."""
