# The OMOP recipe ran out of memory

**Found by.** An independent tester (a model). No release had it.

**Symptom.** 125,000 persons failed with `--memory-limit 512`, and 350,000 sometimes with the default.

**Cause.** The `early_` columns joined every recorded concept with its ancestors a second time, and the
new aggregates over observation periods shared one statement's memory with the lists.

**Fix.** Only concepts up to a person's last early one take part, and `recorded` is a table. The first
change alone did not suffice, and also making the lists a table failed again. The error names `--memory-limit`.

**Test.** `tests/client/test_omop_observation.py`.

**Cost.** None. An export in which most events are early still needs the memory for both joins.
