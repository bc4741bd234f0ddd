# One export in `labs_1.csv` and `labs_2.csv` was refused, though no row repeated

Found by an independent tester (a model). Hourly readings were split within a patient's day. 0.7.0 loaded them.

**Cause.** The check for overlaps compared stored values, which lack the time of day.

**Fix.** It also compares the start's minute, unless one of the files with equal events has no times.

**Rejected.** Reading `labs_1` as a part trusts versions with such names. Comparing seconds misses a copy that a spreadsheet saved. The rule for corrected copies
still ignores times, since a correction can shift them.

**Cost.** A table of several exports parses its start times twice; not measured. An overlap of under half loads if its times are shifted, as by another time zone.

**Left.** A file is still refused if most of its events are on patients' days that another file has, as in a short last chunk.

**Test.** `test_equal_events_at_different_times_are_no_overlap`.

**Undone, so this bug is open.** That fix let an overlap count twice if one export had another time zone, or noon as a placeholder,
as an independent tester (a model) showed. A refusal is better than a wrong count. The test is marked as expected to fail.

**Since then,** [such chunks load](bug-repeated-events.md) with `--event-id labs=start,code`.
That [no longer holds](bug-event-id-admits-second-export.md) if both chunks have equal stored values on a patient's day.
