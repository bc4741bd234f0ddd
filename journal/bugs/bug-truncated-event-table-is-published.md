# An event table that lost 99% of its rows was published without a question

**Found by** a trial of a deployment (a model).

**Cause.** The check compared only the patients, the one count in a store's manifest.

**Fix.** The manifest records each table's events, and a table that halves needs `--yes`. For an older store, the check
compares each table's bytes. Bytes alone were rejected, because alignment and dictionaries hide the change in a small table.

**Test.** `test_event_table_that_halves_needs_confirmation`.
