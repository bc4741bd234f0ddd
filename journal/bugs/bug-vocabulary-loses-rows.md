# `Vocabulary` ignored mappings and ancestors

**Found by.** An independent tester (a model).

**Symptom.** With `NULL` as `invalid_reason`, `includeMapped` selected nobody. With an empty `concept_ancestor`, or a part named
`concept_ancestor_2.csv`, a filter included excluded concepts.

**Cause.** Only an empty `invalid_reason` was valid, and the hierarchy was not checked.

**Fix.** Only `D` and `U` are invalid. An empty hierarchy and such a file name raise `ValueError`.

**Test.** `tests/client/test_concept_sets.py`.

**Cost.** Parts must be named like `concept_ancestor.2.csv`.
