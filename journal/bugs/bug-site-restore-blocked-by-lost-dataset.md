# One lost dataset made `site restore` fail for all datasets

- **Found by** an independent tester (a model).
- **Effect.** The operator created a lost dataset again. A later `site restore` failed with "the
  coordinator has no roster of dataset", so the site never resumed.
- **Cause.** The history offered a dataset by name, whatever its lineage.
- **Fix.** It compares the lineage, and a repair or `create-dataset` now restores the sites' lineage.
  Repeating `create-dataset` after the repair changes nothing, and succeeds.
- **Test.** `test_dataset_that_the_operator_created_again_gets_the_sites_lineage`. No cost.
