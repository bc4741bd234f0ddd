# `--sql` accepted rounded floating-point codes

**Found by** an independent tester (a model).

**Symptom.** The OMOP recipe read a float32 `drug_concept_id` of 40163925 as another id.

**Cause.** `parse_integer`, casts and the widening to a common type bypassed `check_float_precision`.

**Fix.** Staging checks each file's own type. The error stops a query that passes the column to `parse_integer` or to
codes.

**Test.** `tests/store/test_sql_inputs.py`.

**Cost.** A maximum per batch of each floating-point column.
