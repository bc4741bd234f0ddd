# The exclusion of an empty concept set dropped events with a null

**Found by** reading Circe's SQL against the import.

**Cause.** The import wrote every exclusion as `x IS NOT NULL AND NOT has_code(x, set)`. In SQL, a null satisfies `NOT IN` of no rows.

**Fix.** The exclusion of a set without an included item restricts nothing. A visit's type keeps the null test, since Circe joins
its table. For a place of service it is refused: an independent tester (a model) showed that Circe keeps a care site with a null and drops a
missing one, which are both null here. The other 112 of 114 cases matched Circe's SQL.

**Test.** `test_exclusion_of_an_empty_concept_set_keeps_events_with_a_null`.

**Cost.** Such a definition is a new statistic. The PhenotypeLibrary was not searched for one.

**Open.** A set is also empty in Circe if its items cancel each other, or the vocabulary lacks them all. And an unknown concept matches its own events here.
The import cannot decide either: a request has one text for every vocabulary, and only a site expands it. Omitting unknown
concepts at the sites would change the values of saved draws, which a rollback recomputes, or needs a new field in code sets.
Events with such a concept break the CDM's foreign keys, and the analyst gets a warning that names it.
