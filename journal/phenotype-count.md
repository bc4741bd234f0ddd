# How many PhenotypeLibrary definitions the OMOP recipe expresses

The target is 60%. Two held-out, model-transcribed samples together give 158 of 248 (63.7%, 95% Wilson
interval 57.6% to 69.4%). The estimate is above the target, but the interval does not exclude a miss.
`python examples/omop/phenotypes.py LIBRARY` on a checkout would settle it.

## The first sample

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
and have not changed since. They accept 53 of the 78 held-out definitions (67.9%, 57.0% to 77.3%), against
48 in 0.4.0, and 33 of the 42 in the development set, against 30.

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

## The second sample

The first interval included 60%, so the sample was extended. The size of 170 definitions was fixed before
any of them was read, and the script and the schema were those of commit b23736e. The decision to extend
depended on the first result, and the pooled interval is not adjusted for that.

**The script accepts 105 of the 170 (61.8%, 54.3% to 68.7%).** None of them uses the `early_*` columns.

- The order is that of the distinct values of `randint(1, 1450)` from one `random.Random(2027)`. Its first
  260 equal the `sample` above. A `sample` of 342 or more uses another algorithm, and gives another order.
- Positions 161 to 379 contain the 170 definitions, and 49 ids without a file. No file was unreadable.
- An id without a file might be missing from the copy that was read. None of those 49, or of the 22
  held out earlier, has an `inst/sql/ID.sql` there either. A file exists for 290 of all 379 ids (77%), and
  1,100 definitions among 1,450 ids would give 76%.
- The copies were model-transcribed as before, with no second reader. Thirty-two were copied only as far as
  a feature that rejects them, so the script could report another reason for an original.

| Result | Count | Ids |
|---|---|---|
| Accepted | 105 | 17, 40, 68, 76, 95, 192, 193, 196, 243, 275, 281, 299, 304, 330, 335, 339, 349, 350, 356, 361, 372, 378, 386, 392, 395, 397, 399, 407, 461, 490, 499, 500, 515, 517, 520, 521, 526, 542, 550, 556, 560, 563, 598, 604, 606, 609, 620, 627, 636, 638, 641, 658, 677, 681, 682, 685, 712, 778, 779, 784, 795, 803, 811, 855, 882, 913, 924, 935, 941, 955, 989, 996, 997, 1011, 1026, 1027, 1031, 1077, 1120, 1150, 1154, 1157, 1169, 1173, 1177, 1185, 1190, 1208, 1212, 1222, 1333, 1334, 1337, 1343, 1344, 1348, 1350, 1352, 1356, 1366, 1367, 1382, 1387, 1392, 1394 |
| Rejected: a window around the entry | 42 | 13, 26, 27, 48, 53, 78, 119, 142, 208, 256, 269, 277, 291, 292, 346, 373, 726, 727, 750, 752, 753, 755, 792, 917, 937, 979, 1015, 1019, 1020, 1053, 1061, 1066, 1067, 1069, 1087, 1089, 1094, 1103, 1193, 1261, 1283, 1316 |
| Rejected: observation before or after the entry | 7 | 201, 264, 818, 825, 839, 841, 845 |
| Rejected: a measured value or its unit | 7 | 6, 32, 708, 940, 995, 1226, 1227 |
| Rejected: the age at an event | 6 | 1297, 1298, 1305, 1312, 1315, 1318 |
| Rejected: a calendar date | 1 | 84 |
| Rejected: a count of criteria, or an event of any concept | 2 | 36, 844 |

Five of the rejected definitions appear to need no new column: 937 and 979 enter on a visit with a diagnosis
during it, 1087 and 1089 have a washout on an inpatient diagnosis, and 291 has a rule that one of its entry
events always passes. That is untested, and they count as rejected. Rules added for them would make this
sample a development set.

## Wrong translations

Each accepted definition of the first sample ran as Circe's SQL (the Python port in duckcdm 0.4.7, on
DuckDB), and as a filter through a cluster with one site. The database had 400 synthetic persons and 199,730
events. Each person had a unique age and sex, so a histogram at epsilon 100 identified the selected persons.
The cohorts had 9 to 379 persons.

No sampled definition crashed the script or selected other persons: 78 were equal in 0.4.0, and 86 are now.
A second run added the 105 of the second sample, on a new database of 283,948 events, and all 191 were
equal. Its cohorts had 9 to 400 persons, and a cohort of all 400 cannot show that a filter selects too many.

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

The first run was repeated with a gap of 100 days after each person's first 500. Then 75 of the 86 filters
selected extra persons, and none missed one. The median excess of the 75 was 5%. For the five with prior
observation it was 50% to 122%, because Circe requires the 365 days anew in each period. Adding each
period's first year to `early_*` would instead drop persons whose first event qualified and who had
another one there. An exact result needs the date of the first event of the whole concept set.

With the same gap in the second run, 168 of the 191 filters selected extra persons, and none missed one. The
median excess of the 168 was 4%, and for the same five it was 31% to 200%.
