# A damaged manifest or an unreadable cache file stopped every start

## How it showed

Independent testers (models) changed `"format":4` to 5, and failed reads of `verified-sources.v1`
and an upload record.

## Cause

No checksum covers the format number, and any unknown one meant a newer version. Only malformed
content of the cache files was tolerated.

## Fix

The next store format will be 10 or above, which one damaged byte cannot produce; other unknown
numbers are damage. An unreadable cache file is ignored.

## Test

`test_newer_store_is_refused_and_a_damaged_one_is_not` in `tests/site/test_stores.py`, which now
uses format 10 as the newer one, and `tests/site/test_store_services.py`.

## Cost

None.

## Rejected, and what remains

A checksum over the number would not help the manifests that exist.
