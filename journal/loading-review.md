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
written as `1.58E+07` (97 of 100), and ICD-9 codes without leading zeros (0 of 67). Both remain, and a declared `system`
refuses both.

## Decisions

- **`sex = 'female'`** was accepted for an input's `Female` if the schema declared `female`. Refusing the schema's spelling
  everywhere would refuse ordinary recoding, so it is accepted only if it always follows `THEN` or `ELSE`.
- **Numbers with many words** stay text, with a warning. `max` then orders them as text. Drafting them as `ignored` would
  refuse every table of mixed observations. This is not fixed.
- **The threshold for ICD codes without a point** was 0 below 10,000 rows, so one patient decided an observable refusal.
  It is now 50 rows plus keyed Laplace noise of scale 10, which supersedes the choice in code-systems.md. By calculation,
  one patient changes the probability by at most 5 points, a column without ICD refuses for 0.3% of keys, and 100 rows
  without a point are missed for 0.3%. A smaller epsilon would miss larger snapshots.
