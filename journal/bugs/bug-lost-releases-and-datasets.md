# A coordinator's rollback lost published releases and whole datasets

- **Found by** earlier fault runs (releases) and an independent tester, a model (datasets).
- **Effect.** After a restore or an override, a published release was 404. A pinned repeat was refused if
  its snapshot was retired, its roster had changed, or t had. So it was after a later policy
  or drift. A backup from before `create-dataset`
  gave the dataset a new lineage, which every site refused for good.
- **Cause.** The only way back to a document was a new attempt, which needs every site's consent as of
  today. A repair reported charges and snapshot ids, and nothing else.
- **Fix.** A repair starts a recovery at the coordinator's leader (`coordinator/commit/recovery.py`). It
  reads the site's datasets, schemas, rosters and network snapshots, and the commits in its audit
  trail. For each release that it lacks, it finds the commit at every other member, has all of them
  seal their saved values, and logs the document with its charges and its analyst's quota.
  `override-quorum` runs the same recovery. `create-dataset` takes the lineage that the sites report.

## Decisions

- **The leader pulls.** If each steward pushed sealed values, the log would hold n² shares per release,
  for ever, until the last steward had repaired. Pulling needs all members connected at once.
- **The proof is the commit of that release id,** not a charged draw. With charged draws alone, a
  coordinator could have a value that never opened sealed again under an older, smaller roster.
- **No index of commits.** It would add a random write per release to every site, and old ledgers lack it.
- **One site's word** restores a dataset, a schema version or a roster only after a restore or an
  override, and only until that site's first complete recovery. Otherwise any site could replace the
  roster. An approved roster is not enough either, since the proposal may have been withdrawn.
- **A mistake in the first version.** It activated the newest roster that a release had used. After a
  second rollback, that undid a drop which the operator had made after the first. Rosters that the
  restored state already knows as approved are now excluded.

## Tests and cost

`tests/coordinator/test_recovery.py`, `tests/recovery/test_lost_releases.py` and
`tests/recovery/test_random_restores.py`. Each repair sends the ids in the site's whole audit trail
to the coordinator, about 90 bytes per release.

## What cannot be fixed

A document needs every member's signed values. If a member is gone for good, or was itself restored
and its rows are retired, they exist nowhere. Idempotency keys never reach a site, so they are lost.
