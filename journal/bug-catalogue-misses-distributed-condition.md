# The catalogue missed a distributed condition

**Found by.** An independent tester (a model).

**Symptom.** `where=age >= 18` did not find `age >= 18 AND (age >= 65 OR smoker)`. No release had this bug.

**Cause.** Its normal form is an OR, and the search compared only the terms of an AND.

**Fix.** A search entry also has, per column, the set of values that all alternatives of an OR imply.
The first fix left out `has_code`, of which one column can have several implied conditions.

**Tests.** `test_catalogue_matches_whole_conditions_of_one_filter`, `test_search_finds_a_distributed_code_condition`.

**Cost.** 8 bytes per implied condition. A search for the other term, `age >= 65 OR smoker`, still misses.
