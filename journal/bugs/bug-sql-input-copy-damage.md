# Damage to the copy of a `--sql` input was published

**Found by** an independent tester (a model).

**Symptom.** One flipped bit gave 999 for 1,000, and the id could not be rebound from the intact source.

**Cause.** The copies were the only temporary files without a checksum.

**Fix.** Each copy's CRC-32 is computed before it is written, and verified after the query's last row. The limit on spilled data is now
computed after the copies exist; before, the two together could use the space that is reserved for the log.

**Test.** `tests/ingest/sql/test_sql_temporary_files.py`.
