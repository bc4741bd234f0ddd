# A repair exited 0 although a published release was lost

**Found by** an independent tester (a model).

**How it showed.** The coordinator and one site were restored to before a release. `cluster reconcile --repair` exited 0,
and the release was 404.

**Cause.** A commit that one member's audit trail lacked counted as never published, also if that member had lost time.

**Fix.** A site states whether it has lost time. If only such sites lack a commit, the repair reports it and exits 1.

**Test.** `test_budget_is_not_spent_twice_after_both_sides_are_restored` in `tests/recovery/test_site_backups.py`.

**Regression.** Another tester (a model) saw every repair exit 1 for a partial commit long after the site's lost time. That also kept
the recovery open, so the reporting site stayed trusted. A vote that follows the site's last lost time now shows that the site never
committed, and the report no longer keeps the recovery open: `test_earlier_lost_time_does_not_make_a_partial_commit_a_lost_release`.

**Second regression.** An independent tester (a model) saw a repair exit 0 although a published release gave 409. Its attempt was open
on the old disks, so one rolled-back site voted on it again after its lost time, and another refused it. A vote on a reopened attempt
no longer counts: `test_second_vote_on_a_reopened_attempt_does_not_hide_a_lost_release`.

**Cost.** Each later repair reports a commit of the lost time too, also if it was never published, until its request is sent again
with the same network snapshot. If that is impossible, as after a retirement, every repair exits 1.

**Third regression.** Another tester (a model) then restored the coordinator once more, to a backup from before that request. That
backup lacked `reopened_attempts`, so the repair exited 0 and the release was 404. The coordinator now sends the last attempt number
from before its rollback, and the site stores it in its `time_unaccounted` event. A vote on an attempt up to that number does not
count. The last test shows it with `is_restored`. It cost one optional field in three messages and in `CheckCoordinator`.
