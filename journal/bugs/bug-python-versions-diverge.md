# Replicas on different Python versions diverged

**Found by** an independent tester (a model).

**How it showed.** A column name with a letter of Unicode 15 was accepted on Python 3.13 and refused on
3.11, where later releases were then 404.

**Cause.** `decode_schema` runs in `apply`, at the coordinator and at sites, and used `\w` and `str.lower`.

**Fix.** Only a schema file is checked with the interpreter's Unicode database. An encoded schema is checked
against fixed ranges, which exclude punctuation in ASCII, controls and invisible characters. Its names are
compared without case only within Unicode 3.2, whose database Python freezes.

**Test.** `tests/coordinator/test_determinism.py`.

**What remains.** `site policy --forbid` matches a column with `str.lower`. That differs between versions
only if the steward spells a letter that Unicode 16 added in the other case than the schema does.
