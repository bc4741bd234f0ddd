# An empty `drug_exposure` hid `drug_era`

**Found by** an independent tester (a model).

**Symptom.** 0 persons for 20 with a header-only `drug_exposure.csv`, also in 0.5.0.

**Cause.** The recipe ignored `drug_era` if the view `drug_exposure` existed.

**Fix.** `drug_exposure` counts as exported only if it has rows. `source_tables` follows, so it still shows which table
filled `drugs`. No other table replaces a second one: both tables of conditions are read, and an empty `observation_period`
or `concept_ancestor` is refused.

**Test.** `tests/client/test_omop_observation.py`.

**Cost.** One more count of `drug_exposure`.
