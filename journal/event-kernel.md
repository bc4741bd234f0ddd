# The event store and its kernels

**Problem.** Every node of the event language must run on per-code postings, with work that no
condition's result changes, and with a bound on one patient's time that is known before the scan.

## Decisions

The rejected options were rejected on paper.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Evaluation | A Python planner emits 30 vector kernels, which C runs per block without the GIL. | Kernels called from Python compete with the replica's event loop. An interpreter per patient needs every scan sorted by patient. |
| Block | 4,096 rows in the store's order. | The loader's order needs a random scatter per patient and output. |
| Filters | Masks. | Removing events makes later work depend on conditions. |
| `first` and `last` | One reduction per column, up to the last one that is read. | A sort. |
| Windows | A radix sort and binary searches; a sparse table for extremes; a wavelet matrix for bounds on both dates; bit sets (quadratic / 512) for extremes and distinct counts with bounds on both. | Nested loops: 4 billion pairs for one patient. |
| Work | Summed over the program itself, for the costliest single code. | The earlier model on nodes counted disjoint sets many times, and admitted 6.5 billion operations. |
| Delay | Density sin², up to 362 times the patient's time. | A gamma distribution with the same Fisher information has an unbounded tail. |

## First figures

One run of `python -m benchmarks.event_scan`: 100,000 patients of 500 events, medians of 7, on a busy AMD EPYC.
The store has 5.93 bytes per event. DuckDB has one SQL form per query, on a table sorted by code. The
counts are equal. Nothing has been tuned or profiled.

| Query | CPU ms | DuckDB | Ratio |
|---|---|---|---|
| A rare set exists | 1.8 | 3.6 | 2.1 |
| A value in a set of 1,000 codes | 16.0 | 15.3 | 0.95 |
| `last` against `first` | 26.3 | 72.4 | 2.8 |
| A window on the first event | 25.0 | 96.2 | 3.8 |
| A window on any event | 115 | 1,226 | 10.6 |

The geometric mean is 2.9, and the target is 20.

A patient with 65,535 events, each with its own code, added 1.8 ms to `exists`, 19 ms to a window's count, 51 ms with
bounds on both dates, and 203 ms to the bit sets. The work of the 553 library definitions at hand has a median of
4.9 million, a p90 of 35 million and a maximum of 372 million, with an empty vocabulary. Planning takes 0.4 ms at the median. So the
median cohort's delay has a mean of 1.8 s: scheme 1 misses the latency target of 0.7 s at the default `max_events`.

## What was wrong

- The guessed nanoseconds per kernel were up to 1.73 times too low. A unit now counts 2 ns. The weights are not fitted one by one.
- Sort keys took their range from the column's bounds, which a code lacks. The property tests found it.

[event-speed.md](event-speed.md) replaces these kernels and figures.

A bound on memory in a rotation needs checksums per table or range of blocks, so that a replica can load and verify
a part of a store. Replicas must then swap one at a time, while another one serves. The writer also holds a
table's runs twice, at 16 bytes each, outside `--memory-limit`; [event-loading.md](event-loading.md#the-memory-limit) fixes that.
