# The benchmark, its data and its checks

The problem: time first-time releases on 440 million rows, check every answer, and compare with a
fair baseline, in a few minutes and 55 GB of disk. All figures here are single runs on a 32-core
machine that was busy with other work (load average 9 to 15). They justify choices; they are not
the product's results.

## Generator

Every draw is a table lookup into a precomputed inverse CDF, codes are deduplicated with one sort of
(row, code) keys per batch, and Parquet is written from dictionary arrays, so no string is created.

| Measured | Result |
|---|---|
| One site of 11 million rows | 14.5 CPU-seconds: 0.76 million rows a second |
| File size | 23 to 25 bytes a row, so about 11 GB at full size |
| Peak memory, 3 million rows | 270 MB, set by the batch of 262,144 rows |
| Codes per patient, one site | 5.4 diagnoses and 3.5 medications |

The aim was 1 million rows a second, and it is missed. Arrow's Parquet writer takes 40% of the time
and no other function takes 10%. The full size needs about 580 CPU-seconds, 18 s of 32 cores, so the
work stopped there. With the first Zipf offset (4), a generated code was on 21% of patients and
ahead of I10; an offset of 12 puts I10 first.

## First-time means a new cohort

Varying only epsilon would let a cache of true values win the benchmark. So the generator keeps the
digests of all cohorts, across runs on one directory.

- Sampling a whole new cohort after a collision was rejected on paper: popular codes would get rarer
  as a run gets longer. A collision gets a new visit window instead.
- Wrong guess: distinct sorted texts have distinct canonical forms. In 5,000 requests, 14 of 13,381
  statistics collided, because the canonical form drops `has_code(d, 'E11*', 'E13*')` beside
  `has_code(d, 'E11.9')`, and folds `has_code(d, 'I10*') AND NOT has_code(d, 'I10*', 'I11*')` to
  false. Code lists in one conjunction now share no three-character stem: 0 collisions in 20,000
  requests. The ledger check would report any other, as a missing charge.

Shapes come in shuffled blocks of 100 with exact counts. With independent sampling, the number of
baseline tables in a two-minute run (3 on average) would decide its p99.

## Baseline

100 requests on 11 million rows, one thread, in CPU time. Both options use a native table, and side
tables of (code id, row) sorted by code.

| Option | Mean | p50 | p99 | Maximum | Ideal rate on 32 cores, 440 million rows |
|---|---|---|---|---|---|
| One query per statistic | 0.98 s | 0.36 s | 10.3 s | 17.6 s | 0.8 a second |
| A shared cohort goes into a temporary table first (chosen) | 0.45 s | 0.28 s | 1.6 s | 2.9 s | 1.8 a second |

The first row is close to the prototype figures behind the targets (mean 1.1 s, p99 10 s), so the
traffic is about as heavy as intended. But a competent user does not evaluate one cohort 50 times.
The chosen baseline is 2.2 times faster on average and 6 times at p99, so a ratio against it is that
much harder to reach than against the prototype figures.

## Checking every answer

DuckDB on all 40 sites costs about 18 CPU-seconds a release, which is hours for a saturated run.
At first, every release was therefore checked on one of the three smallest sites only. A
[NumPy oracle](answer-checks.md) now covers all sites, and DuckDB checks a sample straight from Parquet.

| `has_code` on Parquet lists | Short list | 2,000 codes |
|---|---|---|
| Correlated `EXISTS` over `unnest` | 4.8 s per million rows | not run |
| `list_filter` with `IN` | 0.3 s | 10.4 s |
| `list_filter` with one regular expression (chosen) | 0.2 s | 1.2 s |

Noise is small (a count's bound is 10 to 56), so a small error fails the check. A bound alone would
pass a site that adds no noise, so the variance of all residuals is checked too.

## Highest rate

Wrong guess: the drain rate of a backlog bounds the sustainable rate, so bisect below it. With the
DuckDB scan, a backlog of 200 drained at 16 a second, while Poisson arrivals passed at 22 a second:
site CPU time per release rose from about 260 ms to 440 ms under saturation. The drain rate is now
only the starting point. Since a short step just above capacity can stay under 1 s, a step also
fails if its median latency rises by more than 30 ms a second.
