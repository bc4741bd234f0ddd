# Declared inputs instead of a SQL analyser

## Problem

In 0.6.0 every CSV column reached a query as text, and an analyser traced it through DuckDB's plans to refuse unsafe
uses. It grew from 1,022 to 5,597 lines; the `bug-sql-*.md` entries record its stages, and name tests that were deleted
with it. On 30 model-written probes it refused 8 of 15 clean loads and misread 7 of 15 dirty ones. It had to infer two
facts that only a steward knows: a column's type, and which values mean "missing".

## Options

| Design | Clean probes refused | Dirty probes misread | Lines |
|---|---|---|---|
| Analyser | 8 of 15 | 7 of 15 | 5,597 |
| Prototype with declared types | 0 of 15 | 3 of 15 | 30 |
| Declared inputs, with checks of constants and labels (chosen) | not run | not run | 1,360, and 540 for the draft |

The prototype's three misses are tests in `test_sql_constants.py` and `test_sql_values.py`.

Each input passes the direct load's normalisers, and is copied to typed Parquet files, the only ones that DuckDB can
open. `lock_configuration` fixes the time zone. `references` is an anti join in DuckDB, which can spill to disk.

- **An identifier is always `VARCHAR`.** A type that followed the data would change a query's meaning between exports.
  The cost is that `10` sorts before `9`, so the draft declares a numbered `visit_id` as an integer.
- **A referenced identifier need not be unique.** NHANES has 10,000 rows for 6,779 ids, and a query deduplicates them.
- **A code constant is compared with the codes that occur,** not with its system's syntax. By syntax, every year such
  as `'2024'` is a misspelling of ICD-9's `202.4`.
- **The constant check does not trace.** It refuses `lower(sex) = 'female'` for a declared `Female`. It accepts
  `sex = 'female'` there if the schema declares `female`, since a recoding needs both constants. The profile of
  `site validate` shows that mistake.
- **`optional = true`** replaces `union_by_name`. The OMOP recipe needs it for a column that only CDM 5.4 has.
- **A bound snapshot id** was loaded up to eight times, under earlier versions' rules. Now it is loaded once.

## Measurements

`site validate` in seconds, 4 threads, versions alternating, on a 32-core machine with other load. The join has 8
visits per person.

| Load | 0.6.0 | Declared inputs |
|---|---|---|
| Join, 200 persons, CSV | 2.2, 2.0, 2.0 | 1.3, 1.7, 2.0 |
| Join, 1 million persons, CSV | 15.8, 19.2, 18.3 | 14.4, 16.0, 12.8 |
| The same in Parquet | 11.8, 10.8, 11.5 | 6.8, 7.3, 7.1 |
| OMOP recipe on GiBleed, with an equal fingerprint | 27.6, 29.3, 27.2 | 17.4, 18.8, 18.6 |

Drafting the inputs takes 2.1 s for NHANES, 4.0 s for GiBleed and 14.9 s for the large CSV join. In a serial profile of
that load, 5.2 of 22.5 s are the first pass, which looks for proof of the date order and the decimal separator.

## Wrong guesses

- **That the direct loader was fast enough for events.** It parsed each distinct value in Python, which suits ages but
  not 8 million visit ids. The first draft of the large join took 78 s, 54 s of them to validate. Arrow now converts
  plain numbers.
- **That the draft should declare sentinels null,** so that its file always loads. But `9999-12-31` is a missing date
  of death in one column and an open end in another, where null makes `day <= end_date` false. It now leaves such values
  outside the bounds, and the steward decides.
- **That the draft could ignore a column that one part lacks.** `[*COLUMNS('^dx')]` then lost `dx2`, and counted 0 of 10.
  It now declares the column, so the load stops until it is `optional`.
- **That the old reproductions tested the new path.** 34 of 35 passed at once, many only because their queries named
  undeclared columns. Run again with drafted inputs, they showed the previous mistake, and that a column with both
  numbers and words becomes text, whose `max` is 9.5 and not 10.2. Laboratory results often have both, so the draft
  cannot refuse them. It warns.
- **That no `--null` token should apply to a result.** The error for a result's value advises one. It now applies if
  no input has that column.
- A profile of 20,000 distinct values per column took 11.5 s on GiBleed. With 2,000, and the extremes of each further
  format, the same draft took 4.9 s.
