# Fewer bytes and postings per scan

## Problem

At saturation the scan is about half of all CPU time, and a burst of heavy scans sets the p99.
[scan-roofline.md](scan-roofline.md) concluded that halving both needs another layout. Four layouts
were built, and none gained more than 2% of the mix. **The aim is missed**: the mix and a baseline
table fell by about 10%, through changes to the reader alone. The store's format did not change.

All times are from a busy Zen 5 host with the AVX2 kernel forced, in CPU ms per release on 11 million
rows. The variants run in random order on the same requests. "Saturated" is 32 processes that scan
without pause, with a copy of the store per variant; identical builds differ by about 1% on the mix
and 3% on a heavy shape. "Cold" is one process that first evicts the caches, and compares the values.
Nothing here was measured on a Zen 3.

## Result

Saturated, the range of three runs of 12,800 releases.

| Shape | 0.2.0 | Now | Ratio |
|---|---|---|---|
| count | 0.79 to 0.85 | 0.68 to 0.72 | 0.85 |
| breakdown | 1.16 to 1.25 | 1.05 to 1.10 | 0.89 |
| histogram | 1.76 to 1.88 | 1.58 to 1.70 | 0.90 |
| means | 2.03 to 2.14 | 1.91 to 2.04 | 0.94 |
| attrition | 2.19 to 2.42 | 1.90 to 2.01 | 0.85 |
| baseline table | 11.9 to 12.2 | 10.4 to 11.0 | 0.90 |
| 2,000 codes | 4.4 to 4.5 | 4.5 to 4.6 | 1.01 |
| 20,000 cells | 5.0 to 5.4 | 4.8 to 5.0 | 0.94 |
| **mix** | **1.43 to 1.52** | **1.29 to 1.36** | **0.89** |
| Light shapes, one at a time | 1.14 to 1.23 | 1.02 to 1.08 | 0.88 |
| In batches of 16 | 0.94 to 1.00 | 0.87 to 0.93 | 0.93 |
| In batches of 64 | 0.78 to 0.83 | 0.76 to 0.80 | 0.96 |

In one cold run of `--dataset claims`, the mix went from 1.86 to 1.62 ms and a count from 0.99 to 0.70.

## What a scan touches

Cachegrind, with a last-level cache of 512 KiB, on 0.2.0. Lines are 64 bytes, in thousands.

| Shape | Million instructions | Of those, postings | Lines | Of those, postings |
|---|---|---|---|---|
| count | 3.2 | 1.4 | 52 | 10 |
| breakdown | 5.1 | 1.4 | 66 | 10 |
| histogram | 9.8 | 1.8 | 130 | 13 |
| means | 11.6 | 1.5 | 164 | 11 |
| baseline table | 78 | 28 | 981 | 192 |
| 2,000 codes | 29 | 27 | 271 | 239 |
| 20,000 cells | 32 | 1.4 | 217 | 10 |
| mix | 7.4 | 2.2 | 98 | 16 |

A cohort has a median of 1.2% of the rows and a mean of 3.6%. So most of its lines of 512 rows are
not empty, and a later term can skip little.

**What bounds it.** Saturated, a light release costs 1.10 ms alone and 0.82 in a batch of 64. In a
batch of 16 copies of itself, where nearly every read hits a cache, it still costs 0.56 ms: almost
half of 0.2.0's 1.24. In a batch, postings take 30% of the kernel, and no other loop more than 12%.

## Each change alone

Saturated unless stated, as a share of 0.2.0's time.

| Change | Gain |
|---|---|
| `dc6415a`: the sort index | 6% of the mix, 9% of a count; a loss of 1% in batches of 64 |
| `95b4c66`: each cohort is aggregated before the next is selected | 130,000 lines of a baseline table, but only 1% of its time; 2 to 5% of an attrition |
| `e39712d`: the mask is applied in the pass that reads bitmaps or planes | 1% of the mix, 3% of a baseline table and of batches |
| `93ccbd8`: dense cohorts are decoded by whole lines, in any order | 13% of 20,000 cells by `bmi` or `zip3` over most rows (cold); none with `race`, whose runs are short |
| `109f317`: a stripe's page walks are overlapped | 2.5% of the mix, 4% of a count |
| `46ce51c`: `fstat` in place of the monitors' `stat` | 1% of the mix; 5% of light shapes when cold |
| Bitmaps are prefetched again in long programs | 2.5% of a baseline table |

**The sort index** has, per segment of a block, the number of rows below each of about 500 bin
bounds. A bound becomes a row position, and planes are read only for rows of the cohort in its bin.
It is derived when a store is loaded (0.12 s and 2.7 MB), so earlier stores gain too. A section of the
file would have needed the zone maps' code for those. At first it was built when the file was mapped.
That would have delayed the first scan after a publication, and a scan of an older snapshot every
2 s. Now those read all planes of the sort column, which is slower than 0.2.0's zone map.

**Page walks.** On this virtual machine a lone prefetch of a random address adds 150 ns to a loop,
and adjacent ones take 27 ns each. The page walk is the likely cause; there are no counters to show it.

## Older snapshots

`a0b0386` gave a store that is not loaded a sort index of one bin, which needs no planes, and narrowed
each bound by a binary search of the zone map. It gained nothing, and building it slowed every first
scan, so the next commit removes it. Median CPU ms, cold, in three runs of about 110 different releases
that use the sort column:

| Store | 0.2.0 | Now | `a0b0386` |
|---|---|---|---|
| Loaded | 0.99, 0.85, 1.13 | 0.92, 0.72, 1.02 | 0.89, 0.74, 0.99 |
| Mapped by an earlier scan | 1.08, 0.83, 1.17 | 1.25, 1.11, 1.33 | 1.34, 1.11, 1.38 |
| Mapped by this scan | 3.21, 2.91, 3.35 | 3.97, 3.58, 4.18 | 5.23, 4.60, 5.58 |

## A wrong variance

A model that wrote none of the code compared all three kernels, and 0.2.0, with NumPy on random stores.
That found one defect, which 0.2.0 has too (`e6638af`). Bit counting skipped a plane's cross terms if
`count << plane` was 0. A chunk has 2¹² rows, so from plane 52 up that product can wrap to 0. A test of
planes 50 to 59 failed at 52 to 54 with AVX-512, and nowhere with the other kernels. Comparing two
versions with each other could not have found it.

After the fix, 31,333 statistics on 713 stores matched. The stores had up to 5.6 million rows, and were
written by 0.1.0, 0.2.0 or this version; 116 were scanned under the sanitizers.

## Layouts that were built

| Layout | Effect | Time |
|---|---|---|
| Layers, `ba615d9`: a common code has a byte per 32 rows, which a vector shift expands | 60% fewer postings; a count has 20% fewer instructions and as many lines; 31.6 bytes a row | 0 to 1% of the mix, 2% of a baseline table, 2 to 6% in batches |
| Code bitmaps up to 31.6 bytes a row | 12 to 18% fewer postings | None on the mix; 4% of a baseline table (cold) |
| Null stored as a value with many trailing zeros | Its comparison reads 2 planes, not 10 | 1% of the mix |
| Clustering by age and sex only | An eighth of the segments | 2% of the mix, and 20,000 cells 38% slower (cold) |

Layers would have needed a new format, which replicas of 0.2.0 could not read.

## Failures and wrong guesses

- Instructions were expected to decide the time on shared cores. Removing a fifth of them gained 1%.
- Prefetching four lines' planes in turn, to save loop overhead, was 4% slower than ascending order.
- A cache of aggregation plans, sorting a batch by its columns, touching the pages of bitmaps or
  planes ahead, and clearing a bitmap without `rep stos` each gained under 1%.
- Two, eight or 32-bit copies of the tallies were no faster than four.
- Variants that shared one file also shared the L3 cache, which made a variant with its own file look
  2 to 4% slower.
- Only computed: clustering by frequent codes leaves each cohort's other codes in every line, and
  loses the sort column. A byte per value, in place of planes, would save about 20% of one
  aggregation's cost. PEXT compaction would tie, as it did before.

## The layout in 0.7.0

| Part | Stored as |
|---|---|
| Integers, decimals, dates, booleans and categories | One bitmap, or *plane*, per bit of the column's declared domain. An age from 0 to 120 takes 7 planes, whichever ages occur. |
| Codes | A sorted vocabulary. In each block of 65,536 rows, a code has a list of its rows (*postings*), or a bitmap if it has more than a random threshold of 512 to 1,536 rows. |
| Row order | Sorted by a 16-bit key that interleaves the high bits of up to three columns, and random among equal keys. |

Event tables are in the same file, in blocks of 4,096 rows. In a block, a table's events are sorted by
its column `code`, or else by its first code column, and then by patient and start.

| Part | Stored as |
|---|---|
| A value | The bits of its declared domain, or 24 for a code that is not the sort column |
| The patient and the code | 2 bytes per *segment*, which is up to 8 events with one patient and code; 20 bytes per code and block |
| `source_code` | Also an index, with 12 bytes per segment |
| Whether the start is within an observation period | One bit, if the schema has periods |
