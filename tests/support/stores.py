"""Builds and verifies store directories."""

from stickystats.ingest.load import load_snapshot
from stickystats.store.manifest import StoreMonitor, read_manifest
from stickystats.store.options import LoadOptions


def build_store(schema, sources, directory, options=None, on_progress=None):
    """Call `load_snapshot`, and return the manifest. By default, `A2` and `a2` are two codes."""
    names = tuple(column.name for column in schema.columns)
    options = options or LoadOptions(exact_spelling_columns=names)
    return load_snapshot(schema, sources, directory, options, on_progress)[0]


def verify_store(directory):
    """Hash every file of the store and return its manifest. Raises DamagedStore."""
    manifest = read_manifest(directory)
    StoreMonitor(directory, manifest).verify_files()
    return manifest
