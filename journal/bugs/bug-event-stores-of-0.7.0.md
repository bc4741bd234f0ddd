# The event stores and vocabularies of 0.7.0 did not open

## How it showed

Found by reading, when 3f60734f became the released 0.7.0. The work after it had changed two formats that it took for unreleased.

- A store with event tables and no `event_layout_version` counted as damaged. Every replica of an upgraded site would have
  lost its rows, and refused new releases until the steward published again.
- Vocabulary files had gained an array, `ranked_kinds`. A search in a file of 0.7.0 raised `KeyError`, and the same Athena
  files gave another digest, so a lost vocabulary could not be built again.

## Fix

An undeclared layout is version 1, and the existing migration rewrites it (`store/build/event_layout_1.py`).

| Option | Result |
|---|---|
| Copy the rows, and encode only the events again | No temporary file. But the rows stay sorted, so one more patient changes every later block of events, which version 2 shuffles to avoid. Not built. |
| Shuffle the rows, and move the events through a temporary file | Chosen. Each partition of that file has a checksum. |

The vocabulary's array is removed, so files have the bytes of 0.7.0. That costs speed in one case: a common word in a rare
domain reads each match's kind at a random address again ([figures](../vocabulary.md)).

A replica of 0.7.0 cannot verify a store of layout 2, since its checksum is of parts. It discards the copy and never scans it.

## Test

`tests/compatibility/test_event_migration.py`, on files that 0.7.0 wrote.
