# The console dropped the refusal of a confirmed release

**Found by.** A review (by a model).

**Symptom.** If a snapshot was retired while the confirmation was open, Spend sent nothing, and the refusal
vanished at the next poll.

**Cause.** The refusal was shown only as part of the pinned estimate, which the next, unpinned estimate
replaced.

**Fix.** A submission that ends in a foreseen refusal reports it as its own error, which stays until the next
edit or submission.

**Test.** `test_refusal_during_the_confirmation_stays_on_display`, in Chromium and Firefox.

**Cost.** A refusal that persists is shown twice.
