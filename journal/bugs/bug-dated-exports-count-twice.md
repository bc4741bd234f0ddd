# Dated or versioned exports were read as parts, and counted twice

Found by an independent tester (a model). `data_20240105.csv` and its corrected copy `data_20240205.csv` gave 1,200 events for 600.

**Cause.** The pattern of part numbers also matched a date after `data_` or `part1_`, a time such as `003012`, and the end of `v1.1` or `2024.01.05`.

**Fix.** A number after `data_` has at most 3 digits, one after `part` does not start with a year and a month, and `.N` must not follow a digit. Files with an unlabeled number are parts only if their names' other numbers are equal.

**Rejected.** Requiring otherwise equal names alone still accepts two times of one day. A limit on the digits after `part` excludes row offsets, as in `part-2000000`.

**Cost.** `data_1000.csv` and `labs_2024_0001.csv` are no parts. They are compared in full, and need `part` in their names if they share events.

**Left.** Hive partitions such as `extract_date=2024-01-05` are parts, so a corrected copy among them loads.

**Test.** `test_corrected_copy_is_refused_under_any_name`.
