# `0001-01-01` loaded as 2001-01-01

**Found by.** An independent tester (a model).

**Symptom.** 90 of 100 living patients got a date of death, also from a typed Parquet date. Separately,
`24-Jan-15` ignored `--date-order ymd`.

**Cause.** The parser checked the length of the day and the year, but not of the month, so `0001` was
January. It dropped the year-first reading of a named month before it saw the option.

**Fix.** A numeric month has at most two digits, and the parser gets the declared order. A typed date
still passes through its ISO spelling, which now has one reading in every year and under every option.

**Test.** `tests/store/test_misreads.py`, `test_iso_date_has_one_reading_in_every_year` and
`test_year_one_is_outside_the_bounds`.

**Cost.** None.
