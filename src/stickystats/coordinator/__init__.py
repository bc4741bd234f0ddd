"""Admission, commit driver and HTTP API."""
