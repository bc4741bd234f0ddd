"""Encrypted backups of a group."""
