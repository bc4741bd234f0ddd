# One CSV column meant two definitions

**Found by** an independent tester (a model): `analyst/csv_merges_definitions`. In a release that was read by its id, `condition1`
was diabetes in one statistic and hypertension in another, and neither the CSV nor `derive` defined it.

**Cause.** Names were generated per statistic, and tables were joined by name. Only the text of `show` printed the legend.

**Fix.** The names of a release are generated together. A table carries the definitions that it uses, and every output has them: beside
a CSV, on standard error.

**Test.** `test_generated_name_has_one_meaning_and_is_defined_in_each_output`
