# How many PhenotypeLibrary definitions the OMOP recipe expresses

The target is 60%. Three model-transcribed random samples give [an estimate](#the-whole-library) of 66.8% of
the library, with a 95% interval of 63.8% to 69.9%. The 98.3% interval, which allows for the three looks at
the result, is 63.1% to 70.5%. Both exclude 60%, but they cover only the sampling error.
`python examples/omop/phenotypes.py LIBRARY` on a checkout would give the exact count.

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
and changed only after the second sample. They accept 53 of the 78 held-out definitions (67.9%, 95% Wilson
interval 57.0% to 77.3%), against 48 in 0.4.0, and 33 of the 42 in the development set, against 30.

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

The two samples together give 158 of 248 (63.7%, 57.6% to 69.4%), which still includes 60%.

## Rules added after the second sample

Five of the rejected definitions need no new column. Commit bf936c7 translates them by three general rules:

| Rule | Ids |
|---|---|
| The entry event is a visit during which a diagnosis starts. | 937, 979 |
| A washout forbids the diagnosis during the same kind of visit that the entry requires. | 1087, 1089 |
| An inclusion rule requires one of the entry events in a window that includes day 0. | 291 |

These rules accept 163 of the 248, and the same 33 of the development set. The 163 is not a held-out result.

## The third sample

The size of 230 definitions was fixed, and commit bf936c7 was made, before any of them was read. This sample
was declared the last in advance.

**The script accepts 157 of the 230 (68.3%, 62.0% to 73.9%).** The 98.3% Wilson interval is 60.5% to 75.1%.
Two of them need the added rules (1080 and 1156), and seven use the `early_*` columns.

- Positions 380 to 666 of the same order contain the 230 definitions, and 57 ids without a file. No file was
  unreadable. Those 57 were not checked against `inst/sql`.
- The copies were model-transcribed as before, with no second reader. In a long file, the middle of the
  concept lists was not read. Thirty-five definitions were copied only as far as a feature that rejects them,
  some with assumed limits, and the script accepts none of those.

| Result | Count | Ids |
|---|---|---|
| Accepted | 157 | 3, 7, 12, 18, 22, 31, 33, 57, 62, 67, 71, 123, 226, 232, 237, 258, 259, 289, 327, 328, 331, 354, 355, 357, 359, 360, 370, 396, 403, 404, 417, 453, 464, 467, 472, 479, 482, 484, 485, 489, 491, 494, 498, 502, 503, 504, 506, 509, 524, 535, 543, 545, 546, 552, 557, 569, 581, 582, 584, 587, 590, 597, 611, 614, 618, 626, 629, 635, 639, 651, 656, 660, 664, 668, 669, 672, 674, 675, 676, 686, 695, 697, 707, 715, 716, 743, 764, 765, 770, 774, 775, 777, 786, 802, 804, 807, 809, 837, 888, 889, 927, 931, 953, 960, 990, 991, 998, 1002, 1003, 1004, 1012, 1035, 1043, 1048, 1075, 1080, 1082, 1090, 1132, 1139, 1152, 1156, 1167, 1174, 1184, 1186, 1187, 1189, 1198, 1200, 1204, 1213, 1219, 1231, 1262, 1264, 1336, 1341, 1349, 1351, 1357, 1359, 1362, 1363, 1371, 1375, 1388, 1389, 1398, 1401, 1402, 1410, 1415, 1417, 1418, 1419, 1420 |
| Rejected: a window around the entry | 51 | 19, 35, 39, 75, 134, 215, 219, 253, 257, 287, 290, 294, 324, 332, 383, 402, 721, 747, 793, 819, 821, 833, 838, 842, 847, 869, 872, 876, 879, 918, 921, 923, 944, 950, 980, 982, 1010, 1022, 1047, 1052, 1057, 1062, 1065, 1105, 1106, 1163, 1216, 1217, 1274, 1279, 1329 |
| Rejected: the age at an event | 11 | 874, 1096, 1097, 1289, 1290, 1292, 1294, 1295, 1304, 1311, 1314 |
| Rejected: a measured value or its unit | 5 | 64, 72, 705, 1179, 1225 |
| Rejected: a count of criteria, or an event of any concept | 5 | 812, 831, 836, 1033, 1215 |
| Rejected: observation before the entry | 1 | 830 |

## The whole library

The estimator was chosen before the third sample was read. Of about N = 1,100 definitions, 520 were read, and
the current rules accept 353 of them (33 + 163 + 157). Only the other U = 580 are predicted, from the n = 478
held-out results: p = (158 + 157) / 478 = 65.9%. The first 248 count with their results under the earlier
rules, which biases p slightly downward.

The estimate is (353 + U p) / N = 735 / 1,100 = **66.8%**. The finite-population variance of the predicted
count is U² p (1 − p) (1/n + 1/U), which gives a standard error of 1.54 percentage points.

| Estimator | Estimate | 95% interval | 98.3% interval |
|---|---|---|---|
| **N = 1,100** | **66.8%** | **63.8% to 69.9%** | **63.1% to 70.5%** |
| N = 1,200 | 66.8% | 63.6% to 69.9% | 62.9% to 70.6% |
| The held-out results alone (315 of 478), with Wilson intervals | 65.9% | 61.5% to 70.0% | 60.5% to 70.9% |

The level of 98.3% is Bonferroni's correction for three looks. The last row uses the estimator of the first
two looks. N is approximate: a file exists for 520 of 666 ids, which implies about 1,130 among 1,450.

No interval covers errors of transcription, the mix of commits, or concept sets that exceed 2,000 codes in a
real vocabulary.

## Wrong translations

Each accepted definition of the first sample ran as Circe's SQL (the Python port in duckcdm 0.4.7, on
DuckDB), and as a filter through a cluster with one site. The database had 400 synthetic persons and 199,730
events. Each person had a unique age and sex, so a histogram at epsilon 100 identified the selected persons.
The cohorts had 9 to 379 persons.

No sampled definition crashed the script or selected other persons: 78 were equal in 0.4.0, and 86 are now.
A second run added the 105 of the second sample, on a new database of 283,948 events, and all 191 were
equal. Its cohorts had 9 to 400 persons, and a cohort of all 400 cannot show that a filter selects too many.
A third run covered all 353 definitions that the current rules accept, on 419,149 events, and all were equal.
Its cohorts had 9 to 400 persons, and only 707 and 1150 had all 400.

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

In the third run, 303 of the 353 filters selected extra persons, and none missed one. The median excess of the
303 was 4%, and for the twelve with prior observation it was 36% to 240%.
