# The client accepted a pin on an unknown dataset, and a set of cases

**Found by** an independent tester (a model).

**Symptom.** `pin_snapshot("patient", ID)` pinned nothing, so requests on `patients` followed rotations. A Python
set of `cases` was sent in an order that differs between processes, which is another charged statistic.

**Cause.** The dataset was read only to find its current snapshot. Every collection became a list.

**Fix.** `pin_snapshot` always reads the dataset. Several cases in a set are refused. A set of axes stays valid,
since the server sorts them, and the server refuses edges that do not ascend.

**Tests.** `test_pinning_an_unknown_dataset_is_an_error`, `test_set_of_cases_is_refused`.

A second tester found that `quota=""`, `purpose=b""` and an array as `limit` acted as absent or empty. They are refused
too (`test_quota_must_be_a_mapping`, `test_bytes_and_array_limits_are_refused`).

**Cost.** One call for each pin.
