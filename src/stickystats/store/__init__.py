"""Ingest, snapshot files and scan."""
