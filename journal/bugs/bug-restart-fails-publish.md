# A rolling restart failed a running publication

## How it showed

An independent tester (a model) ran `cluster restart` during an upload.

## Cause

The first closed connection was final for a replica, so two restarts counted as a lost majority.

## Fix

Until a majority has the store, an upload to an unavailable replica starts again, for up to
`--timeout`.

## Test

`test_upload_survives_a_restart_of_every_replica` in `tests/site/test_store_services.py`.

## Cost

A publication without a majority fails after the timeout instead of at once.
