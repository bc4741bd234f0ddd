# `--sql` ordered `sty-01` as text, and `replace` missed `88.88`

**Found by** an independent tester (a model).

**Symptom.** `max` preferred the month `sty-01` to `lut-02`, and `replace(v, '8888', 'imaging')` missed the procedure `88.88`, as in 0.5.0.

**Cause.** [Two exemptions](bug-sql-harmless-uses-refused.md), for site codes and for missing-value codes.

**Fix.** The first is removed. The second, which also covered `9999`, applies only if the replacement is empty.

**Test.** `tests/store/test_sql_open_issues.py`.

**Cost.** Ordering `BOS-01` and `NYC-02` needs `as_text`.

**Open.** `replace(v, '8888', '')` keeps `88.88`. That is right for weights with a missing-value code, and wrong for procedures.
Two tests have the same file and query and expect different rows, so a load that accepts the weights is wrong for the procedures.
Refusing both was tried first, and was reported as a bug.
