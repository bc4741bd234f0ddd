# Figures of versions 0.4.0 and 0.5.0

These left the performance page when it was rewritten for 0.7.0. Pooled output, the console and the coordinator's stages
were measured on 0.4.0, and the others on 0.5.0. [final-measurements.md](final-measurements.md) has the runs on one machine.

## Reference network

The reference network has 40 sites of 3 replicas and 440 million rows, with TLS, syncs and 0.5% of site
calls failing. Each coordinator replica and the load have their own machine. The sites share nine machines,
in three zones at round trips of 20, 50 and 80 ms, with packets of 1,500 bytes. The machines are shared AMD
EPYC virtual machines of 8 cores. Their speed varies by up to a factor of 2, and their traffic passes through
tunnels that use their own cores.

Requests are first-time releases from 300 analysts, sent through the Python client. Each row is one run,
unless it lists several.

```sh
python -m benchmarks network --client-config CLUSTER/client.toml --directory DIR \
    --phases steady --steady-rates 14 --steady-seconds 600 --steady-client
```

| Case | Requests | p50, ms | p99, ms | p50 of 20,000 cells, ms | Values checked at |
|---|---|---|---|---|---|
| Healthy, 14 a second for 10 minutes | 8,400 | 228 | 345 | 346 | All sites |
| Another machine has a fault every 20 s, 14 a second for 5 minutes | 4,221 | 224 | 388 | | All sites |
| 0.5% packet loss each way on every WAN path, 14 a second | 840 | 230 | 320 | 411 | No site |
| 100 a second, while leaders returned after the faults | 3 × 1,500 | 308, 311, 300 | 546, 544, 511 | 409, 399, 384 | 3 sites |
| 100 a second, afterwards | 1,500 | 305 | 438 | 395 | No site |

The first row ran on another set of 13 machines than the others, and no leader changed during it.

Two round trips to the farthest zone take 160 ms. The rest includes four replicated writes of 4 to 8 ms
each, the slowest site's scan, the assembly of the document, and the client's connection.

The second row is the phase `slow_machines`. Each fault hit a machine that held leaders and lasted 12 s, and
some occurred twice. No request failed. In the 19 s before the first fault, p50 was 225 ms and p99 273 ms.

| Fault | Slowest light request, ms | p50 from 2 s after the onset, ms | p99 from then, ms | etcd's slowest write, ms |
|---|---|---|---|---|
| Site machine: 200 ms of extra delay | 385; 479 | 219; 229 | 301; 332 | 605 |
| Site machine: 64 busy loops | 278; 358 | 225; 224 | 294; 358 | 32 |
| Site machine: link of 5 Mbit/s | 673; 578 | 223; 226 | 298; 355 | 42 |
| Site machine: 10% packet loss | 333; 660 | 221; 240 | 299; 386 | 185 |
| Site machine: disk at 20 IOPS | 315; 365 | 219; 227 | 285; 337 | 7,936 |
| Site machine: power loss | 461 | 216 | 289 | 1,861 |
| Site machine: paused | 408 | 222 | 343 | 2,327 |
| Site machine: cut off | 361 | 218 | 324 | 1,115 |
| Coordinator's leader: 100 ms of extra delay | 462 | 233 | 367 | |
| Coordinator's leader: 64 busy loops | 351 | 224 | 312 | |

The last column is one run of `python -m benchmarks etcd_writes`, in which each fault hit etcd's leader for
8 s. etcd 3.4.23 had default settings, three members in one zone and 14 writes of 1 KiB a second. A healthy
write took 16 ms.

## Scale

These runs use the reference network's round trips, packet size and failing calls, but 39 machines for
the sites, and from 200 sites on five coordinator replicas. The load is plain HTTP, spread evenly over the
coordinator replicas, for 7 to 10 s per rate. The values of these releases were not checked.

```sh
python -m benchmarks network --client-config CLUSTER/client.toml --directory DIR \
    --phases steady --steady-rates 300 550 650 --steady-seconds 8
```

| Sites of 3 replicas | Rows | Releases a second | p50, ms | p99, ms |
|---|---|---|---|---|
| 40 | 440 million | 300, six runs | 350 to 706 | 524 to 1,474 |
| 40 | 440 million | 550, three runs | 561, 897, 577 | 934, 2,317, 1,229 |
| 40 | 440 million | 650 | 1,448 | 2,221 |
| 40 | 440 million | 800 | 2,266 | 5% rejected |
| 200 | 2 billion | 14 | 276 | 589 |
| 200 | 2 billion | 100, two runs | 541, 595 | 968, 967 |
| 1,000, light requests | 2 billion | 2 | 442 | 709 |
| 1,000, light requests | 2 billion | 50 | 847 | 1,123 |
| 1,000, light requests | 2 billion | 100 | 1,939 | 3,630 |

At 40 sites, the tail at 300 a second varies widely, for a reason that is
[not known](wide-network.md). A histogram of 20,000 cells took 746 and 926 ms at p50 in the
runs of 100 a second at 200 sites. At 1,000 sites, three of them, with no other load, took up to 8.4 s.

## Scan

`python -m benchmarks scan --directory DIR --releases 500 --seed N` measures the CPU time per release at
one site of 11 million rows, with cold CPU caches. These are the means of three runs on a quiet AMD EPYC
with AVX2.

| Shape | Per 100 requests | CPU time, ms |
|---|---|---|
| Count | 45 | 0.87 |
| Breakdown | 30 | 1.35 |
| Histogram | 10 | 2.24 |
| Means | 10 | 2.47 |
| Attrition | 1 | 5.2 |
| Baseline table | 2 | 16.1 |
| 2,000 codes | 1 | 9.7 |
| 20,000 cells | 1 | 9.5 |
| All (range of the runs) | 100 | 1.84 (1.77 to 1.95) |

The store has 32.3 bytes a row.

A long scan uses up to four threads. At 20 million rows, a release waited 1.9 to 2.7 ms for its scan at p50, and
13 to 22 ms at p99. [privacy.md](../docs/privacy.md#timing) explains why the scan skips no work for rows that do not match.

## Pooled output

Pooled 95% intervals covered DuckDB's exact values in 94.9 to 95.9% of counts, 94.7 to 95.1% of means and
95.7 to 97.3% of variances. Each range spans two measurements at both sizes, with a standard error of
0.2 points.

The benchmark sends one request at a time, and alternates the two outputs. Each latency cell lists three
runs, and each run is a median of 7. The 32-core machine was busy, with a load average of 35 to 80, so use
these latencies only to compare the outputs.

| | 40 sites, per-site | 40 sites, pooled | 200 sites, per-site | 200 sites, pooled |
|---|---|---|---|---|
| One count, ms | 41, 37, 30 | 41, 37, 29 | 136, 92, 122 | 120, 99, 116 |
| 20 means, ms | 39, 40, 36 | 50, 52, 46 | 148, 148, 122 | 207, 202, 175 |
| A histogram of 20,000 cells, ms | 55, 56, 62 | 106, 117, 123 | 347, 325, 422 | 1,019, 951, 1,265 |
| That histogram's document, MB | 3.3 | 9.3 | 13.5 | 43.5 |

## Console

`python -m benchmarks console [--browser firefox]` runs 40 sites of one replica, one coordinator and a
headless browser on one machine. The 32-core AMD EPYC was busy, with a load average of 25 to 78. Each
cell gives Chromium 156 and then Firefox 153, as a median of 5 from one run, in ms up to the painted frame.

| Release | Open | Next page | Filter | Sites | CSV |
|---|---|---|---|---|---|
| One count | 127 / 220 | | | | 110 / 242 |
| 20,000 counts (3 MB) | 277 / 418 | 36 / 32 | 35 / 49 | 52 / 48 | 334 / 437 |
| 50 × 400 means (18 MB) | 496 / 1,241 | 29 / 33 | 22 / 23 | 48 / 75 | 138 / 461 |
| 20,000 variances (30 MB) | 786 / 1,678 | 48 / 38 | 42 / 97 | 52 / 63 | 364 / 503 |
| 20,000 pooled variances (55 MB) | 1,235 / 2,245 | 25 / 31 | 30 / 37 | | 198 / 337 |

Opening a release includes verifying it. The CSV times include Playwright's click and a poll every 50 ms.

## Coordinator stages

`python -m benchmarks coordinator` measures the CPU time of each stage per release. It ran on a busy
32-core AMD EPYC, and admission and publication used records in memory.

| Stage | Runs in | 40 sites | 200 sites | 1,000 sites |
|---|---|---|---|---|
| Parsing, µs | A front end of one replica | 267 | 282 | 267 |
| Admission, µs | Every replica's event loop | 44 | 47 | 45 |
| Publication, µs | Every replica's event loop | 22 | 24 | 23 |
| Assembly, ms | A worker of one replica | 3.7 | 16.6 | 95, for one count |

Only assembly grows with the number of sites, since it verifies one signature per site. Under load, the
followers do that work. The leader's event loop spends more time on socket writes and wake-ups than on
these stages, and those grow with the number of batches and sites.

## CPU time by rate

Releases share the cost of their batch, so the CPU time per release falls as the rate rises. These
figures are from three runs of 6 sites, of 3 replicas and 1,000 to 2,000 rows each, on one quiet 32-core
machine. Add the scan for a site of your size, and assembly for the coordinator.

```sh
python -m benchmarks network --sites 6 --rows 1000:2000 --phases steady --steady-rates 14 1000 \
    --steady-seconds 8
```

| Process | Releases a second | CPU time per release, ms |
|---|---|---|
| One site's three replicas | 14 | 7.3 to 8.1 |
| One site's three replicas | 1,000 | 1.20 to 1.32 |
| The event loop of the coordinator's leader | 1,000 | 0.77 to 0.81 |

While the coordinator is the bound, its rate grows with its cores. With 24 small sites, the phase
`coordinator_cores` sustained 342 to 354 releases a second on one core per replica, and 578 to 635 on two.

On a busy machine, an idle replica used 0.3 to 0.8% of a core. While releases are open, the probes that
[choose the leader](../docs/replication.md) add about 1% of a core at a site replica. After a start, a replica also
verifies its records in the background.
