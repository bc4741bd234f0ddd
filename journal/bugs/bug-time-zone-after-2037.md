# Zoned timestamps after 2037 could load one day early

**Found by** an independent tester (a model).

**Symptom.** Midnight of 1 July 2099 in Berlin loaded as 30 June.

**Cause.** Arrow applies no daylight saving time after 2037.

**Fix.** `convert_to_local_time` takes later offsets from `zoneinfo`.

**Test.** `tests/store/test_sql_inputs.py`.

**Cost.** One call per distinct quarter of an hour in a batch, from 2037 on. A snapshot whose dates change needs a new
id.
