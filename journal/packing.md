# Smaller replies and log entries, in sizes that depend on no record

## Problem

For 20,000 cells, each site of 0.4.0 logged 160 KB of int64, sent that to two followers, and replied
with 80 KB. At 40 sites that is 12.8 MB within the sites and 3.2 MB to the coordinator, for values that
need about 8 bits each. Version 0.3.0 compressed its log entries, but their size then depended on unpaid
values. A reply cannot be compressed either: its size would show how dense one site's histogram is before
the other sites have committed.

## Options

Bits per value of 60 large histograms from the benchmark's traffic, scaled from a store of 2 million rows
to one of 20 million.

| Code | Median | Maximum | Its size depends on |
|---|---|---|---|
| 32-bit values (0.4.0) | 32 | 32 | Nothing |
| Blocks of 16 values, each with a minimum and a width | 7.9 | 10.6 | The values |
| Rice code of differences, with a parameter per block | 7.5 | 9.3 | The values |
| One Rice parameter, sized for the store's padded rows | 12 | 12 | The row count |
| **The same, sized for 2³⁰ rows** | 17.6 | 17.6 | Nothing |
| **The same, sized for 2²⁵ rows** | 12.7 | 12.7 | Nothing, but a larger cohort overflows |

A row adds to one cell, so a limit on the rows bounds the sum of the values, and that sum is the length of
a Rice code's unary part. Coding offsets from the minimum saves the bit that a sign would take. The same
bound, times the sensitivity, covers means and variances, which 32-bit replies did not.

**Wrong guess:** that most cells are near zero, so that an adaptive code padded to 8 bits would nearly
always fit. Half of these cohorts have over a quarter of all patients. Padded to 11 bits, it would save 13%
over the chosen code, and guarantee nothing.

Sizing by the store's own rows needs no coordinator, but a reply's size would then depend on records.
Sending the ciphertext with the vote, and only its key with the commit, would hide the transfer behind
a round trip. It was not built: a vote would carry values, and after packing, the commit round of 20,000
cells is only 6 ms longer than a count's.

## Decision

Log entries are sized for 2³⁰ rows, which is above the limit of a store: 44 KB. Saved draws stay int64.
Replies are sized by the coordinator for 2²⁵ rows: 32 KB. A site whose values overflow seals zeros, which
the coordinator sees only after every site has charged. It then repeats that commit in int64, 250 ms later,
and assumes 2³⁰ rows for the rest of its term. Releases of fewer than 256 values are not packed.

The code is in C. On a busy machine, 20,000 values take about 100 µs to pack and 80 µs to unpack.

## A timing channel in the first version

The first encoder returned early on an overflow. Since the coordinator selects the size, it could have
committed at one site, timed the replies to several sizes, and bisected the sum of that site's noisy values.
The encoder now masks the offsets and runs the same loops. Six inputs, three of which overflow, had medians
of 98.7 to 98.8 µs over about 5,000 interleaved calls each. An earlier run showed 3 µs of difference, which
went away once each input was copied to a fresh buffer before its call.
