# An accepted filter missed a spelling that the load accepts

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| Under `pattern = "[0-9A-Z.]+\|[0-9A-Z]+"`, `E119` missed the sites with `E11.9`, and the reverse. | One alternative without a point counted as a declaration for filters, although the other let `E11.9` load. | A filter must list every spelling that can have loaded. |
| `N02A` and `G43B*` missed `N02.A` and `G43.B0`. | Any text with the shape of an ATC class was exempt. | In a column whose name has `diagnos`, `icd` or `dx`, it is not exempt. In any other, the load of `N02.A` needs a declaration. |
| `J09X*` and `W19XX*` missed `J09.X1` and `W19.XXXA`. | The exemptions for ATC and for the filler of `I10X`. | The latter applies only to a whole code. |

The column's name selects only which side is refused, so no name gives a wrong count. Refusing `N02A*` everywhere would
break the usual filter for opioids, and refusing `N02.A` everywhere would stop ordinary loads of the reference schema.

**Test.** `test_accepted_filter_matches_each_spelling_that_loads` in `tests/store/test_code_spelling.py` tries every
prefix of both spellings, for three names, four patterns and six codes.

**Cost.** A column that mixes ICD-9's `250.00` with CPT's `25000` can no longer select one without the other in a new
request. Saved releases still repeat. ICD-10-CM in an undeclared column with another name, such as `history`, needs a
`pattern`.
