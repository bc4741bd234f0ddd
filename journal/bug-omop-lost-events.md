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
used the later date. `parse_event` now does. A truncated `concept_ancestor` was not detected. The load now stops if
the rows that list a concept as its own ancestor are missing for over a tenth of the recorded concepts. An exact
check is impossible: OHDSI's GiBleed sample lacks that row for 1 of 167 concepts, and 91,520 transitive pairs.
