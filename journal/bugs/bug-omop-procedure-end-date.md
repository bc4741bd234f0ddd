# The OMOP recipe ignored `procedure_end_date`

**Found by** an independent tester (a model).

**Symptom.** A procedure from 2017-12-20 to 2018-02-01 was not in `procedures_365d`: 10 persons for 20.

**Cause.** The recipe followed version 5.3 of the data model, which lacks that column.

**Fix.** The recipe reads the column if the export has it.

**Test.** `test_procedure_lasts_until_its_end_date` in `tests/client/test_omop_observation.py`.
