# A corrected export beside its original counted every event twice

**Found by** an independent tester (a model), in the fix that accepted disjoint parts with similar names. `labs.csv` beside `labs.parquet`
loaded 1,200 events for 600, if one stored column or the time of day differed.

**Cause.** Names counted only if 2% of the events were equal in every stored value and in their time of day.

**Fix.** Two files whose names differ only in the format, or in a marker such as ` (1)`, are compared by patient and start alone. Refusing
such names outright would refuse the disjoint parts again.

**Test.** `test_file_with_a_copys_name_is_compared_by_patient_and_start`
