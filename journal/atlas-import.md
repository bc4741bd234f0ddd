# Importing ATLAS definitions

**Problem.** Analysts have their cohorts as ATLAS JSON, whose meaning is the SQL that Circe generates. An import must
give that SQL's persons, index dates and end dates, or refuse by name. It is also the test of whether the
[event language](event-language.md) is sufficient.

## Design

The importer writes text, not nodes, so that an analyst can read and extend it, and sites trust nothing new. Each
criterion is one definition, so nesting in the JSON does not nest the text. Each inclusion rule is one too
(`after_rule1`, ...), which gives an attrition table; the compiler merges them into one filter. The rules come from
the SQL templates and builders in `duckcdm` 0.4.7, a port of Circe.

- Circe's joins to visits, providers and care sites are columns of the event, filled at the load.
- Every table has `visit`, even where it is always null, since a union keeps only common columns.
- Ratios are tested by multiplication. Division rounds to 6 places, and would move values across a threshold.
- Lists of units and other concepts become code sets, since only a set can allow unknown codes.
- Circe's oddities are kept: integer bounds are truncated, decimal bounds are rounded to 4 places, `QualifiedLimit`
  needs `AdditionalCriteria` (even an empty one), and a `VisitDetail`'s age is that at its end.

| Refused by name | Reason |
|---|---|
| `StopReason`, `LotNumber`, `UniqueDeviceId`, `ValueAsString`, `SourceId` | Event tables hold no free text. |
| `LocationRegion`, `PlaceOfServiceLocation`, `DoseUnit`, `EffectiveDrugDose` | CDM 5.3 and 5.4 lack what they read. |
| `Episode`, and `CustomEra` as a criterion | Not built. The first needs a table of CDM 5.4 only. |
| `DrugExposure.OccurrenceEndDate` | Circe tests the start date, also in its Java source. Neither reading would be both right and equal. |
| `SpecimenSourceConcept`, a specimen's `DateAdjustment`, a death's `StartWith` and `EndWith` | Circe ignores them. |
| `CountColumn` `DURATION`, and those on which Circe fails | Aggregates take a column, not an expression. |
| A first or last entry among criteria of which only some have a user-defined start | Circe orders those by a date that the event no longer has. |
| Excluding every visit type or place of service | Circe distinguishes a missing row from a null. |
| A reference to a missing concept set; a number written as a string | Circe accepts these malformed definitions. |

## Comparison with Circe

    python -m tests.atlas.circe LIBRARY/inst/cohorts --sql-directory LIBRARY/inst/sql/sql_server

It imports, canonicalizes, encodes and decodes each definition, and compares every person's eras from the reference
evaluator with Circe's SQL on DuckDB. LIBRARY was the 553 definitions with odd ids in OHDSI's PhenotypeLibrary
3.37.0, with their own SQL. The even ids were not looked at.

| Definitions | Generated data | Refused | Not empty | Persons in cohorts | Differ by ties | Differ otherwise |
|---|---|---|---|---|---|---|
| The library's 553 | 300 persons each, by an earlier prototype's generator | 0 | 539 | 67,695 | 98, in 13 definitions | 0 |
| The library's 553 | 300 persons each, by `tests/atlas/cdm.py` | 0 | 544 | 64,109 | 57, in 11 | 0 |
| 973 random ones, with the port's SQL | 60 persons each, by the same | 0 | 714 | 17,745 | 71 | 0 |

A difference counts as a tie only if some other choice among same-day events in `first` and `last` reproduces Circe's
eras for that person exactly. Both generators put many events on one day. Circe's port failed on 27 further random
definitions, which count the visits of condition eras or visit details; those are now refused.

Two differences remain that these data cannot show. A concept of a set that the vocabulary lacks [matches its own
events here](bugs/bug-atlas-empty-exclusion.md), and none in Circe.
Older versions of Circe test `DrugEra.GapDays` against the bounds of `EraLength`; the import uses its own, as the
port does.

**Wrong guess.** The language as specified seemed sufficient, since a prototype had matched all but one of the library.
It could not change an event's start, which three of Circe's constructs do, so `FROM` was added.

## On a running network

    python -m tests.atlas.network LIBRARY/inst/cohorts --sql-directory LIBRARY/inst/sql/sql_server --persons 200

The comparison above bypasses the loader, the vocabulary file and the commit. This one publishes each definition's data with
`--omop`, and compares one release without noise with Circe's persons, eras, and sums of first starts and last ends. All
553 are equal; 13 cohorts are empty. It sets `max_events` to 2,000, and deletes tied persons and events that end before
they start. Six definitions first failed in the generator, which made an empty vocabulary or ids above 32 bits.
All 553 were equal again at `01045cbe`, after the kernels' rewrite, and at `630e723f`, after visits moved into the partitions.

**A charged zero.** An export without `provider`, `care_site` or `visit_occurrence` loaded the columns that come from them
as null, so a criterion on them matched nobody. Stopping such a load would have refused most exports, for three columns
that few definitions read. The snapshot now records them as missing, as it does tables, and its fingerprint covers that.
