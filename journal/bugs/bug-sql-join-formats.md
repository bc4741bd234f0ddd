# A join of identifiers in two formats lost every event

**Found by.** An independent tester (a model).

**Symptom.** `943 476 5000` and `9.43477E+09` did not match `9434765000`, nor did a double's text `470.0` match `470`.

**Cause.** A key's spelling rules applied only to columns named like one, and typed values were not checked at all.

**Fix.** The rules apply to every comparison of two columns. A spreadsheet's exponent beside long integers is refused, and
so is a float's text beside an integer's.

**Test.** `tests/store/test_sql_misreads.py`.

**Cost.** A join of names that differ only in spaces needs `as_text`.
