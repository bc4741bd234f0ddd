"""Analysts, sites, datasets, schemas and rosters. No I/O."""
