# `Vocabulary` could not read ids that were written as floats

**Found by** an independent tester (a model).

**Symptom.** `4180628.0` from pandas or `4e+06` from R raised an Arrow error that named no file, although the OMOP recipe
loads such an export.

**Cause.** The text was cast directly to a 32-bit integer.

**Fix.** If that fails, it is read as a float, which must be a whole number in that range. Excel's rounded `4.59E+07` is still
refused. Every such error names the file and the column.

**Tests.** The last two in `tests/client/test_concept_sets.py`.
