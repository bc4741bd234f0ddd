# The time of every interface

## Problem

[study-budget.md](study-budget.md) timed the analyst's releases. Nobody had timed events, named cohorts, derived rates,
the cohort builder, or the start of a steward's command. All runs here had 2 cores of an AMD EPYC at a load average of
60 to 270, so the comparisons are in the caller's CPU time. The event steps use only 2 sites in the benchmarks
`interfaces` and `console`. The rows marked * are from single commands and scripts outside them.

## What was measured

| Interface | Small | Large |
|---|---|---|
| `cohort import`*, a PhenotypeLibrary file of 3 KB and its largest, of 959 KB | 384 ms | 377 ms |
| `count --cohort`*, the same files, on one OMOP site | 397 ms | 410 ms |
| `get_survival()`*, 40 sites, 162 and 13,206 cells | 3 ms | 65 ms |
| `get_rates()`* and a Mantel-Haenszel ratio*, the same | 3 to 4 ms | 180 to 210 ms |
| `search_codes()`; `cohorts.save()`; a repeat by a saved cohort, in wall time | 3.5; 9.1; 6.3 ms | |
| The console opens a release, in wall time: one count, and 55 MB | 251 ms | 1,486 ms |
| The builder, in wall time with Playwright's polling: a search; a first-time count; a baseline table | 354; 1,188; 689 ms | |
| `site ledger --json`; `site audit --verify`; `cluster reconcile`, in wall time at 100,000 releases | | 7.6; 10.7; 44.2 s |

An analyst's command takes 310 to 400 ms whatever it does, and Typer with Pydantic is about 200 of them. A derived table
spends most of its time decoding the sites' integers. With `view="totals"` it must first fetch the whole document.

## Each change alone

Three runs each. The commands alternated. The tables' output was identical before and after.

| Change | Before, ms | After, ms |
|---|---|---|
| `--version` imports no command | 754 to 760 | 154 to 160 |
| A steward's commands do not import the replica's runtime: `site budget` | 707 to 733 | 642 to 687 |
| The same: `site audit` | 748 to 766 | 662 to 707 |
| An operator's commands do not import the analyst's client: `cluster status` of one site | 377 to 395 | 342 to 399, within the spread |
| A CSV file escapes each distinct label once: 264,120 rows | 1,116 to 1,246 | 555 to 701 |
| A text table reuses decimal contexts, and finds a row's precision once: 13,206 means of 40 sites | 1,696 to 1,840 | 1,266 to 1,367 |
| The same: 264,120 proportions | 4,049 to 4,646 | 3,817 to 4,090 |

## What failed, and what is left

**Wrong guess:** that building a `Context` dominates a text table. Each number still takes about 4 µs in `repr` and
`Decimal`, which round the bounds outwards.

**`asyncio.Runner.run` computes the `repr` of its task's result**, when it looks up its SIGINT handler. That was 62 of 537
samples of `cluster reconcile`. Returning the response outside the task gained nothing measurable: 11.5 s of CPU time
against 11.6 in one pair of runs, and no more than the spread for `site ledger` and `site audit --verify`. Those runs were
background jobs, which may have had no handler. The most that it could gain is 3% of the wall time, so it was dropped.

**`cluster reconcile` is the slowest interface**, at 0.44 ms per release and site. The coordinator's leader uses more
CPU time than the command, and 147 of its loop's 212 samples were point reads of records: a catalogue entry, its origin and
its payers. Range reads would need changes to the recovery protocol's code. The command decodes each definition whole,
which is 30% of its own time. That was kept, since it validates what the coordinator sent.

**A steward's command still imports NumPy and the store**, for about 250 ms, because the request types share modules
with the code that serves them. `to_pandas(per_site=True)` still takes 1.2 s for 800,000 rows.

**The first event release of a new network** of 40 sites on those 2 cores took 14.6 s, and the next ones 0.7 to 1.3 s. It
was not profiled.
