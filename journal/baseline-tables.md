# Baseline tables

## Problem

A baseline table is 25 to 50 statistics on one cohort, about half of them with one more criterion.
Such tables set the p99. With 1,500 rows a site, where the scan is free, one took 49 ms against 25 for
a count ([release-latency.md](release-latency.md)). Every stage handled each statistic as if it were alone.

All figures are from a busy 32-core virtual machine (load average 13 to 45). CPU times are medians per
release over the benchmark's traffic, with the versions running side by side. "Cold" reads 48 MB before
each release, which is close to what a real process sees at a low rate.

## Result

CPU µs, the middle of three runs:

| | Count | Breakdown | Means | Baseline table | 2,000 codes | 20,000 cells | All |
|---|---|---|---|---|---|---|---|
| Canonicalization, warm: 0.2.0 | 166 | 294 | 299 | 4,172 | 3,936 | 1,015 | 379 |
| Now | 116 | 172 | 182 | 1,621 | 1,025 | 477 | 211 |
| Cold: 0.2.0 | 582 | 764 | 734 | 4,904 | 5,028 | 1,866 | 864 |
| Now | 448 | 569 | 576 | 2,351 | 2,016 | 960 | 595 |
| A site's validation, warm: 0.2.0 | 22 | 32 | 41 | 435 | 393 | 177 | 53 |
| Now | 19 | 24 | 26 | 268 | 376 | 21 | 40 |
| Cold: 0.2.0 | 177 | 203 | 287 | 882 | 577 | 541 | 254 |
| Now | 155 | 168 | 199 | 652 | 547 | 251 | 211 |

The traffic has three different axis lists of 20,000 cells, so that column's validation is a cache hit.

On 40 sites of 3 replicas, tables and counts alternated at 8 a second, with probes in every process.
One run of 32 each per version; `9b269dc` also has other work on ledgers and assembly.

| Median ms | Count, 0.2.0 | Table, 0.2.0 | Count, `9b269dc` | Table, `9b269dc` |
|---|---|---|---|---|
| Canonicalization | 0.8 | 6.3 | 0.8 | 2.8 |
| From there to the first prepare | 3.3 | 4.7 | 3.1 | 4.1 |
| Prepare round | 11.2 | 14.3 | 10.2 | 13.6 |
| Commit round | 8.5 | 8.8 | 7.9 | 7.8 |
| Assembly | 3.1 | 5.6 | 2.5 | 4.1 |
| Publication and response | 3.4 | 4.1 | 3.0 | 4.6 |
| At the client | 33.3 | 47.4 | 30.9 | 40.2 |

So a table's excess over a count fell from 14 ms to 9. The 24 ms of the earlier timeline, from 6 to 10
releases a run, did not recur even for 0.2.0.

## Changes

| Change | Its own gain |
|---|---|
| Conjuncts are parsed once by their text, a conjunction of leaves is simplified by column, each term is encoded once, and such a definition is not decoded again (`56e16e9`) | Table 4.0 to 1.9 ms, count 166 to 106 µs, 2,000 codes 3.9 to 1.7 ms. The parts were not timed apart |
| A plain `has_code` is split as a string, without tokens (`f97e53e`) | 2,000 codes 2.2 to 1.1 ms, table 12% |
| Up to 4 code sets that do not cover each other skip the simplifier's passes (same commit) | Table 5 to 10% |
| Only a definition that can be too deep is decoded again (`bea4c48`) | Not timed alone. With the above, a table whose cohort has an `OR` takes 3.3 ms instead of 6.6 |
| An idle loop canonicalizes bodies of up to 32 KiB itself (`506af2d`) | Table 2.7 ms instead of 3.9 through a worker, in wall time; 95% of tables qualify |
| Sites cache a template without its cost, and split definitions by their number of commas (`9c31c29`) | The validation rows above. A table on a cohort of 500 codes takes 1.1 ms instead of 4.0 |
| A release's counts, and its means, are each rendered as one array (`9b269dc`) | A table's assembly takes 2.3 ms instead of 3.0; 3.0 instead of 3.6 cold |

- **Simplifying by column gives the same form**, because in a conjunction of leaves no rule relates two
  columns, and terms sort by column.
- **The split into conjuncts need not be right.** Each part must parse by itself, and otherwise the whole
  text is parsed, which also gives the error message.
- **The loop counts as idle** with at most 2 open requests, and spends at most 5% of its time on this. At
  saturation the leader's loop is the bottleneck, so nothing moves there under load.
- **No cache spans requests at the coordinator.** At 5,000 requests an hour over three replicas, most of
  its keys would be new. That observation also led to taking the cost out of the sites' template key.

63,306 generated requests (random schemas, shared cohorts, the benchmark's traffic, and mutations; 38,333
valid) gave the same definitions, identities, refusals and messages as 0.2.0. So did a site's validation
of their definitions and of two mutations of each request. 2,726 documents had the same bytes. Step counts
are now lower for shared work, and a request of over 64 KiB may be refused for
[another of its errors](overload.md#refusing-a-costly-body).

A model that wrote none of the code repeated the comparison with its own generator: 123,210 requests
(88,441 valid) and 639,724 definitions at a site, with no difference. Requests that it aimed at the step
limit found two defects, both fixed in `3f482a6`:

- Only conjunctions shared their terms. So 50 filters of the form `wide BETWEEN 'a' AND 'b' OR age = N`,
  on 20,000 category values, were refused, although 0.2.0 accepts them. The whole parse has 0.2.0's cache
  by token index again, which costs about 5% on 1 MiB of distinct terms.
- A repeated conjunct was parsed and counted once, but simplified each time. 1 MiB of them took 4.9 s,
  and now takes 0.12.

## What failed

| Option | Result |
|---|---|
| Possessive groups in the splitter's regular expression | Python 3.11.2 mismatched around a lookahead, so each `BETWEEN` fell back to the whole parse: correct, but 2.7 ms instead of 2.0 |
| Sharing encoded terms among cases too | 256 equal cases on a wide category escaped the step limit, and built 104 MB before the size check. A test caught it |
| Skipping the split of a cohort that an earlier statistic had as its whole text | Tables 2% faster, counts 3% slower |
| Caching sort keys in the simplifier | No gain, even on 1 MiB of nested conditions |

**Wrong guess: that the prepare's size matters.** A table's definitions are 22 KB, and compress to 3.5 KB
in 40 µs. The commit round, and the fan-out's CPU time apart from that, are about as for a count. So no
wire form with a shared cohort was built.

## What remains

A table costs a site's leader 2.7 ms of CPU between the prepare and its proposal, against 1.1 for a count,
and 40 sites do that at once on 32 virtual CPUs. The difference has no large part:

| Step | Table minus count, ms | Bound |
|---|---|---|
| Validation and identities | 0.49 | About 17 new terms, each decoded, checked and encoded again; 76 hashes |
| Planning | 0.34 | Python, per statistic |
| Noise | 0.27 | 5.7 µs a draw when warm, of which 4.4 are the library's HMAC and ChaCha20 |
| The scan's set-up and 1,500 rows | 0.23 | |
| Encoding and compressing the entry | 0.18 | |
| Ledger reads and the rest | 0.13 | |

Canonicalization is 2 ms of the excess, with a flat profile: about 50 µs for each row with a new criterion.
For a count, three quarters of the time of canonicalization and nine tenths of validation are cache misses.
Halving either would take a native parser or validator, for under 3% of a table's latency.
