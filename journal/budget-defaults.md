# Defaults that let a budget last

**Problem.** The console proposed ±100. At 40 sites with rho 1 that costs 0.008, so the default quota bought one count.
An estimate also quoted a price for ±190 while the same count was saved at ±96.

## The default margin

At 40 sites with rho 1, from `compute_default_margin`. Pooled output has t = 13.

| Default | Cost of a count | Per default quota | Per site budget |
|---|---|---|---|
| ±100 | 0.008 | 1 | 125 |
| ±877 alone | 0.0001 | 100 | 10,000 |
| Pooled output alone, at ±100 | 0.00032 | 31 | 3,125 |
| Both | 0.000004 | 2,500 | 250,000 |

- **One margin for both outputs.** A second, finer margin for pooled output would spend the gain of 25 on precision, and
  the margin on screen would change with the Output list.
- **The state stores only a configured margin.** The automatic one is computed on reading, so no change of a budget, quota
  or roster can leave it outdated. A cold `resolve_margin` took at most 17 ms (200 sites, epsilon); the result is cached.
- **The API applies no default.** An automatic margin follows the budgets, so a repeated request without a cost could
  become a new, charged statistic.
- **A mean has a default too.** Its old one, about 1/500 of the column's range at 10,000 rows, ignored the budgets. It
  is now the count's margin times the clamp's width, divided by the rows, which costs what a count does.

## Finding a more precise answer

Only the chosen option was built and measured.

| Option | Assessment |
|---|---|
| Hash the request at every cost of the grid, and look up each id | Needs no state, but misses explicit costs off the grid, and releases whose statistics differ in cost. |
| Scan the replica's search index | Needs no replicated state, but a scan is bounded, so an old answer would be missed. |
| One record per statistic | Also finds a count inside a larger release, at up to 50 further random writes per release. |
| **One record per release** | `index_answer` takes 6 µs and 77 bytes for one statistic, and 72 µs and 414 bytes for 50, with a dictionary as storage. |

The record's key is the network snapshot and the definitions without cost and mechanism. It keeps up to eight answers of
which none dominates another. With simply the newest eight, coarse requests would displace the precise answer. The state
machine compares costs only; a worker compares the margins, across units and outputs, when an estimate needs them.
The upgrade indexes older releases with the existing sweep over the catalogue.

## Refine

It halves the margins through the grid, so that all analysts who refine one release share the next. It always asks for a
confirmation: the next page has the same button in the same position, at four times the price.

## Several mistakes at once

The API reports one error. A copy of its validation in the browser would diverge, and a list of errors would change every
parser. So the form marks the field, replaces its value with a valid one, and asks for another free estimate.

## What failed

- The first `DefaultMargin` shared a module with its calculation, which made `client.resources` import NumPy (0.1 s).
  The calculation moved to the coordinator.
- The release page looked up the dataset by the name in the document, before verifying it. An altered name then gave a
  script error instead of "failed verification". An existing test found it; the name now comes from the catalogue.
