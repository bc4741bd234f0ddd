# The catalogue's work limit hid matches

**Found by.** An independent tester (a model). No released version had this bug.

**Symptom.** On a category of 20,000 values, `zip <> '00001'` listed none of 8 matching releases, each of which also
had 49 filters with an OR on other columns.

**Cause.** Each OR was charged the size of the searched condition, even if no truth table was built for it. So 13 of
them reached the limit for one release.

**Fix.** An OR that does not restrict the searched columns is not charged the condition's size.

**Test.** `test_large_condition_is_charged_only_for_its_truth_tables`.

**Cost.** None. ORs that do restrict the column can still reach the limit, which `docs/api.md` states.
