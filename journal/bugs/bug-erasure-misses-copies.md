# `site erasure` printed "erased" while rows remained

## How it showed

Independent testers (models) found five cases: an unlistable `stores` directory, a killed upload
before `site retire`, a cancelled fetch, a killed build in another copy of the site's directory, and
a rolled-back ledger.

## Cause

A replica deleted what it knew to be retired, and never checked what was left. `Path.glob` hid
errors, and cancelling a fetch did not wait for its threads.

## Fix

After deleting, a replica lists its stores and uploads, and fails for any that belongs to no live
snapshot. It also needs the leader to have seen the coordinator's ledger position. Commands record
their build directory on the replicas before they write to it, and `site erasure` deletes or names
each one.

Reading showed a related loss: a rolled-back site that had not reached the coordinator deleted the
stores of its lost publications as abandoned. That now needs the same confirmation.

## Test

`tests/site/test_erasure.py`, `tests/site/test_stores.py` and `tests/site/test_store_services.py`.

## Cost

An erasure fails during a publication, and while a new leader has not reached the coordinator.

## Rejected, and what remains

A build that 0.5.0 left on a machine with no replica has no record; `site erasure` finds it only
when run there.
