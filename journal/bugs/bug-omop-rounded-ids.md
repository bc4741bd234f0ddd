# Ids that a float had rounded loaded

**Found by** an independent tester (a model).

**Symptom.** Visit ids above 2^53 in a float column matched no visit: 0 patients for 50.

**Cause.** `--omop` and `vocabulary build` each had their own parser, which refused only a capital `E`.

**Fix.** `values/ids.py` casts plain digits, and passes any other text to the parser of `integer` columns. It also refuses `9007199254740994.0`,
which pandas writes below 10^16. R's `4e+06` is now refused, as in a direct load, since `%g` writes that for 4,000,001 too.

**Test.** `test_error_names_the_field_and_keeps_the_event` in `tests/ingest/omop/test_fields.py`, and `tests/ingest/test_loader_agreement.py`.
