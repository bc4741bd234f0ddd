# With `--event-id`, a second export with new ids counted twice

**Found by** an independent tester (a model), as a regression of [the rule for repeated events](bug-repeated-events.md).

**Symptom.** A second ETL run added its shards to an OMOP table, and 4,000 events loaded for 2,000. So did two exports in different time zones under
`labs=start,code`, and a Parquet UUID beside its text. Ids that differed only in case were refused as equal.

**Cause.** A declared id replaced every comparison of values. The wrong guess was that checking the id on every row makes the option safe to leave in a
script; it is safe only if no export changes the id. The hash also lowercased all text, and read a UUID's bytes and its text as different ids.

**Fix.**

- With a declared id, a file is refused if over half of its events have the same stored values as an event in another file. Such files need
  10 of those events in total, so many small shards are refused too. This also covers ids that a spreadsheet rounded.
- An id that includes `start` changes with the time zone, so under it one such event suffices.
- Text of 32 or more hexadecimal digits is hashed as its bytes. Other ids keep their case. The first version decoded only UUIDs, and
  trimmed the bytes, so another tester's SHA-256 ids in two cases counted twice, and sequential UUIDs were refused as equal.
  The second ignored every hyphen, which made long composite ids equal.
- The errors name a merge, or a split by patient, wherever that is a remedy.

**Rejected.** Exempting events with different times of day, or converting explicit offsets to UTC: an export without offsets can still be in
another time zone. A threshold of 90% would miss a second run that remaps a fifth of the codes.

**Left.** Repeats with new ids load if they are in one file, have corrected values, or are at most half of each file
(`test_repeat_with_a_new_id_is_refused`, an expected failure). Separate events can have the same bytes. An OMOP id of `TABLE_start_datetime` and a
concept gets only the first rule.

**Test.** `test_second_export_with_new_ids_is_refused`, `test_start_in_the_id_does_not_admit_an_overlap_in_another_time_zone` and
`test_uuid_has_one_hash_as_text_and_as_bytes`. Five tests loaded files whose values mostly repeated under distinct ids, which is this bug's input.
They now repeat a minority, or expect the refusal.

**Cost.** Random shards of mostly repeated values, such as hourly readings, need a merge or a split by patient
(`test_equal_readings_of_one_day_may_be_in_two_files`, an expected failure). A table of several files with a declared id is sorted once more.
`benchmarks/event_load.py --shuffle` with 25 million events, on 4 threads of a shared machine, in three alternating runs, took 477, 481 and 546 ns of
CPU time per event before, and 558, 584 and 622 after. Peak memory was 867 to 916 MiB, and 875 to 914.
