# Restored charges were dated today, and their releases had no audit record

**Found by** independent testers (models). Charges of day 0 and day 40, restored on day 80, filled a 30-day
cap until day 110. The audit trail showed only batches of restored statistics, with no release or analyst.

**Cause.** The coordinator's catalogue had neither time nor requester, and the restore compared only draws.
A release that cost the site nothing was not restored at all.

**Fix.** The coordinator records the time of the votes, the analyst and the purpose beside each catalogue
entry, and gives them only to the sites of that release, which had received them with the prepare. The restore
compares the catalogue with the audit trail, and logs each missing release with its charges, in order.
A date in the future counts as today. The event is not a `commit`, because a site resends values for those.
See also `bug-restored-charges-use-another-clock.md` and `bug-restored-site-hides-lost-release.md`.

**Test.** `test_restored_releases_keep_their_dates_and_audit_records` in `tests/site/test_site_restore.py`.

**Cost.** One small record per release at the coordinator, and `site restore` reads the whole audit trail.
Releases from before 0.6.0 have no date, and count from the day of the restore, which is the safe side.
