# A replica without a usable store kept the leadership

## How it showed

Independent testers (models) saw two replicas with full disks pass the leadership to each other 130
times in 30 s, and a leader without space for its migration postpone every vote.

## Cause

The transfer named no successor, and Raft's choice ignores stores. A store whose migration failed
counted as ready.

## Fix

The leader names a peer that has just offered the store, or that confirms that it can scan it. An
unmigrated replica is not eligible. `waiting_for` now names a site that postpones its vote.

## Test

The two tests of a leader in `tests/site/test_store_services.py`.

## Cost

None measured.
