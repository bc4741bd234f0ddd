# Checking every answer of a benchmark

## Problem

The targets require that every answer is checked. DuckDB was affordable on only one of the three
smallest sites per release, which is 0.5% of the rows at 40 sites. A scan fault that needs a large
store would have passed, except in a sample of 12 releases.

## Options

Times are CPU time per row and release, for the benchmark's traffic, on a busy machine.

| Oracle | ns | One release at 440 million rows |
|---|---|---|
| DuckDB in a native table with sorted code tables, from the baseline's 2.5 releases a second on 32 cores | 29 | 13 s |
| NumPy: cached bit masks for conditions, and a gather and `bincount` for every histogram, in chunks of 2 million rows | 2.4 | 1.0 s |
| **The same, with a mask per cell for one small axis or for cases, in chunks of 1 million** | **0.95** | **0.42 s** |

Generating and indexing the rows takes another 1.1 µs each, once. The rows come from the generator,
so no source file is kept.

The NumPy oracle parses only the forms that the traffic has, and refuses others. Its second path
resembles the product's bitmaps, which weakens its independence, but the two share no code. A test
holds it exactly equal to DuckDB on every shape, and each run still checks a sample with DuckDB.

With millions of noise values, the run also checks their mean. That detects a systematic error of
one patient, which the bound on a single value (10 to 56) cannot.

For a large network the values are written to one file per site, and other machines check them.
Letting each machine read the documents itself would have sent every document once per machine.
26,100 releases at 2 billion rows took 192 to 437 s on each of 32 busy 8-core machines, or 1.6 ns per
row and release.
