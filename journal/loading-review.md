# Review of declared inputs, round 1

The reviewer is a model that wrote none of the loader. It wrote 30 probes from the documentation, before reading the
implementation. Eunomia and NHANES are the public files. The others have generated rows in the layouts of Synthea,
MIMIC, PCORnet, i2b2, REDCap, CMS, flattened FHIR, PostgreSQL, SAS, SQL Server and Spark, mostly from memory. 24 ran
through `--sql --inputs`, and 6 directly. Each used an unedited draft, and compared the profile of `site validate` with
counts or ranges computed in Python. A dirty probe used the draft of its clean export.

## First score: the target of at most one clean refusal was missed

| Probes | Right | Refused | Wrong |
|---|---|---|---|
| 15 clean | 11 | 4 | 0 |
| 15 dirty | 0 | 15 | 0 |

| Refused clean probe | Cause | Now |
|---|---|---|
| PCORnet | The row id `DIAGNOSISID` was drafted as ICD-10. | Right |
| PostgreSQL | `{E11.9,I10}` was drafted as a category. | Right |
| FHIR | The probe's error: it used a header that the draft renames. Corrected, it **counted 0 of 100**, because `subject.reference` was drafted as text. | Right |
| Synthea's observations | `VALUE` has numbers and one phrase, and is drafted as a number. | Refused until the steward declares `text` |

The first fix for arrays caused a wrong count: under the drafted `pattern = ".+"`, a literal is one code. The drafted
pattern now excludes a leading bracket.

The dirty exports were also drafted themselves. Two then gave wrong counts with values that fit the draft: SNOMED codes
written as `1.58E+07` (97 of 100), and ICD-9 codes without leading zeros (0 of 67). Round 2 fixed both.

## Decisions

- **`sex = 'female'`** was accepted for an input's `Female` if the schema declared `female`. Refusing the schema's spelling
  everywhere would refuse ordinary recoding, so it is accepted only if it always follows `THEN` or `ELSE`.
- **Numbers with many words** stay text, with a warning. `max` then orders them as text. Drafting them as `ignored` would
  refuse every table of mixed observations. This is not fixed.
- **The threshold for ICD codes without a point** was 0 below 10,000 rows, so one patient decided an observable refusal.
  It is now 50 rows plus keyed Laplace noise of scale 10, which supersedes the choice in code-systems.md. By calculation,
  one patient changes the probability by at most 5 points, a column without ICD refuses for 0.3% of keys, and 100 rows
  without a point are missed for 0.3%. A smaller epsilon would miss larger snapshots.

# Round 2

Another model wrote 30 new probes before reading the implementation, with the same harness. 23 ran through
`--sql --inputs`, and 7 directly. One uses Eunomia's public condition and ancestor tables. The others have generated rows.
The columns of eICU, UCI's diabetes data and UK Biobank's `hesin_diag` were checked against public repositories. CPRD,
SDTM, GDC, CMS RIF, MEDS, BigQuery, DATASUS, pandas, SPSS, R and a stroke table are from memory.

## First score: no value outside its declaration loaded, but the target for clean probes was missed again

| Probes | Right | Refused | Wrong |
|---|---|---|---|
| 15 clean | 11 | 4 | 0 |
| 15 dirty | 0 | 13 | 2 |

The harness first marked one of the 11 as wrong, since it expected the text `18.0` for `18`.

| Probe | Result | Now |
|---|---|---|
| DATASUS and SPSS, clean | The draft asks for `--key`, and names the right column. | Unchanged. Right with `--key`. |
| eICU, clean | The age `> 89` is no integer. | Unchanged. Right if declared `text`. |
| GDC, clean | The marker `'--` is no integer. | Unchanged. Right if declared null. |
| NDCs without leading zeros | **45 of 50,** since the drafted `text` accepts them. | Refused: the draft declares a zero-padded column's width. |
| CPRD's `medcodeid` as `1.1905E+16` | **72 of 75,** since the drafted `integer` accepts it. | Unchanged. R writes the exact 100000 as `1e+05`, so an exponent proves no loss. |

Each clean refusal asks for a fact that the steward has, and takes one option or one line. Adding those two key names and
that marker to the draft's lists would only fit the probes. Three dirty probes shared an export with a clean refusal.
They were run again after the steward's edit, and were refused for their own values.

## Drafts of damaged codes

A draft took a system only if 95% of distinct codes fitted it. Otherwise, or if several fitted, it declared `text` or a
pattern that accepted nearly anything. A simple majority was rejected: NDCs without a leading zero fit SNOMED, and a mixed
ICD column fits one version, so clean exports would fail. Now texts that are malformed in any system do not count,
and a drafted pattern has only the punctuation of the other codes. That refuses both of round 1's cases, and `E112 I219`.

A draft of an already damaged export still accepts damage that looks like data. Of both rounds' 30 dirty exports, five
then give a wrong count: `medcodeid`, NDCs of two widths, the categories `03` and `3`, LOINC's `8480-6` as `Jun-80` among
three distinct codes, and the date 1860-01-01. A sixth draft omits its damaged date column, and says so.

## Round 1's fixes

- The rule for `THEN` and `ELSE` refused the correct `if(ward = 'ICU', 'icu', 'er')`, and a command-line test failed.
  It now covers the results of conditional functions too.
- The draft took one array literal as proof of a list, so R's intervals `[0,10]` and `(10,20]` became codes. Most values
  must now be literals.
- The noisy threshold was reviewed by reading, with no fault found. One added or removed row changes the compared
  difference by at most 1, and the site's key fixes the noise for the snapshot.

## Differential fuzz against 0.6.0

2,183 generated CSV and Parquet files of up to 5 rows, with random options, were loaded directly by both versions.

| Result | Files |
|---|---|
| Equal fingerprints | 1,121 |
| Both refuse | 888 |
| Keys of mixed formats, now refused | 55 |
| Codes without a declaration, now refused | 30 |
| Codes now accepted: array literals, and texts that a loose pattern admits or `--invalid null` drops | 80 |
| Dates with U+202F before `PM`, now read | 9 |

No number differed. One difference was a regression: under a pattern alone, `--invalid null` dropped `e11.9`, which
0.6.0 refused. A code that matches in another letter case stops the load again.

# After round 2

No third round was run. The probes' files were not kept, so the four clean refusals of round 2 were rebuilt from the
table above, with 100 generated rows each. **All four are still refused** under an unedited draft, each with its fix.

| Probe | Rule that would load it | Why it was rejected |
|---|---|---|
| DATASUS, SPSS | Take the only unique column as the key. | It may number admissions, and then the privacy guarantee covers an admission. |
| eICU's `> 89` | Declare words among numbers null. | That drops the oldest patients. |
| GDC's `'--` | Declare text without a letter or digit null. | `++` is a dipstick's result, and `*` a suppressed count. |

## Other refusals of clean files

**R's exponents.** Three rules were considered, and the last was built.

| Accept an exponent if | Counterexample |
|---|---|
| It is R's spelling: lower case, and shorter than the digits | C's `%g` writes 1,000,001 as `1e+06`, and 123,000,400 as `1.23e+08`. |
| The column has a plain integer with as many digits | Both rounds' damaged codes were 3 rows among intact ones. |
| It is R's spelling, and below 1,000,000 | Only a format with one significant digit, such as `%.0e` |

So `1e+05` to `9e+05` load. R's `1e+06` has the same bytes as a rounded value, and stops the load with its fix.

**Values outside a drafted schema's bounds** still stop a load. A draft that accepts them must publish or erase them, as
[bug-draft-erases-values.md](bugs/bug-draft-erases-values.md) proves. An inputs file is private, and covers every row.

**Parquet structs and durations** are flattened by the reader, into `STRUCT.FIELD` and `COLUMN.seconds`. Every kind of
load then declares and checks them as plain columns. Input types for `STRUCT` and `INTERVAL` would have needed their own
bounds, null tokens and drafts. A map's keys are data, so they cannot be headers without a pass over the file. As two
`codes` columns, its keys and values would be sorted separately. It is therefore JSON text, which a draft leaves `undecided`.

## Respelled files

A table of 40 persons and one of 80 events were saved with other separators, quoting, line ends, letter case, dates,
numbers, titles and empty rows, and with damaged values. The loads were compared by fingerprint. None needed a fix.

| Load | Variants | Equal | Refused with the cause | Content changed and still valid |
|---|---|---|---|---|
| Direct | 75 | 42 | 32 | 1 |
| `--sql --inputs` | 75 | 41 | 33 | 1 |
| Event table | 72 | 41 | 29 | 2 |

The query's further refusal is an undeclared extra column.
