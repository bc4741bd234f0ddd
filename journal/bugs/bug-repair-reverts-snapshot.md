# The status's advice made an old snapshot current

**Found by** an independent tester (a model). After a restore, the status said to publish s1 again. That made
s1 current, and a count was 1,000 instead of 1,400. The status never named s2, whose rows were lost too.

**Cause.** One command had two meanings, to return to a snapshot and to replace its lost rows, and always did
both. The status reported a missing fingerprint only for the current snapshot.

**Fix.** Publishing an earlier snapshot is a *repair* if no replica has its store, or if the site was restored
since it was last current. A repair uploads the rows, changes nothing else, and says so. `--make-current`
overrides that. The status names every live snapshot without rows.

The first idea was to test only for the missing store. But then repeating a repair, after an interruption
for example, would find the store and make the snapshot current. So the repair is logged before its upload.
Never making a bound id current would be simpler, but stewards return to a snapshot in that way.

**Test.** `test_replacing_the_rows_of_earlier_snapshots_keeps_the_current_one` in
`tests/recovery/test_site_backups.py`.

**Cost.** One more option.
