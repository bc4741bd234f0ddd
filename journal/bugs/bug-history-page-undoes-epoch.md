# A delayed history page made a site ask for a second account

**Found by** the simulator: seed 74 of `--preset repairs_with_both_rollbacks`, in the first 400 seeds of that preset.

**Cause.** The coordinator answered a steward's history query and was then rolled back. The page arrived after the site had logged
the epoch, and put the old rollback id back. The site took that for another rollback, so its steward could have deducted the
lost spending twice. On real processes the page would have to arrive within the query's timeout of 1.5 s.

**Fix.** A page counts only if the site has the page's rollback id, or still has the one that it had when it sent the query.
Acknowledgements already had that rule.

**Test.** `test_history_page_of_the_lost_log_does_not_undo_the_epoch`.
