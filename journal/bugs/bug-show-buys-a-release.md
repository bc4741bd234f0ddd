# `show` with a request file could buy a release

**Found by** an independent tester (a model): if a cohort's author saved a version between the command's estimate and
its request, `show` paid for the new cohort. No released version had it.

**Cause.** Both calls resolved the name.

**Fix.** `fetch_saved_release` resolves names once. Also, `"saved_cohort": null` got 400, because only a body with a
name lost that field; now every body with the field does.

**Tests.** `test_reading_a_request_file_charges_nothing_after_a_new_version` and `test_null_saved_cohort_is_no_cohort`.
