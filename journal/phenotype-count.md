# How many PhenotypeLibrary definitions the OMOP recipe expresses

The target is 60%. The held-out estimate is 53 of 78 (68%, Wilson interval 57% to 77%), so the target is
likely met, but the interval does not exclude a miss. `python examples/omop/phenotypes.py LIBRARY` on a
checkout would settle it. [The recipe's README](../examples/omop/README.md#cohort-definitions) has the
counts before and after the changes below.

## Input

No checkout was available. The source distributions of ohdsi-circepy 0.1.0 and 0.3.0, ohdsi-cohort-schemas
0.1.0 and 0.4.1 and duckcdm 0.4.7 do not contain the library, and no Debian or conda-forge package of
it was found. Its files could be read one at a time, so a sample was model-transcribed:

- The ids were drawn before any file was read: the first 160 of
  `random.Random(2027).sample(range(1, 1451), 260)`. A file was found for 120.
- Each file is from some commit, not from one release, so the sample can include withdrawn definitions.
- The copies omit names and exit strategies, and shorten long concept lists. Fourteen large definitions
  were copied only as far as a feature that rejects them.
- No real vocabulary was available, so the limit of 2,000 codes in a filter is unchecked.

The first 60 ids were the development set. The rules were committed before any of the other 100 was read,
and have not changed since. The sample was not extended after its result was known.

| Result | Development | Held out |
|---|---|---|
| Accepted by 0.4.0 too | 364, 369, 376, 393, 450, 468, 522, 523, 529, 559, 561, 567, 592, 619, 646, 661, 667, 692, 709, 713, 766, 1076, 1164, 1205, 1220, 1282, 1340, 1342, 1353, 1407 | 11, 29, 198, 238, 248, 352, 381, 398, 405, 446, 462, 471, 473, 493, 496, 516, 528, 533, 551, 554, 555, 585, 596, 600, 621, 622, 640, 687, 734, 762, 780, 806, 858, 948, 1006, 1028, 1176, 1195, 1199, 1207, 1210, 1244, 1339, 1355, 1360, 1365, 1368, 1404 |
| New: a first event after 365 days of observation | 791, 1037 | 787, 798, 1039 |
| New: a diagnosis during an emergency or inpatient visit | 222 | 910, 986 |
| Rejected: a window around the entry | 28, 255, 367, 782, 832, 930 | 59, 73, 210, 211, 278, 285, 394, 691, 730, 741, 843, 878, 928, 945, 1051, 1068, 1102 |
| Rejected: the age at an event | 871, 1310 | 1017, 1030, 1291, 1300 |
| Rejected: a calendar date | | 52, 56, 58 |
| Rejected: a count of criteria, or death | 817 | 988 |

Windows, ages at an event and calendar dates need a column for each threshold, or
[event tables](event-tables.md). A column for death was not added, since only one held-out definition
needs it.

## Wrong translations

Each accepted definition ran as Circe's SQL (the Python port in duckcdm 0.4.7, on DuckDB), and as a filter
through a cluster with one site. The database had 400 synthetic persons and 199,730 events. Each person had
a unique age and sex, so a histogram at epsilon 100 identified the selected persons. The cohorts had 9 to
379 persons.

No sampled definition crashed the script or selected other persons: 78 were equal in 0.4.0, and 86 are now.
Six of ten definitions constructed to test the rules did differ in 0.4.0:

| Definition | Circe | 0.4.0 | Cause | Now |
|---|---|---|---|---|
| An ingredient without descendants | 94 | 214 | `drugs_recorded` had the ingredient of every product, from `drug_era`. | Equal |
| An ingredient with an excluded product | 193 | 214 | The same. `build_concept_filter` had this fault too. | Equal |
| A drug era with an exclusion | 214 | 224 | An era matches only through its ingredient. | Equal |
| No event with a condition on sex | 250 | 233 | `NOT` dropped persons whose sex is null. | Equal |
| A visit rule, with only the first qualified event kept | 89 | 142 | The limit was ignored. | Rejected |
| A washout rule, with only the last event kept | 148 | 264 | Only the first event always passes a washout. | Rejected |

A first version of the visit rules dropped a washout rule beside them, although the first diagnosis during
a visit need not be the first diagnosis. An existing test caught that.

## Gaps in observation

The check was repeated with a gap of 100 days after each person's first 500. Then 75 of the 86 filters
selected extra persons, and none missed one. The median excess of the 75 was 5%. For the five with prior
observation it was 50% to 122%, because Circe requires the 365 days anew in each period. Adding each
period's first year to `early_*` would instead drop persons whose first event qualified and who had
another one there. An exact result needs the date of the first event of the whole concept set.
