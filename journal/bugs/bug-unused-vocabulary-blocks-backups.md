# A lost vocabulary kept a daily backup from ever being replaced

**Found by.** An independent tester (a model).

**Symptom.** A superseded vocabulary was deleted, and a repair recovered the schema version that pins it. `backup create` then
refused to replace any file, so the job kept an old ledger.

**Cause.** It refused whenever the new backup lacked a pinned vocabulary, even if the old one lacked it too.

**Fix.** It refuses only if the old file has a vocabulary that the new one lacks. It still exits 1 after writing, and the status still
reports the file. A site may yet publish under that schema version, so no rule can show that the file is never needed.

**Test.** `tests/recovery/test_vocabulary_copies.py`, `test_backup_without_a_pinned_vocabulary_replaces_no_file`.

**Cost.** While a vocabulary is missing, the old backup is read once more.
