# A commit that can be read

**Problem.** Following a release took 4,166 lines in 0.6.0. The coordinator's table began at the first batch, so nine of an
attempt's reasons to wait stood in the admission and the driver. A site's table had no postponement and no doubt. `Status` had 20
flat fields, `Request` had 36, and 438 lines of OpenAPI schemas repeated the handlers.

## Choices

| Subject | Options | Chosen, and why |
|---|---|---|
| Waits | A comment; a table of predicates; events in the transition table | Events. `must_wait` and `plan_obstacle` take their result from the table, and mypy rejects a reason that it lacks. Predicates would make the table import the whole state. |
| Doubt | A fourth state; a second table | A second table. An attempt can be in doubt with no vote, a yes or a tombstone, and a new stored state would change old checkpoints. |
| One file for an attempt | One for both sides; one for each | One for each, because coordinator and site may not import each other. |
| `Request` | Base classes, which keep the flat encoding; nested parts | Parts. Base classes would have left 36 attributes. `FormerlyInline` converts old checkpoints. `replace` now shares the parts, so copies use `Request.copy`. |
| OpenAPI | Structs for responses; `TypedDict` | `TypedDict`. Handlers keep their dictionaries and so their bytes, and mypy checks them. |

A release's request and its document are still described by types that no handler uses: one has its own parser, and the
other its own renderer. `tests/integration/test_openapi.py` compares both with real bodies. Generating the schemas showed
that the written ones lacked two fields of a column, and allowed unknown fields in ten bodies that refuse them.

The waits inside a site's `DrawJob`, for the source check, the scan and the delay, are named above its table but are no
rows of it. The host runs them, and they have no branch to decide.

| File | Lines before | After |
|---|---|---|
| `coordinator/state/admission/requests.py` | 641 | 306 |
| `coordinator/commit/driver.py` | 482 | 258 |
| `site/state/ledger.py` | 638 | 233, and 215 in `draws.py` |
| `site/commit/responder.py` | 344 | 291 |
| The calls and their answers | 535 | 136 |

The reading order has 1,957 lines. With the site's `planning.py` it would have 2,095. It is not the same selection of
files as the 4,166 lines.

## Showing that behaviour is unchanged

The simulator hashes every message of a run. Over 17 presets, the hashes were equal before and after the tables on 160
seeds, and the split of the admission on 100. `Status` changed its encoding, so only tests cover that step.

- The first comparison differed on 17 of 200 seeds. The change was not the cause: a set's order reaches one message, so
  a comparison needs a fixed `PYTHONHASHSEED`.
- The split of `Request` changed 22 of 100 hashes, because checkpoints and spilled requests are sent between replicas.
  With both versions patched to write one flat encoding, all 100 were equal.

## Thresholds in 0.7.0

The architecture page gives the rules and their reasons. These were their values when it stopped listing them.

| Rule | Values |
|---|---|
| Batch interval | At least 40 ms at 40 sites and 280 ms at 1,000. Up to three quarters of the queueing delay, for about 64 releases. |
| A heavy release | Over 8 statistics, 1,024 values per site or 8 KiB of definitions, or a `cases` axis |
| Heavy batches | The interval doubles beside 32 active light releases and triples beside 64, by at most 250 ms. None starts while 1 MiB of heavy definitions is active, since a site validates them on its event loop. |
| Releases with events | 8 active per analyst |
| Delegation | The follower with the least work gets the prepare, and has 2 s. |
| Restrictions | A site checks up to 500 steps on its event loop. Analysts take turns in its workers, and light releases have their own. |
| Slices | From 500 active attempts times sites. About 250 sites each. The leader keeps over 10,000 values per site, unless over 100 attempts are active or the roster has over 256 sites. |
| Packing | From 256 values per site, and not for pooled output. 33 million rows, then a billion. 20,000 counts take 44 KB in the log and 32 KB in a reply, instead of 160 KB. |
| Copies of a call of up to 16 KB | 1 below a round trip of 15 ms, 2 below 50 ms or while followers send the calls, and otherwise 3 |
| Resends | After four needless ones of a kind, one every 4 s, unless the site has answered a later call or is silent for far longer than usual |
| Sparse floor | Above 16,384 remembered attempts |
