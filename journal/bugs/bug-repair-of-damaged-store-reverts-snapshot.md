# Repairing a damaged earlier snapshot made it current

**Found by** an independent tester (a model).

**How it showed.** A data file of an earlier snapshot was damaged on every replica. The steward published it again, as the status
said. It became current, and a count was 1,000 instead of 1,500.

**Cause.** `site publish` took a readable manifest as proof of intact rows, and so took the repair for a deliberate return.

**Fix.** It asks every replica to verify the store, and only restores the rows unless one could already serve them.
A second tester (a model) found that the first version took an unconfirmed migration as intact, and waited for ever for a stalled
verification. `tests/site/test_snapshot_repair.py` covers both. A third found that a missing current store then prevented a return
to an intact earlier one: `tests/recovery/test_return_to_earlier_snapshot.py`.

**Test.** `test_replacing_damaged_rows_beside_an_intact_manifest_keeps_the_current_snapshot` in `tests/recovery/test_site_backups.py`.

**Cost.** Publishing an earlier snapshot waits up to 20 s for a replica that does not answer. Returning to one that is still being
verified needs `--make-current`.
