# A slow publication replaced a newer snapshot without confirmation

**Found by** an independent tester (a model).

**How it showed.** February's rows were published during the upload of January's. January's older
and fewer rows then became current, without the usual question.

**Cause.** `site publish` compared its rows with the snapshot that was current when it started.

**Fix.** The command names that snapshot in `expected_snapshot`, and the state machine refuses it if
another is current. The command then compares again, asks if needed, and resubmits. Old log entries
lack the field, and apply as before.

**Test.** `test_overtaken_publication_is_compared_with_the_new_current_snapshot` in
`tests/site/test_rotation.py`.

**Cost.** One more log entry each time a publication is overtaken.
