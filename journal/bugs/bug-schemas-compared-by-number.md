# Schema versions were compared by number

- **Found by** an independent tester (a model).
- **Effect.** After a coordinator's restore, the operator repeated two extensions in another order.
  `sex != 'female'` was published as 653 for 1,327, because the coordinator's version 2 lacked a value
  of the sites' version 2. Repeating both in one file left the dataset at 503 for good.
- **Cause.** A site's view and an offer carried only the number of versions.
- **Fix.** Each side keeps its own numbers. A view lists digests, and the coordinator maps each to its
  first version that has all of that schema's values (`coordinator/state/schemas.py`). A snapshot with
  an unknown digest is not used until a repair has fetched the schema. Each prepare carries that map
  and the request's version, so the site checks the same condition. That also covers views and
  network snapshots that 0.5.0 recorded.
- **Options that failed on paper.** Replacing the coordinator's list by the sites' changes the meaning of
  saved network snapshots. Refusing an extension until the repair cannot work, since the sites need not
  have reported yet. So the lists may differ, and a site accepts a version with its values reordered.
- **Tests.** `tests/coordinator/test_schemas.py`.
- **Cost.** 35 bytes per schema version in each prepare call and each site event.
- **Conflicting columns.** If the operator gave a lost column another type, and a second steward approved that before
  the repair, no schema had both, and the dataset got 503. The leader now withholds a version with a new column from the
  offers while a site has an unknown schema, or is absent and has not repaired since a restore. The repair then withdraws
  the conflicting version. Letting a steward approve an incompatible schema would lose the releases on the old one.
