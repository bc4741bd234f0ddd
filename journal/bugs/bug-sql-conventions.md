# A query parsed text with another file's conventions

**Found by.** An independent tester (a model).

**Symptom.** `1,250` loaded as 1250 because another table had `25.3`. `20.000 IE` loaded as 20. The
typed decimal 1.250 became 1250, the float32 6.95 rounded down, and a `decimal(38,0)` part rounded other
parts to integers.

**Cause.** The result was examined as if it were one file, parsers used one convention for all inputs,
and DuckDB chose the common type of parts.

**Fix.** The plan tracer reports the input columns that reach each parser and result column. Each file's
column has its own evidence, and all with ambiguous values must agree. Staging chooses a lossless common
type, and writes typed numbers in a spelling with one reading.

**Test.** `tests/store/test_sql_misreads.py` and `tests/store/test_load_properties.py`.

**Cost.** Parts that prove opposite conventions load directly, but not through one query. A part without
its own proof needs the option.

**What failed.** Typed numbers that staging had formatted counted as proof of their file's separator.
Two of 400 seeds showed it.
