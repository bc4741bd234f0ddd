# An OMOP export's directory name changed its fingerprint

**Found by** an independent tester (a model).

**Symptom.** The same files had another fingerprint in a directory named `events`, `persons` or `visits`.

**Cause.** A directory is a view if the query has its name as any identifier, and the recipe listed every view in
`source_tables`. Without that column, 162 directory names gave one fingerprint. The names of the 7 optional tables were refused.

**Fix.** The recipe lists only the tables that it reads.

**Test.** `tests/client/test_omop_observation.py`.

**Cost.** To publish such a snapshot again under its id, use the recipe of its first load.
