# The catalogue missed conditions that the canonical form rewrites

**Found by.** Independent testers (models).

**Symptom.** Neither `age >= 18` nor `age >= 65 OR smoker` found `age >= 18 AND (age >= 65 OR smoker)`. No release
had that bug. In 0.5.0 too, `smoker AND bmi IS NOT NULL` did not find the mean of `bmi` with that filter.

**Cause.** The search compared only the terms of an AND. The normal form of the first filter is an OR, and a
mean's form drops the null tests of its column.

**Fix.** The index also holds each small OR of a filter. A searched condition matches if it is a term, or if a
truth table shows that such an OR implies it (`query/implication.py`). The searched filter is also
canonicalized as a mean of each nullable column that it tests, and those forms are compared with such means alone.

**Tests.** `tests/coordinator/test_search_code_conditions.py`, which compares 3,630 filters with the terms of
their original form, and `test_catalogue_matches_whole_conditions_of_one_filter`.

**Cost.** The index holds the JSON of each small OR. A call builds one truth table per distinct OR and searched
condition, and ends early with a `next` after `MAX_TABLE_WORK`. A narrower OR now matches:
`age >= 65 OR smoker` finds `age >= 70 OR smoker`. A table above 65,536 rows, or with over 8 distinguishable code
sets in a column, is undecided and does not match.

**What failed.** Two earlier fixes indexed the value sets, and then the code sets, that an OR implies. They could
not cover a condition on two columns. Implication by the whole filter was rejected: `age >= 18` would list every
`age = N`.

Testing each OR alone missed 63 of 8,807 random conditions that are terms of a filter's original form, because
the normal form factors a part out of the OR. So a searched OR is also tested against the whole of a filter that has
one. 17 misses remain, all in filters whose form has only narrower plain conditions for the searched one.
`has_code(dx, 'A', 'B') AND NOT has_code(dx, 'B')` is the same statistic as `has_code(dx, 'A') AND NOT has_code(dx, 'B')`,
so the list of two codes does not find it, as `age >= 18` never found `age >= 18 AND age >= 65`. Its whole text does.
A call that reached `MAX_TABLE_WORK` examined 3,709 entries in 0.4 s of CPU.
