# Final checks

The last section is of version 0.5.0, and the others are of 0.4.0.

Unless stated, each check ran once, on commit `c776264`. They ran at the same time, on separate cores of a
32-core AMD EPYC, in fresh clones without the sample data.

## Installation, tests and upgrade

| Check | Cores | Result |
|---|---|---|
| `make demo ARGS=--exit` | 2 | Passed in 51 s, with the installation. |
| `make test` | 2 | 2,860 passed and 7 skipped, in 30 minutes. The skipped tests need the NHANES or OMOP sample. |
| `.ci/run` | 12 | The same counts, in 8 minutes. |
| `make wheel`, and its `stickystats demo --exit` outside the checkout | 4 | Passed. The demo took 11 s. |
| `make sanitize` | 4 | 282 passed. |
| `tests.faults.upgrade`, from a running 0.3.0 network | 8 | Every promise held: 663 calls, and a stop of 6.4 s with 5 releases pending. |
| The same with `--kill --seed 2` | 8 | Every promise held: 604 calls, and a stop of 3.6 s with 2 releases pending. |
| `tests.faults.run --duration 90 --seed 40000000` | 8 | Every promise held: 2,911 calls, 1,074 documents, and 41 faults of 24 kinds. |
| The README's commands and the tutorial of 0.3.0, against the wheel | 4 | They ran unchanged. |
| Clusters stored by 0.1.0, 0.2.0, 0.3.0 and 0.4.0 | 12 | Identical bytes and charges. The last archive is new. |

The first CSV file for the README had codes written as `[N17, L61.9]`. Both versions refuse that, and name
the cause. The run above used the documented separator.

## Simulator

Of 126,000 new seeds, 2 failed. The seeds were 40,000,000 to 40,107,999 and 40,500,000 to 40,517,999. The
target of 1,000,000 was missed: 12 cores run about 55 seeds a second.

**Seed 40027974 (P2) was a fault of the model.** Three sites voted yes. One was rolled back and then voted
no, so all aborted. That site was dropped before the refusal was logged, and the others refused the
superseding attempt, with no charge. A rollback permits this refusal, but the model looked for one only
among the remaining sites. A separate review agreed, and narrowed the proposed exemption (`ad215a0`). The
guarantees now name this exception to P2.

**Seed 40078185 (P7) was an election livelock,** in a branch that is new in this version (`d5e566a`). A site
reached term 3,769, and committed nothing in the 30 s after the faults ended. A replica that refuses a vote
because its own log is newer starts a pre-vote at once. Two replicas each won a term and appended an entry,
and were deposed before the third received it. No random delay separated them.

A replica whose last entry is of the term that it won now waits for its timeout (`8efafbc`). The seed then
has 8 elections in place of 3,772, and 13,000 new seeds from 40,600,000 passed with the same logic. Both
failed seeds are regression tests. After the fix, on `af9ca29`, `make test` had 2,863 passes and 7 skips on
22 cores, and 9,000 new seeds from 40,700,000 passed. The other checks on this page were not repeated.

## Paired timings

No probe of `python -m benchmarks timing` found a difference in either run. The table has the largest
magnitude of a bound of the 99.99% intervals, in ms. Run 1 had 6 networks on 6 cores. Run 2 repeated all but
the light probes with 3 networks on 8 cores, to narrow the intervals.

| Run | Probes | Pairs each | Request | Concurrent request | Vote |
|---|---|---|---|---|---|
| 1 | 2 light | 20,000 | 0.25 | 0.21 | 0.10 |
| 1 | 13 heavy | 200 | 9.1 | 7.9 | 6.2 |
| 1 | 5 on separate builds | 200 | 37 | 4.3 | 5.1 |
| 2 | 13 heavy | 200 | 5.2 | 2.8 | 1.9 |
| 2 | 5 on separate builds | 200 | 36 | 3.8 | 5.4 |

The vote of `scatter` had a median of -0.41 ms in both runs, so that probe was repeated with 1,500 pairs.

| First edges of the two requests | The patient's value | Vote, µs |
|---|---|---|
| 150 and 406 | 201 | -433 [-575, -304] |
| 150 and 406 | The store lacks the patient. | -442 [-590, -280] |
| 406 and 662 | 451 | -6 [-172, 159] |

The difference came from the requests, since it remains without the patient. The likely cause is that
Python allocates no object for an integer up to 256. The probe now uses the last row's values, and still
finds a leak of 4.7 ms in version 0.3.0.

## Version 0.5.0

[fault-tests.md](fault-tests.md) has the checks on separate machines, the upgrades and the simulator's seeds, and
[timing-review.md](timing-review.md) the paired timings. The following ran on the source of `e991936`. One source
change followed it, in `5cac5f9`: followers drop the replies of an abandoned commit round.

In a fresh clone on 2 cores, `make demo ARGS=--exit` passed, and `make test` passed 3,098 tests and skipped 7 in
34 minutes. The wheel's demo passed outside the checkout.

On the reference network, the healthy run and the fault run had every value checked at every site: 112 million
values of 12,930 releases. No check failed in them.

**The ledger check failed in the runs of 100 a second.** Every site had charged rho 2,066.290 where the benchmark
expected 2,069.780. That run used another `--directory` than the network's earlier runs, so its traffic did not
avoid their cohorts. Canonicalizing the requests of both showed 14 statistics that had been paid for already,
and they cost exactly the missing 3.490. So the charges were right. Those runs also had 12 elections. They began a
minute after the last fault, when three machines had held no leaders, and afterwards the leaders were distributed
as before the faults.
