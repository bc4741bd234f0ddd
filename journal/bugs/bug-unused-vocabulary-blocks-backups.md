# A lost vocabulary kept a daily backup from ever being replaced

**Found by.** An independent tester (a model).

**Symptom.** A superseded vocabulary was deleted, and a repair recovered the schema version that pins it. `backup create` then
refused to replace any file, so the job kept an old ledger.

**Cause.** It refused whenever the new backup lacked a pinned vocabulary, even if the old one lacked it too.

**Fix.** It refuses only if the old file has a pinned vocabulary that the new one lacks. The exit status and the status's problem need
a vocabulary in use (`list_used_schemas`). A wrong guess: that no rule can show a version to be unused, since a site may yet publish
under it. A new snapshot always gets the site's latest approved version, which the coordinator knows.

**Test.** `tests/recovery/test_vocabulary_copies.py`, and `test_schema_is_in_use_while_a_site_can_publish_or_answer_under_it`.

**Cost.** While a vocabulary is missing, the old backup is extracted, once for both comparisons. A lost vocabulary is not reported if
only saved releases, or a pin that has kept a version which none of the unretired snapshots has, still need it.
