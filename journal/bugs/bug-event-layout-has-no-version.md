# A store with an earlier event layout gave wrong counts

## How it showed

73c236bc added a packed column to each event table. A store built before it still opened.

## Cause

The offsets of the columns follow from the schema and the code, and the store's format number had not changed.

## Fix

The manifest declares `event_layout_version`. An undeclared one [is migrated](bug-event-stores-of-0.7.0.md), and a newer one stops the
replica's boot, as a newer format does. Vocabulary files already declared a format, but no test tied it to their bytes.

## Test

`tests/store/test_layout_versions.py` pins a checksum of each kind of file to its version.
