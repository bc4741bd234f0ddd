# A draft does not choose between readings

## Problem

`schema draft --inputs` always picked one declaration, and at most warned. After the [review](loading-review.md), its
unedited output still gave wrong counts for `3` beside `03`, NDCs of two widths, `Jun-80` among LOINC codes, the date
1860-01-01, a later `1.19E+16` in an `integer`, and the `max` of numbers drafted as `text`.

## Options

| Design | Result |
|---|---|
| Warn | The previous design. The wrong count loads. |
| Draft `ignored` | `*` and `COLUMNS('^dx')` lose the column silently, as in [declared-inputs.md](declared-inputs.md). |
| An inputs file that does not parse until every column is decided | Not built. One mixed column, such as Synthea's `VALUE`, would block every query of the export. |
| `undecided`, refused when a query reads it (chosen) | The view selects DuckDB's `error()` for the column. DuckDB removes an unused column, so nothing is traced. |

Both warnings became `undecided`, as did a few words among numbers, which had stopped every query. The draft's rules are
still heuristics, but where they find two readings they now cost a decision, not a count. NHANES and the five Eunomia
tables have no undecided column.

## Exponents

An `integer` accepts an exponent only if the mantissa reaches the units digit, and the value is below 2^53. The cost is
that R's exact `1e+05` is refused, with the option that prevents it. A rule by letter case was rejected: C's `%g` writes
1,000,001 as `1e+06`. A Parquet float below 2^53 is exact, and loads although Arrow prints it as `1e+15`.

## Wrong guesses

- **That a single fitting code system is safe.** Any 3 to 5 digits fit ICD-9, so ZIP codes that had lost their zeros were
  drafted as ICD-9, while intact ones were not. A column of digits alone with mixed padding is now undecided.
- **That mixed padding always shows damage.** MIMIC's `icd_code` has `0389`, `496` and `E119`. It is accepted if its
  codes prove both ICD versions. `J1815` is no proof, since it is also HCPCS.

## What no draft can see

Damage that leaves no second reading: every code without its zeros, a code truncated to another, or a sentinel among
ordinary values. Such values fit their declaration. The profile keeps 2,000 distinct values per column and two of each
of 10,000 further formats, so it can miss a number in free text.

## The review's clean refusals

All four still need the steward. DATASUS and SPSS need `--key`. eICU's `> 89` and GDC's `'--` are now
undecided, so they stop only a query that reads them, and the fix is a listed line. Loading them unedited would be a
guess: `> 89` as null drops the oldest patients.
