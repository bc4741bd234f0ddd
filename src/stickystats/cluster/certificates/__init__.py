"""Renews, revokes and replaces a group's certificates and keys."""
