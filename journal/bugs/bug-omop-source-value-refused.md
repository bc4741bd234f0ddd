# A clinical term in an OMOP source value was refused as a summary row

**Found by** an independent tester (a model).

**Symptom.** `Total cholesterol` without the `range_low` of all other tests, or `Total knee replacement` among CPT codes,
stopped the load. Version 0.5.0 loaded both.

**Cause.** `summary_phrases.py` refuses a phrase whose rows lack a number that all other rows have.

**Fix.** That rule no longer applies to a phrase in `DOMAIN_source_value` whose rows all have a person, a date and one positive
`DOMAIN_concept_id` that no row without a phrase has. The comparisons with sums, means and counts still apply.

Omitting the label's own column from the rule was rejected: `1,All years` after `1,2019` and `1,2020` would be counted.
So was skipping the columns that a query does not read, since `count(*)` reads none.

**Limit.** A term with concept 0, or with the concept of another source value that is no phrase, can still need `--exact-spelling`.

**Test.** `tests/client/test_omop_observation.py`.

**Cost.** One more scan of such a column, if it has a phrase.
