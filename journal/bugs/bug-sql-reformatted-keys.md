# A join lost keys that were written as Python bytes or rounded floats

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** `b'Z123'`, which pandas writes for a SAS file that it read without an encoding, did not match `Z123`. Nor did
`1.05e+08` match `105000001`, or `1.2345678901234568e+17` its integer. The load succeeded without those events.

**Cause.** No spelling rule knew the bytes form, and the check for rounded keys knew only a spreadsheet's `E+08`.

**Fix.** The bytes form is another spelling of its content, in a query's comparisons and among a load's keys. Any
exponent form with a fraction is refused if another column of the join has integers of that length and its own has none.

**Wrong guess.** R's exact `1.05e+08` beside `105000000` was already refused. Refusing every lower-case exponent would
have stopped joins of two files from R, which are right.

**Test.** `tests/store/test_sql_exports.py`.

**Cost.** A file from R whose only keys of some length are round numbers needs `parse_integer` in the join.
