# The OMOP recipe lost events and ancestors

**Found by** independent testers (models).

| Export | Symptom | Cause | Now |
|---|---|---|---|
| An event without a start date | 10 persons for 20 | The comparison with the index date dropped null. | The load stops and names the column. |
| An end before the start | 10 for 20 in `drugs_365d` | Only the end date decided. | The later date decides. |
| An empty `concept_ancestor` | An ancestor selected nobody. | Every concept is its own ancestor, so no column was empty. | The load stops. |

An empty `observation_period`, or a period without a date, would lose events likewise, and stops the load too.

**Test.** `tests/client/test_omop_observation.py`.

**Cost.** An export with only `*_start_datetime` must fill in the dates.

**Later finds.** A visit that ended before its start still lost its conditions, since only the 365-day window
used the later date. `parse_event` now does.

**Missing ancestors.** A truncated `concept_ancestor` was not detected. A first check tolerated a tenth of the concepts
without the row that lists them as their own ancestors, since OHDSI's GiBleed sample lacks one. That one is concept 0,
which the recipe ignores. The check is now exact, and a steward adds that row for a deprecated concept. The recipe also
checks that a recorded concept has its ancestors' ancestors. Drugs are exempt, because OHDSI's own table
[is not transitive there](https://github.com/OHDSI/Vocabulary-v5.0/issues/121).

No check can find every other loss. Without the row for a direct parent, or a drug's class, the table is a complete
export of a vocabulary in which that relation does not exist. The bytes are equal, and that export must load.
That argument covers only the two columns that the recipe reads: `min_levels_of_separation` could reveal some such gaps.

**Open.** An independent tester (a model) noted that one deprecated concept stops the load of a complete export, although its
`concept` table shows that no row is missing. The recipe does not read that table, so the steward must add the concept's row.
[An attempt to read it](bug-omop-deprecated-concept.md) failed.
