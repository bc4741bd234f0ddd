# The scan

## Problem

In the first version a site answered with DuckDB, and the scan took hundreds of milliseconds of CPU
per release (`first-version.md`). The throughput target leaves 3.7 ms per site for everything, so
the scan's budget on an average site of 11 million rows was 1 ms for the traffic mix and 8 ms for a
heavy shape.

Figures are CPU time per release at 11 million rows with cold CPU caches (`benchmarks/scan.py`).
"Busy" is a shared Zen 5 host with AVX-512, at a load of 15 to 35. Its kernel-only comparisons run
the variants in random order on each request, and identical builds differ by about 3% on the mix and
15% on one query. "Quiet" is three alternating runs on a quiet 32-core machine, a Zen 3 with AVX2.

This entry describes the layout, and the kernel of 0.1.0. [scan-roofline.md](scan-roofline.md) has
the kernel of 0.2.0, and corrects the roofline and the burst's figures.

## Result

| Shape | Per 100 | Quiet, AVX2: mean (range), ms | p99, ms | Busy, AVX-512: mean, ms |
|---|---|---|---|---|
| count | 45 | 0.93 (0.90 to 0.94) | 2.5 | 0.87 |
| breakdown | 30 | 1.30 (1.25 to 1.33) | 3.2 | 1.18 |
| histogram | 10 | 2.35 (2.30 to 2.38) | 9.1 | 1.82 |
| means | 10 | 2.46 (2.37 to 2.54) | 6.4 | 2.22 |
| attrition | 1 | 2.01 (2.00 to 2.21) | 3.2 | 2.45 |
| baseline table | 2 | 10.9 (10.4 to 11.0) | 26.9 | 12.9 |
| 2,000 codes | 1 | 4.69 (4.68 to 4.98) | 9.4 | 3.83 |
| 20,000 cells | 1 | 5.69 (5.54 to 5.75) | 8.5 | 4.28 |
| **mix** | | **1.63 (1.58 to 1.66)** | 9.6 | 1.51 |

Both budgets are missed: the mix by 60%, and the baseline table by a third. Of the busy 1.51 ms,
1.17 is the kernel, 0.13 planning, and 0.21 the schema check, two `stat` calls and allocation, all
with cold caches.

The store takes 30.1 bytes a row (31.9 for a small site with 10.5 codes per patient). Publishing 20
million rows to three replicas took 38 s with everything on 4 busy cores; each replica then had
under 37 MB of anonymous memory. An unrelated schema (`--dataset claims`: 46 columns, one of 38
bits, and 300,000 codes) takes 30.9 bytes a row and, when quiet, 1.3 ms for a count, 2.5 ms for a
variance, 14 ms for 2,000 codes and 27 ms for 20,000 cells over all rows.

## Roofline

One bitmap is 1.375 MB. A core reads a stream of planes at about 25 GB/s, and applies a posting in
0.35 ns (one cycle at 2.9 GHz: a read-modify-write). Counting a decoded row costs the same. Counters
in the kernel give the work of this layout; planes that are read twice count twice.

| Shape | Planes, MB | Bitmaps, MB | Postings, million | Decoded rows, million | Bound, ms | Million cycles | Kernel (busy), ms |
|---|---|---|---|---|---|---|---|
| count | 2.5 | 0.7 | 0.33 | | 0.24 | 0.7 | 0.62 |
| breakdown | 3.6 | 0.8 | 0.31 | | 0.29 | 0.8 | 0.87 |
| histogram | 8.7 | 0.7 | 0.31 | 0.17 | 0.54 | 1.6 | 1.57 |
| means | 9.0 | 0.7 | 0.38 | 0.03 | 0.53 | 1.5 | 1.73 |
| attrition | 4.5 | 0.9 | 0.65 | | 0.44 | 1.3 | 1.40 |
| baseline table | 39.8 | 8.8 | 4.78 | 0.01 | 3.6 | 10.5 | 9.1 |
| 2,000 codes | | 2.8 | 3.50 | | 1.3 | 3.9 | 4.8 |
| 20,000 cells | 11.7 | 0.4 | 0.19 | 3.02 | 1.6 | 4.7 | 3.2 |
| mix | 4.9 | 0.9 | 0.45 | 0.05 | 0.41 | 1.2 | 1.15 |

So the kernel is at 2 to 3.7 times the bound. A full stream reaches it (10 planes in 0.5 ms), but
short reads are bound by latency: one bitmap takes 0.11 to 0.16 ms against 0.055, and postings from
memory about 0.55 ns each. The mix reads about 6.8 MB a site, or 270 MB a release over 440 million
rows, so 160 GB/s would allow about 590 releases a second.

## Libraries first

One query (a code prefix, an age, a date bound, by insurance), busy. The libraries were given
ready-made bitmaps for the prefix and the age, and bit planes for the date.

| NumPy on columns | NumPy on bitmaps | CRoaring | CRoaring, rows sorted by age | The kernel |
|---|---|---|---|---|
| 22.7 ms | 3.6 ms | 26.9 ms | 5.1 ms | 0.81 ms |

Both libraries write every intermediate bitmap to memory, and neither has a histogram of many cells.
This comparison was run after the kernel was written, which had been chosen from the byte counts.

## Each change alone

Busy, kernel only, unless stated. The first version of the kernel is `0b1fd91`.

| Change | Before | After |
|---|---|---|
| Cluster columns and the sort column, against source order (whole mix, with Python) | 2.6 to 2.8 ms | 1.4 ms |
| Software prefetch (mix) | 1.40 ms | 1.07 ms |
| Prefetch into L1 and not L2, `80ae2f6` (mix) | 1.07 ms | 1.01 ms |
| Huge pages, `48f0c4e` (10 planes; mapping 350 MB) | 0.71 ms; 23 ms | 0.55 ms; 0.6 ms |
| Postings ordered by bit position, not by row (in cache, per posting) | 0.56 ns | 0.41 ns |
| Eight postings loaded before their stores, `38ef173` (mix) | 1.23 ms | 1.13 ms |
| Counting while comparing, `6345840` (histogram of 3 planes; baseline table) | 0.44 ms; 9.1 ms | 0.22 ms; 8.4 ms |
| Four tallies of stored values, `84ce44a` (20,000 cells, all rows) | 10.4 ms | 4.9 ms |
| Bitmaps by gain per bit, `1a4a87e` (postings per release, computed for a sample) | 990,000 | 575,000 |
| Zone map in place of a range index, `a8a8997` (mix; bytes a row) | 0.90 ms; 32.7 | 0.81 ms; 30.0 |
| Byte shuffles to decode on AVX2, `1c00805` (20,000 cells, all rows) | 23 ms | 8.3 ms |
| A branch per bit for four lines, `d57b919` (AVX2 baseline table; AVX-512 is unchanged) | 16.7 ms | 15.2 ms |
| AVX2's own decoding cost in the choice of method, same commit (the same) | 15.2 ms | 12.7 ms |

Linux caches a file in huge pages only if it is written in aligned 2 MiB pieces, or read back from
disk. `MADV_HUGEPAGE` alone did nothing for a copy written in 1 MiB chunks.

## Trade-offs

**Range index or sort order.** The first design gave the widest column 15 range-encoded bitmaps and
postings for the remainder: a bound took 0.23 ms, where 14 planes would take about 0.8. But it cost
4.4 bytes a row, which put a typical site at 32.7. Sorting each segment by that column, with a
minimum and maximum per cache line, costs 0.03 bytes a row and takes 0.17 ms. It also speeds up the
column's histograms (1.15 to 0.69 ms), and empties whole lines for later criteria. `1a4a87e` is the
last commit of the first design. Range indexes remain for stores with space to spare.

**Depth of clustering.** At least 1,024 rows per segment gave 0.87 ms and 29.0 bytes a row; 4,096
gave 0.81 ms, because fewer lines cross a bound of the sort column. Nothing in the data says which
columns analysts use, so the schema's order decides. Ascending cardinality would have left out age.

**Which codes get bitmaps.** Minimizing the cost of the worst prefix spent the budget on whole
chapters. The rule now assumes that lists name codes and small families more often than chapters,
as clinical code lists do. This is a guess about users, and it was checked only against the
benchmark's traffic. Three large chapters still have bitmaps (0.16 to 0.28 ms). Doubling the budget
would save another 0.07 ms, by the same computation.

**Threads.** `benchmarks/scan_burst.py` gives one heavy release to every site at once, and times the
last. Heavy shapes are 5% of the traffic, so their p80 is the overall p99. Quiet, in ms:

| Sites on the host | p80, 1 thread | p80, up to 4 | p99, 1 thread | p99, up to 4 |
|---|---|---|---|---|
| One of 20 million rows | 18 to 24 | 10 to 12 | 37 to 48 | 17 to 20 |
| 40 of 2 to 20 million (five stores, 8 processes each) | 41 to 47 | 41 to 44 | 90 to 94 | 70 to 76 |

Threads halve the wait of a site that has its own machine. With 40 sites on one host they do little
for the p80: every core is busy, and the burst takes three times the 14 ms that one core's time
would predict. About a third of that was the benchmark's barrier, and most of the rest is shared
cores and memory (`scan-roofline.md`).

## Failures and wrong guesses

- One pass for four releases gained 3% (1.66 to 1.60 ms, quiet): they seldom read the same bytes.
  Larger batches on a busy host gain more, and now share a pass.
- A byte per row in place of a bit, to avoid the read-modify-write of a posting, was slower below
  about 4,000 postings a block (1.8 against 0.4 ns at 512), and no faster above.
- Computing a histogram's cells first and counting them in a second loop was slower (1.2 against
  0.9 ns a row). Four copies of the counters were what helped (0.4 ns).
- Prefetch distances of 32 and 128 lines were within the noise of 64.
- The size was first tuned on a site with 6.9 codes per patient. Sites have 6.7 to 10.5, and the
  same settings gave 32.7 bytes a row on an average one. Optional indexes now adapt to the space.
- The kernel was tuned with AVX-512, and the host of the "quiet" figures has only AVX2.
- The SIGBUS handler was installed at import, and `faulthandler` replaced it in the tests' workers.
  It is now installed with each mapping.
- Not tried: ending a comparison early at the high planes. A line of 512 rows nearly always has a
  tie until the last few. Postings of one byte would free about 3 bytes a row for more bitmaps.

## Checks

Every kernel is compared with DuckDB on random schemas, in four forced encodings, at sizes around
the line and block boundaries; 700 examples passed in one longer run. `make sanitize` also scans
randomly damaged files. A Clang build, and an AArch64 build under emulation, returned the same
values as GCC on x86-64 for 200 releases.
