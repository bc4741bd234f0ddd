# Overlapping files and corrected copies counted twice

Found by an independent tester (a model). `labs.corrected.csv`, `archive/labs.csv` or `labs copy 2.csv` beside `labs.csv` gave 1,200 events
for 600. The same check refused `part (1).csv` and `part (2).csv` with two analytes of the same days. Files that overlapped by under half loaded.

**Cause.** The check guessed from a list of names that copies have, and from a sample. Every unlisted name was trusted.

**Fix.** The list now names what is trusted: numbered parts of one directory, and Hive partitions. All events of any other files are compared, in
one more pass over the partitions. One event in two files stops the load, and so does a file most of whose patients and starts another file has.

**Options.**

| Option | Outcome |
|---|---|
| Count an event once if several files have it | Rejected. It loses events that the source repeats, and does nothing for a corrected copy. |
| No exemption for parts | Rejected. Randomly sharded exports share days and repeated events, and would have to be merged into one file. |
| Accept files whose code and another column differ | Rejected. A copy that converts a unit and its code looks like another analyte. |
| Compare the rate of equal events between files with that within files | Rejected. Round-robin sharding has none within a file. |

**Cost.** Files of the same days with other names, such as `sodium.csv` and `potassium.csv`, must be renamed. So two cases of the existing tests changed:
`test_order_and_fingerprint_depend_only_on_rows` names its overlapping files as parts, and an earlier version gets the new message.

**Left.** Declared parts are still only sampled, and one file can repeat an export. A partial overlap in which every repeated row was corrected loads.

**Test.** `tests/ingest/events/test_overlapping_files.py`
