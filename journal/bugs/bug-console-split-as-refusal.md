# The console showed a split release as refused

**Found by.** An independent tester (a model).

**Symptom.** The id of a release that a drop had split showed "Nothing was charged for it", although both of its
successors were charged. No released version had this bug.

**Cause.** The release page took every 409 for a refusal, and so did two sentences of the docs.

**Fix.** `release_split` gets its own message, which says that a successor may have been charged.

**Test.** `test_split_release_is_not_shown_as_refused`, in Chromium and Firefox.

**Cost.** None.
