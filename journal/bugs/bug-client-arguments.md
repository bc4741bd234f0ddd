# Invalid arguments acted as defaults

**Found by.** An independent tester (a model).

**Symptom.** `where=nan` counted everybody, and a quota of NaN was no limit. `"by": null` was refused, a
key with an en dash raised `UnicodeEncodeError`, a second `--where` replaced the first, and `np.arange`
edges were one unit too high.

**Cause.** The JSON encoder writes NaN as null, which the API reads as absent. `value or default` did the
same for an empty snapshot id and a quota of 0. The server rounds an edge up, including a float's
rounding error.

**Fix.** `client/arguments.py` converts every body, and refuses NaN, infinity, `NaT` and `NA`. Only
`None` selects a default. Timeouts, flags, names and keys are checked. The analyst's commands refuse a
repeated single-valued option. A computed float edge becomes the shortest decimal within its accumulated
error.

**Test.** `tests/client/test_arguments.py`.

**Cost and alternatives.** A program with such edges now requests the edges that it meant, which is a new
statistic. A tolerance that scaled with the first edge was wrong: a sentinel of -1e18 rounded a literal
edge.
