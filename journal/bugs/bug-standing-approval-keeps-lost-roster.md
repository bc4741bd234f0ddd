# A standing approval ignored the latest manual approval after a coordinator's restore

**Found by.** An independent tester (a model).

**Symptom.** The stewards had approved a drop, the restore lost it, and they approved the earlier roster again. The next drop
was not approved automatically, so releases waited.

**Cause.** A manual approval replaced the approved roster only with a version as high, and a rollback lowers the version.

**Fix.** Every manual approval replaces it, unless it has the same members and no lower version. The version had also kept
`site offers` from listing the active roster while an approved proposal was pending; it now tests for that proposal.

**Test.** `tests/site/test_standing_approval.py`, `test_manual_approval_after_a_rollback_replaces_a_roster_of_a_higher_version`.

**Cost.** None.
