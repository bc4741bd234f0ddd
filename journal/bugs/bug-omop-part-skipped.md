# `--omop` skipped a part with a word in its name

**Found by** an independent tester (a model).

**Symptom.** `measurement_batch2.csv` was ignored without a message: 25 patients for 60.

**Cause.** The listing refused only the names that it recognised as parts, and ignored the rest.

**Fix.** The rule is closed. A data file is a part by a documented name, is another table of the CDM, or stops the load. All tables
must be in one directory. `vocabulary build` uses the same listing.

**Test.** `test_part_with_another_name_is_never_skipped` in `tests/ingest/test_loader_agreement.py`.
