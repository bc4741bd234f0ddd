# Seeds that fail with epochs (open)

The seeds are those of commit 10491d3c. Replay one with `python -m tests.simulation --first SEED --count 1`.
[Another note](bug-drop-ends-lost-publication.md) has the lost releases, which are fixed.

## Open

Each needs a rollback of a site and one of the coordinator.

| Seeds | Cause | Planned fix |
|---|---|---|
| 3012421, 3066469, 3072383 | A quota is too low. Only one restored site reports the commit, which has no signature, so it is charged with no payer. A later confirmation finds the draw charged. | The history signs each release's payer, site, snapshot and definitions, and the restore stores that. |

Of 5,000 new seeds after the fix of the lost releases, two failed. 3201529 resembles the bug above. 3300703 is not traced:
a pooled request gets a `site_policy` refusal without a cause.

## Errors of the checker, fixed

| Seeds | Error | New check |
|---|---|---|
| 3014227, 3039672, 3044607, 3047639 | It expected a repair only after a coordinator's rollback. A site's restore starts one too. | A release without a requester must come from a repair, and its attempt had conflicting calls or was open at a cold start. |
| 3012390 | After two rollbacks it knew only the first backup's snapshots. | It uses each restored backup. |
| 3010426 | When a draw's first payer ended uncharged, it expected the next decided attempt to pay. The first to be published does. | That attempt may pay, if it was decided while the first was open. |
| 3013566 | The budget probe began before the cold start's check had ended. | It waits for that check. |
| 3017598 | A slow host's true report of drift was logged after the source was restored, and refused a request at no cost. | A report that is logged during the request counts, if the source had changed since the last yes vote. |
