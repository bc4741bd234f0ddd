# `--sql` failed with the lowest allowed DuckDB

**Found by** an independent tester (a model). No released version has this bug.

**Cause.** DuckDB 1.5 applies the cast in `value IN $literals::VARCHAR[]` to the whole comparison, so `WHERE code = 'I10'` failed.
CI installs only the newest version.

**Fix.** The check calls `list_has`. The lowest version is 1.5.6, since 1.5.0 has internal errors in other checks.

**Test.** The existing tests of `--sql`, run with 1.5.6. Two of them fail there without a wrong result: one query is refused with
another message, and one cast that 2.0 gets wrong is correct.
