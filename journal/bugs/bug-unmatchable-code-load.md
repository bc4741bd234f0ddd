# Codes that no filter matches were loaded

**Found by** independent testers (models).

**Symptom.** `470.0000000000` from a Parquet decimal, `470.0` from CSV, `250.00 Diabetes`, `E11.9~I10` and
`E11.2†` loaded as codes, so counts were too low. `.a` and `character(0)` counted as having a code.

**Cause.** Only floats were cast to integers. The rules listed separators and markers, and accepted the rest.

**Fix.** A whole decimal loads as an integer, and a fractional one stops the load. A code that starts as ICD
with a point may continue only with letters, digits and points, so no list of separators applies there. The
markers of Stata, SAS, R and Excel are known. A column in which only zeros follow a point stops the load. That
check reads the source's spelling in all files, since `ignore_characters = "."` turns `470.0` into `4700`.

A rule on single values failed: `250.0` is ICD-9, and a rule for four or more zeros refused a valid request.

**Test.** `tests/store/test_code_spelling.py`, directly and through `--sql`.

**Cost.** An ICD-9 column in which every code with a point ends in `.0` needs `--exact-spelling`. A column whose
only code with a point has two zeros, such as `250.00`, is still read as ICD-9. The markers remain a list.

**Rounded floats.** A later tester loaded 44054006 from a 32-bit float, as 44054008. A float that is too large
for its type to hold every integer now stops the load.
