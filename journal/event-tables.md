# Cohort definitions, and a design for event tables

Event tables are not built. The costs below are estimates.

## What one row per person can express

`examples/omop/phenotypes.py` counts the definitions of OHDSI's PhenotypeLibrary that translate to a
filter. This section is the estimate for 0.4.0, which [a larger sample](phenotype-count.md) supersedes.
The counts below are model-labelled, by applying the script's rules to a sample: the first 60 ids of
`random.Random(19).sample(range(1, 1451), 100)`, of which 44 exist. The files are from various commits,
and no vocabulary was available to check the limit of 2,000 codes.

| Needs | Ids | Running total |
|---|---|---|
| The columns of 0.3.0 | 284, 304, 415, 477, 534, 535, 549, 593, 613, 638, 667, 671, 712, 1011, 1169, 1181, 1198, 1349, 1387 | 19 (43%) |
| Other domains, or recorded concepts | 393, 796, 806, 1166, 1219 | 24 (55%) |
| Dropping a washout rule, which a person's first event always passes | 1084, 1186 | 26 (59%) |
| Conditions during an inpatient visit | 234, 248 | 28 (64%) |
| Source concepts | 1029 | 29 (66%) |
| Not expressible: a window, or days of prior observation | 35, 47, 221, 276, 325, 812, 833, 844, 934, 1048, 1066, 1283, 1305 | |
| Not read to the end, and counted as not expressible | 215, 867 | |

The Wilson interval of 29 in 44 is 51% to 78%, so 60% is likely but not shown. The last three features
were chosen after seeing the sample, which flatters it. The first 24 definitions suggested the washout
and inpatient rules and scored 18. The next 20 scored 10 under those rules, and suggested source
concepts.

Aggregating each person's ancestor lists with `flatten` halved the recipe's time on GiBleed, but ran
out of memory at the default limit in one of two runs. The recipe keeps its distinct aggregation,
which can spill.

## Design

A dataset gains tables of events, each with the person's key, a concept, a start date, an end date and
optionally a value. Observation periods are one more such table.

**Privacy.** The unit stays the person. Events appear only inside a predicate that is true or false
per person, so each person still adds at most 1 to a count, and no cost changes. Counts and sums of
events would need a clamp per person, as a mean has.

**Query.** One new leaf, `has_event(index, conditions…)`. The index is a code set with `first` or `any`.
Each condition is a code set, a window of days around the index event, and a minimum or maximum count.
Conditions combine with `AND`, `OR` and `NOT`, and do not nest. The canonical form sorts them and
closes the windows. The leaf needs a new definition version, so existing identities stay as they are.

**Store.** Events are sorted by person and date, as columns of concept and day, with a bit at each
person's first event. Only recorded concepts are stored, and a public vocabulary in the schema
expands descendants into a bitmap. The fingerprint covers each person's sorted events.

**Scan.** Each code set becomes one bit per event. A forward and a backward pass carry the dates of the
nearest matches across each person's events, without branches, and a final pass reduces to one bit per
person. That handles windows that touch the index date. A window such as days 30 to 90 needs a merge
of the events with a shifted copy of themselves, in a fixed 2n steps.

## Effect on P9

Today a scan's time does not depend on which rows match. Events add three risks.

| Risk | Rule |
|---|---|
| The usual plan looks up the index concept and visits only those persons. An analyst can make one patient the only candidate, attach many conditions, and time the request. | No index by concept and no early exit. Every condition reads every event. |
| Time grows with the number of events. One patient with 100,000 events adds about 5 ms to a request with 50 conditions, at 1 ns per event and condition. That is measurable by repeating cheap requests. | The schema caps the events per person and table, at about 2,000 after merging those with the same concept and day, which bounds the effect at 0.1 ms. Each table is also padded to a size that is rounded up after keyed noise, since rounding alone leaks at its steps. |
| Looking up concepts in a large bitmap misses the cache depending on the data. | Renumber concepts so that the bitmap fits the first-level cache, and repeat the timing tests with one extreme patient. |

The cap drops events, so a load must refuse a person above it unless the steward chooses which to keep.

The price is scan time. Twenty million persons with 200 events each, at 6 bytes an event, are 24 GB,
or about 2.4 s per pass at 10 GB/s. Such requests would need their own scheduling class and weight. For
a few fixed definitions, a boolean column computed by `--sql` remains far cheaper.
