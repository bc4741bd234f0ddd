# Estimates, margins, the catalogue and the console

Times are from a 32-core machine with a load average of 10 to 25.

## Where a margin becomes a cost

A margin's cost depends on the site count, which the canonical form had never depended on.

| Option | Verdict |
|---|---|
| Keep `margin` in the definition | Not built. The noise of one identity would change with the roster, and sites would have to resolve it. |
| Resolve it in the client | Not built. The console and every HTTP user would need the tail computation. |
| Resolve it while canonicalising | Chosen. Sites and documents see an ordinary cost. |

Three things had assumed that a body and a schema version fix the definitions. The cache of bodies
now has the site count in its key. An idempotency key already resolves the snapshot first, so a retry
gets the old count. And a roster can change between canonicalising and admission, which would have
bound a key to definitions that its retry cannot reproduce: `Admit` now carries the site count, and a
mismatch is retried like a stale schema.

Resolving takes 0.6 ms in rho, but in epsilon 3 ms for 40 sites and 56 ms for 1,000. So a body with
a margin always goes to a worker, however small it is.

A mean's interval depends on the unknown mean. Sizing it for the middle of the clamp would halve the
rho, but a skewed column would miss the requested margin by up to 41%. It is sized for the worst mean.
A test compares it with the widest interval that a document gives: they agree within 3%.

**A bug that a test found.** The bisection over the grid probed costs whose noise would overflow, and
the error from that probe was reported as "margin is too small" for a wide clamp. Such a cost now
counts as insufficient.

**A wrong first message.** The estimate checked a site's cap per period with a spending of zero, and
said "has 0.001 left" where the site said "has 0 left". Only the site knows; it now says "at most".

## Searching the catalogue

A full-text index would be replicated state that every publication writes, for a rare read. Instead
the event loop reads 128 entries at a time, a worker describes and filters them, and a call stops after
2,048 entries with a cursor. With records in memory, a page of 50 takes 3 ms; a call that matches
nothing takes 100 to 145 ms, of which 12 to 18 ms are on the event loop, in 16 slices.

The limit: a term that occurs nowhere in a million releases takes about 490 calls, or a minute. An
index was added later: see [history.md](history.md#tools).

Long descriptions were first cut at the end. A histogram with many edges then lost its filter and its
cost, so the middle is cut instead.

## The console on large documents

From the start a table shows 50 rows at a time. `python -m benchmarks.console`, 40 sites, one run of 5
repeats before and one after; median ms, with the longest stall in brackets.

| Change | Measured on | Before | After |
|---|---|---|---|
| Drop the sites' `sums` from the text before parsing | Opening 20,000 variances (30 MB) | 542 (398) | 264 (82) |
| That, and building a statistic's table only near the viewport | Opening 50 x 400 means (18 MB) | 673 (349) | 273 (69) |
| The same | The first click after that | 24 (808) | 27 (32) |
| Write the CSV 2,000 rows per task | 20,000 variances | 196 (218) | 159 (41) |

`content-visibility: auto` on each statistic was the first attempt at the second row. It skips layout,
but still builds 2,500 table rows, and is in the "before" column.

**A wrong measurement.** The first benchmark used the Long Tasks API, which reported no long task
while a 30 MB document was parsed. A 4 ms timer showed a 398 ms stall. Parsing in a web worker was not
tried: it needs a Trusted Types policy, and the console allows none.

## The console after these changes

`python -m benchmarks.console`, with 40 sites and headless Chromium 156 on a 32-core machine that other
work kept about half busy. Times are medians of 5, in ms, up to the painted frame. The stall is the
longest time, in any run of any action, for which the page ignored input.

| Release | Size | Open | Next page | Filter | CSV of one statistic | Stall |
|---|---|---|---|---|---|---|
| One count | 0.01 MB | 70 | | | 8 | 19 |
| 20,000 counts | 3.3 MB | 105 | 27 | 36 | 122 | 48 |
| 20,000 variances | 30 MB | 264 | 27 | 44 | 159 | 82 |
| 50 statistics of 400 means | 18 MB | 273 | 27 | 25 | 13 | 69 |

An estimate takes 3 ms at the server.
