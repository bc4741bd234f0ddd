# Final measurements

The full-size runs of versions 0.1.0 to [0.5.0](#version-050), oldest first.
[docs/performance.md](../docs/performance.md) has the current figures.

## Method of the comparisons

Both are alternating runs on a quiet 32-core machine: three of each version, the older first, with
traffic seeds 1, 2 and 3. Every run that was made is here. Each comparison had a new AMD EPYC virtual
machine, with AVX2 and no AVX-512, Linux 6.18 and Python 3.11. The network had 40 sites of 3 replicas,
3 coordinators, 440 million rows and a fault rate of 0.005. Each version ran its own
`benchmarks.network`, and restarted its own network for each run.

A cell lists runs 1, 2 and 3. CPU times are per release. A step passes if its p99 is under 1 s and its
backlog growth is under 0.03. "Host wait" is the time that the virtual CPUs waited for the host's
during the whole command, summed over the 32.

## Version 0.1.0 against `d6a9c38`

```sh
python -m benchmarks.network --sites 40 --rows 2000000:20000000 --directory DIR \
    --phases peak drain capacity --peak-seconds 72 --step-seconds 8 --sample-releases 0
```

`d6a9c38` also had `--check-sites 2`. Version 0.1.0 (`3f8464a`) built one network on ext4. Each version
ran on a copy, with hard links to `rows.bin` and the sources. `d6a9c38` upgraded its databases in run 1.

| | 0.1.0 | `d6a9c38` |
|---|---|---|
| Peak, 100 requests: p50, ms | 36.3, 36.9, 35.3 | 35.0, 37.0, 34.5 |
| p99, ms | 104.5, 89.6, 85.8 | 92.6, 106.4, 80.8 |
| Maximum, ms | 169.8, 160.2, 177.4 | 136.1, 121.3, 136.8 |
| Drain, releases a second | 111.4, 105.3, 122.7 | 111.5, 152.9, 162.4 |
| Drain: requests | 600, 500, 400 | 500, 600, 500 |
| Drain: site CPU, ms | 204.3, 206.9, 189.9 | 161.9, 137.9, 136.9 |
| Drain: coordinator CPU, ms | 19.1, 20.6, 19.9 | 20.5, 17.4, 17.1 |
| Drain: leader's loop CPU, ms | 3.57, 3.56, 3.53 | 3.66, 2.68, 2.62 |
| Highest passing rate | 95.8, 90.6, 112.9 | 116.0, 149.8, 149.4 |
| Releases checked | 3,962, 3,685, 4,207 | 4,550, 5,308, 5,494 |
| Values compared | 845,640, 799,991, 951,868 | 1,947,502, 2,293,724, 2,458,668 |
| Host wait, s | 46, 140, 5 | 147, 38, 24 |

The medians of the drain rate rose 1.37 times, and of the highest passing rate 1.56 times. The first
drain of `d6a9c38` was no faster than 0.1.0's; that run had the longest host wait and the upgrade, and
the cause was not isolated. p50 and p99 at the peak rate did not change beyond the range of the runs.
No request failed, no election took place in a phase, and no check failed.

| Shape | Requests | 0.1.0: p50, ms | Maximum, ms | `d6a9c38`: p50, ms | Maximum, ms |
|---|---|---|---|---|---|
| Count | 45 | 33.3, 34.0, 33.4 | 96.1, 80.0, 45.3 | 32.4, 33.2, 32.8 | 49.8, 71.1, 46.4 |
| Breakdown | 30 | 38.8, 37.2, 36.8 | 53.9, 73.5, 67.2 | 37.6, 37.9, 36.1 | 81.9, 49.7, 49.5 |
| Histogram | 10 | 37.7, 41.9, 35.3 | 104.5, 65.4, 42.5 | 39.1, 38.5, 32.8 | 79.9, 52.2, 39.3 |
| Means | 10 | 42.4, 42.3, 39.5 | 52.1, 63.4, 65.7 | 35.2, 39.3, 38.1 | 65.1, 53.7, 53.0 |
| Attrition | 1 | 45.4, 40.0, 39.7 | | 45.4, 42.8, 55.3 | |
| Baseline table | 2 | 62.4, 88.7, 83.4 | 79.6, 89.6, 85.8 | 58.3, 82.5, 59.7 | 92.6, 106.4, 80.8 |
| 2,000 codes | 1 | 44.5, 78.3, 52.1 | | 62.7, 38.9, 57.6 | |
| 20,000 cells | 1 | 169.8, 160.2, 177.4 | | 136.1, 121.3, 136.8 | |

| Version, run | Steps in order, as rate: p50 / p99 in ms / backlog growth |
|---|---|
| 0.1.0, 1 | 89.1: 325 / 667 / 0.02; 115.9: 1,407 / 2,859 / 0.18; 102.5: 582 / 1,083 / -0.01; 95.8: 336 / 729 / 0.00 |
| 0.1.0, 2 | 84.2: 279 / 512 / 0.00; 109.5: 725 / 1,644 / -0.04; 96.9: 644 / 1,252 / 0.04; 90.6: 517 / 873 / -0.01 |
| 0.1.0, 3 | 98.2: 245 / 543 / 0.00; 127.7: 1,125 / 2,134 / 0.06; 112.9: 364 / 724 / -0.02; 120.3: 483 / 969 / 0.05 |
| `d6a9c38`, 1 | 89.2: 295 / 613 / 0.00; 116.0: 471 / 746 / 0.00; 150.7: 1,080 / 1,771 / 0.09; 133.3: 775 / 1,303 / 0.06 |
| `d6a9c38`, 2 | 122.3: 264 / 619 / -0.02; 159.0: 658 / 1,100 / 0.03; 140.6: 388 / 631 / 0.03; 149.8: 522 / 989 / -0.04 |
| `d6a9c38`, 3 | 129.9: 327 / 583 / 0.00; 168.9: 1,122 / 2,303 / 0.17; 149.4: 536 / 821 / 0.00; 159.2: 621 / 1,516 / 0.05 |

## `first-version` against `33ff52e`

```sh
python -m benchmarks.network --sites 40 --rows 2000000:20000000 --directory DIR \
    --phases peak drain capacity baseline --peak-seconds 144 --step-seconds 8 \
    --sample-releases 0 --check-sites 10
```

Each version built its own network, `33ff52e` on ext4. `first-version` (`05dd319`) ran `--phases peak
drain --peak-seconds 72 --sample-releases 0` in `/dev/shm`, because the disk does not hold both. The
memory-backed directory and the shorter run both favour it.

| | `33ff52e` | Ideal DuckDB fan-out, same runs | Ratio | `first-version` |
|---|---|---|---|---|
| Peak: requests | 200 | 200 | | 100 |
| p50, ms | 32.6, 31.5, 32.0 | 213.8, 271.2, 236.2 | 6.6, 8.6, 7.4 | 2,299, 2,091, 1,193 |
| p99, ms | 103.9, 86.7, 110.7 | 1,842, 1,561, 1,597 | 17.7, 18.0, 14.4 | 12,961, 33,236, 6,728 |
| Maximum, ms | 163.3, 114.1, 126.1 | 7,125, 2,338, 3,397 | | 13,048, 34,067, 10,799 |
| Highest passing rate | 175.2, 112.4, 147.6 | 2.73, 2.58, 2.74 | 64.1, 43.6, 53.8 | Not measured |
| Drain, releases a second | 178.7, 140.5, 171.7 | The same | 65.4, 54.5, 62.6 | 1.28, 1.35, 1.55 |
| Drain: requests | 700, 700, 800 | | | 25 |
| Drain: site CPU, ms | 124.5, 145.4, 130.1 | | | 19,276, 17,047, 14,967 |
| Drain: coordinator CPU, ms | 14.7, 17.4, 15.9 | | | 90.8, 80.8, 90.0 |
| Drain: leader's loop CPU, ms | 2.60, 2.81, 2.70 | | | |
| Releases checked | 6,283, 5,004, 6,006 | | | 135 |
| Values compared | 13,851,000, 10,842,640, 13,132,420 | | | 21,590, 21,955, 41,927 |
| Host wait, s | 2, 308, 4 | | | 6, 3, 8 |

All three speed targets (10x, 50x and 100x) are missed in every run. The host was contended during
run 2 of `33ff52e`, which has the lowest throughput; the run counts like the others.

No request and no check failed, and `33ff52e` had no election in a phase. Its values were compared
with the NumPy oracle at 10 sites per release, in rotation over all 40; the DuckDB sample was off.
Structure and ledgers covered all 40 sites, and every release was read twice. Its noise variance was
0.99 to 1.02 times the expected one.

| Shape | Requests | `33ff52e`: p50, ms | Maximum, ms | `first-version`, half the requests: p50, s | Maximum, s |
|---|---|---|---|---|---|
| Count | 90 | 30.2, 29.3, 30.8 | 53.6, 56.9, 54.3 | 1.0, 1.4, 0.8 | 6.5, 9.4, 2.2 |
| Breakdown | 60 | 32.4, 32.1, 31.8 | 54.4, 61.8, 50.2 | 3.1, 3.6, 1.5 | 13.0, 19.0, 6.7 |
| Histogram | 20 | 34.4, 32.1, 36.3 | 48.4, 47.8, 62.6 | 3.2, 6.2, 2.3 | 8.9, 14.0, 3.4 |
| Means | 20 | 36.3, 34.4, 35.9 | 52.3, 59.7, 58.1 | 5.6, 2.0, 1.9 | 12.6, 16.8, 4.1 |
| Attrition | 2 | 34.1, 32.1, 36.2 | 35.4, 39.3, 52.4 | 9.4, 11.2, 3.2 | |
| Baseline table | 4 | 79.4, 67.1, 88.2 | 103.9, 86.7, 126.1 | 8.7, 33.2, 6.4 | 8.9, 34.1, 10.8 |
| 2,000 codes | 2 | 40.8, 42.1, 58.1 | 76.1, 59.4, 60.5 | 7.3, 6.4, 4.9 | |
| 20,000 cells | 2 | 125.2, 110.2, 105.4 | 163.3, 114.1, 110.7 | 3.7, 1.1, 1.7 | |

| Run of `33ff52e` | Steps in order, as rate: p50 / p99 in ms / backlog growth |
|---|---|
| 1 | 143.0: 244 / 522 / 0.01; 185.9: 887 / 1,929 / 0.16; 164.4: 503 / 944 / 0.00; 175.2: 589 / 969 / 0.01 |
| 2 | 112.4: 388 / 634 / -0.01; 146.1: 1,062 / 2,452 / 0.20; 129.3: 687 / 1,156 / 0.06; 120.9: 524 / 1,198 / -0.01 |
| 3 | 137.3: 232 / 412 / -0.01; 178.5: 772 / 1,252 / 0.06; 157.9: 432 / 1,155 / 0.03; 147.6: 357 / 665 / -0.03 |

The two comparisons ran on different machines. Only a fix to `site/reconciliation.py` separates the
source of `33ff52e` from that of `d6a9c38`, so the differences between their figures are not a gain.

## Faults, overload and footprint

These runs were of `cab5219`. Every run that was made is here, except a 15-second `peak` before the last idle sample.
The network had 40 sites of 3 replicas, 440 million rows and a fault rate of 0.005, on 30 cores of an
AMD EPYC virtual machine. `make test` ran on the other 2 until 6 minutes into the 10-minute run.
`errors=0 unfinished=0` and some `check.*` lines are omitted.

### Flood, failover and repeats, first run

`--phases flood failover repeats --repeat-rate 5000 --repeat-seconds 5 --repeat-first-time-rate 10`

```text
flood.alone requests=100 p50_ms=39.0 p99_ms=59.7 max_ms=67.0
flood requests=100 p50_ms=66.1 p99_ms=161.6 max_ms=163.7 p99_ratio=2.71 heavy_sent=200 heavy_published=200
failover.kill_site requests=80 p50_ms=39.3 p99_ms=103.0 max_ms=103.0 send_lag99_ms=1.79
failover.kill_coordinator requests=80 p50_ms=38.1 p99_ms=118.4 max_ms=118.4 send_lag99_ms=1.90 url0_max_ms=59.1 url1_max_ms=118.4 url2_max_ms=81.2
failover.pause_site requests=80 p50_ms=42.1 p99_ms=848.8 max_ms=848.8 send_lag99_ms=2.29
failover.pause_coordinator requests=80 p50_ms=44.5 p99_ms=6146.2 max_ms=6146.2 send_lag99_ms=2.15 url0_max_ms=743.9 url1_max_ms=6146.2 url2_max_ms=799.2
repeats rate_per_s=5000.0 goodput_per_s=4989.0 requests=25000 p50_ms=3.42 p99_ms=16.6 max_ms=44.6 send_lag99_ms=7.06 coordinator_cpu_ms=0.52 leader_loop_cpu_ms=0.15 site_cpu_ms=0.17 site_log_entries=0
repeats.first_time_alone requests=50 p50_ms=35.6 p99_ms=131.0 max_ms=131.0 send_lag99_ms=1.48
repeats.first_time_mixed requests=50 p50_ms=58.0 p99_ms=199.9 max_ms=199.9 send_lag99_ms=3.53
repeats.mixed requests=25000 p50_ms=5.35 p99_ms=63.9 max_ms=135.7 send_lag99_ms=10.2
elections flood=0 failover=4 repeats=0
check.structure releases=860 sites_each=40
check.oracle_every_release releases=860 distinct_sites=3 release_site_pairs=860 values=955185
summary check_failures=0
```

### The same, second run

`flood` ran first and last. The default sample of 12 releases was checked on 3 sites, the largest
included.

```text
flood.alone requests=100 p50_ms=48.0 p99_ms=107.7 max_ms=114.6
flood requests=100 p50_ms=78.5 p99_ms=187.7 max_ms=195.6 p99_ratio=1.74 heavy_sent=200 heavy_published=200
flood.alone requests=100 p50_ms=45.3 p99_ms=95.7 max_ms=97.0
flood requests=100 p50_ms=96.1 p99_ms=169.9 max_ms=192.8 p99_ratio=1.78 heavy_sent=200 heavy_published=200
failover.kill_site requests=80 p50_ms=43.0 p99_ms=175.0 max_ms=175.0 send_lag99_ms=11.3
failover.kill_coordinator requests=80 p50_ms=37.8 p99_ms=138.4 max_ms=138.4 send_lag99_ms=11.3 url0_max_ms=138.4 url1_max_ms=76.9 url2_max_ms=112.8
failover.pause_site requests=80 p50_ms=46.5 p99_ms=802.4 max_ms=802.4 send_lag99_ms=3.56
failover.pause_coordinator requests=80 p50_ms=53.1 p99_ms=6141.4 max_ms=6141.4 send_lag99_ms=2.98 url0_max_ms=935.4 url1_max_ms=6141.4 url2_max_ms=798.4
repeats rate_per_s=5000.0 goodput_per_s=4972.8 requests=25000 p50_ms=4.05 p99_ms=166.9 max_ms=513.0 send_lag99_ms=9.76 coordinator_cpu_ms=0.58 leader_loop_cpu_ms=0.16 site_cpu_ms=0.20 site_log_entries=0
repeats.first_time_alone requests=50 p50_ms=48.8 p99_ms=157.0 max_ms=157.0 send_lag99_ms=3.92
repeats.first_time_mixed requests=50 p50_ms=79.0 p99_ms=160.4 max_ms=160.4 send_lag99_ms=9.08
repeats.mixed requests=25000 p50_ms=8.55 p99_ms=35.8 max_ms=69.8 send_lag99_ms=10.0
elections flood=0 failover=4 repeats=0
check.structure releases=1230 sites_each=40
check.oracle_every_release releases=1230 distinct_sites=3 release_site_pairs=1230 values=1724129
check.oracle_sample releases=12 distinct_sites=3 release_site_pairs=36 values=60624
summary check_failures=0
```

### Rotation, two runs

`--executable` was a wrapper that pins `site publish` to 4 cores. The replicas that receive the store
were not pinned to those. The loads lasted 60 and 45 s; only the first run has its own `peak`.

```text
peak rate_per_s=1.39 requests=83 p50_ms=38.2 p99_ms=107.8 max_ms=107.8 send_lag99_ms=4.14
rotation rows=20000000 publish_s=28.7 requests=83 p50_ms=37.9 p99_ms=111.8 max_ms=111.8 send_lag99_ms=4.35
elections peak=0 rotation=0
check.structure releases=176 sites_each=40
check.oracle_every_release releases=176 distinct_sites=3 release_site_pairs=176 values=42155
summary p50_ms=38.2 p99_ms=107.8 check_failures=0

rotation rows=20000000 publish_s=32.5 requests=62 p50_ms=41.4 p99_ms=186.0 max_ms=186.0 send_lag99_ms=5.71
elections rotation=0
check.structure releases=72 sites_each=40
check.oracle_every_release releases=72 distinct_sites=3 release_site_pairs=72 values=845
summary check_failures=0
```

### Three times the drain rate, two runs

The second came right after the 10-minute run, while `.ci/run` used the same cores.

```text
drain rate_per_s=148.5 requests=500 coordinator_cpu_ms=17.3 leader_loop_cpu_ms=3.12 site_cpu_ms=143.2
overload.admitted requests=2933 p50_ms=3966.5 p99_ms=9816.5 max_ms=11244.4
overload.rejected requests=5978 p50_ms=20.3 p99_ms=231.8 max_ms=358.9
overload.repeats requests=1000 p50_ms=101.3 p99_ms=inf max_ms=inf errors=55 unfinished=0 rate_limited=55 send_lag99_ms=21.5
overload.fairness busiest_analysts_rejected_percent=89.7 other_analysts_rejected_percent=46.6
overload.memory start_mb=185.4 middle_mb=215.9 end_mb=218.6
overload rate_per_s=445.6 goodput_ratio=0.80 published=2933 rate_limited=5978
elections overload=0
check.structure releases=3468 sites_each=40
check.oracle_every_release releases=3468 distinct_sites=3 release_site_pairs=3468 values=693322
summary drain_per_s=148.5 check_failures=0

drain rate_per_s=85.5 requests=600 coordinator_cpu_ms=19.1 leader_loop_cpu_ms=4.57 site_cpu_ms=248.9
overload.admitted requests=1972 p50_ms=6485.8 p99_ms=15341.7 max_ms=17744.5
overload.rejected requests=3155 p50_ms=23.0 p99_ms=400.6 max_ms=629.9
overload.repeats requests=1000 p50_ms=178.1 p99_ms=inf max_ms=inf errors=27 unfinished=0 rate_limited=27 send_lag99_ms=19.0
overload.fairness busiest_analysts_rejected_percent=83.0 other_analysts_rejected_percent=41.6
overload.memory start_mb=307.8 middle_mb=339.1 end_mb=354.7
overload rate_per_s=256.4 goodput_ratio=0.80 published=1972 rate_limited=3155
elections overload=0
check.structure releases=2637 sites_each=40
check.oracle_every_release releases=2637 distinct_sites=3 release_site_pairs=2637 values=583950
summary drain_per_s=85.5 check_failures=0
```

### Ten minutes at full load

`--phases overload --overload-factor 1.2 --overload-seconds 600`. To fit the disk, each site's three
identical store files were replaced by hard links to one. The benchmark was patched to compare values
and second reads for 1 release in 40; structure and ledgers covered all. The run wrote about 20 GB.
Four samples of `top` showed 14 to 26% I/O wait and up to 6% idle time.
Why the rate was below the earlier drain's 148.5 was not isolated: the shared disk, the growing
indexes ([history.md](history.md)) and the tests all apply.

```text
drain rate_per_s=107.7 requests=500 coordinator_cpu_ms=20.5 leader_loop_cpu_ms=3.44 site_cpu_ms=189.3
overload.admitted requests=58347 p50_ms=4689.0 p99_ms=11395.7 max_ms=26329.7
overload.rejected requests=19193 p50_ms=22.6 p99_ms=313.4 max_ms=527.9
overload.repeats requests=30000 p50_ms=144.3 p99_ms=666.6 max_ms=inf errors=63 unfinished=0 rate_limited=63 send_lag99_ms=19.3
overload.fairness busiest_analysts_rejected_percent=51.8 other_analysts_rejected_percent=0.92
overload.memory start_mb=149.4 middle_mb=352.0 end_mb=397.9
overload rate_per_s=129.2 goodput_ratio=0.89 published=58347 rate_limited=19193
elections overload=0
check.structure releases=58972 sites_each=40
check.oracle_every_release releases=1475 distinct_sites=3 release_site_pairs=1475 values=284146
summary drain_per_s=107.7 check_failures=0
```

### Idle footprint

`RssAnon` and CPU time over 30 s, from `/proc`. The 40 stores took 30.3 bytes a row.

| Replica | 25 to 55 s after the first overload: MB; % of a core | After a restart and 31 releases: MB; % |
|---|---|---|
| Site leader (40) | 81 to 87; 0.77 to 0.90 | 38 to 40; 2.7 to 2.9 |
| Site follower (80) | 50 to 57; 0.50 to 0.67 | 35 to 38; 2.5 to 2.6 |
| Coordinator leader | 170, or 851 with 12 child processes; 1.03 | 93, or 165 with 3; 3.1 |
| Coordinator follower (2) | 137 to 156, or 272 to 392 with 5 to 7; 0.67 to 0.70 | 93, or 139 with 2; 2.7 |

The second sample's CPU time matches the record scrubber, which starts with the replica and takes 2%
of a core; that was not confirmed with a profile. No sample was taken after the workers' 5-minute idle
timeout.

### Installation and tests

| From a fresh clone | Cores | Result |
|---|---|---|
| `make demo ARGS=--exit`, without the reference data | 2 | Passed in 51 s, installation included |
| `make test`, the same clone | 2 | 1,753 passed and 7 skipped, in 16 minutes; the last 6 beside the 10-minute run |
| The wheel, in a virtual environment outside the checkout: `stickystats demo --exit` | 2 | Passed in 23 s |
| `bash .ci/run`, with the reference data, at `77527db` | 32, busy | 1,763 passed, in 5 minutes 17 s |

## Faults, overload and a 10-minute run at `80c99f4`

Full size, on a 32-CPU Zen 5 virtual machine with Debian's Python 3.11. Two test processes ran beside the
first run's flood. `errors=0 unfinished=0` and some `check.*` lines are omitted.
`git show 2de056b:docs/performance.md` has the command, under "Faults, overload and footprint".

```text
flood.alone requests=100 p50_ms=35.6 p99_ms=54.5 max_ms=58.0
flood requests=100 p50_ms=67.8 p99_ms=144.9 max_ms=148.5 p99_ratio=2.66 heavy_sent=200 heavy_published=200
failover.kill_site requests=80 p50_ms=40.7 p99_ms=79.1 max_ms=79.1 send_lag99_ms=3.86
failover.kill_coordinator requests=80 p50_ms=34.7 p99_ms=101.8 max_ms=101.8 send_lag99_ms=4.08 url0_max_ms=101.8 url1_max_ms=62.9 url2_max_ms=80.8
failover.kill_coordinator.client requests=80 p50_ms=39.2 p99_ms=119.9 max_ms=119.9 send_lag99_ms=2.90
failover.pause_site requests=80 p50_ms=35.9 p99_ms=806.8 max_ms=806.8 send_lag99_ms=2.43
failover.pause_coordinator requests=80 p50_ms=40.5 p99_ms=5980.1 max_ms=5980.1 send_lag99_ms=1.78 url0_max_ms=5980.1 url1_max_ms=1020.2 url2_max_ms=829.5
failover.pause_coordinator.client requests=80 p50_ms=41.0 p99_ms=1008.4 max_ms=1008.4 send_lag99_ms=2.37
repeats rate_per_s=5000.0 goodput_per_s=4994.9 requests=20000 p50_ms=3.46 p99_ms=53.1 max_ms=124.9 send_lag99_ms=1.73 coordinator_cpu_ms=0.47 leader_loop_cpu_ms=0.15 site_cpu_ms=0.17 site_log_entries=0
repeats.first_time_alone requests=40 p50_ms=31.2 p99_ms=58.2 max_ms=58.2 send_lag99_ms=1.27
repeats.first_time_mixed requests=40 p50_ms=34.7 p99_ms=140.8 max_ms=140.8 send_lag99_ms=1.82
repeats.mixed requests=20000 p50_ms=3.54 p99_ms=24.8 max_ms=43.4 send_lag99_ms=2.91
rotation rows=20000000 publish_s=36.2 requests=83 p50_ms=33.7 p99_ms=95.4 max_ms=95.4 send_lag99_ms=3.50
drain rate_per_s=212.7 requests=900 coordinator_cpu_ms=13.6 leader_loop_cpu_ms=2.27 site_cpu_ms=103.8
overload.sustained rate_per_s=205.6 coordinator_cpu_ms=10.6 leader_loop_cpu_ms=2.12 site_cpu_ms=113.8
overload.admitted requests=7739 p50_ms=2928.0 p99_ms=6597.3 max_ms=8076.2
overload.rejected requests=17790 p50_ms=15.7 p99_ms=263.1 max_ms=410.0
overload.repeats requests=2000 p50_ms=141.2 p99_ms=756.8 max_ms=1801.7 send_lag99_ms=20.0
overload.fairness busiest_analysts_rejected_percent=93.6 other_analysts_rejected_percent=48.7
overload.memory coordinator_mb=153,168,177,171,178,187,173,165,177,178,181 site_mb=81,82,79,81,84,81,84,86,80,85,87
overload rate_per_s=638.2 goodput_ratio=0.83 steady_ratio=0.89 published=7739 rate_limited=17790 coordinator_cpu_ms=13.5 leader_loop_cpu_ms=2.69 site_cpu_ms=120.2
elections flood=0 failover=6 repeats=0 rotation=0 overload=0
check.values releases=16099 distinct_sites=40 release_site_pairs=32198 values=7840020 sites_each=2
check.ledgers statistics=45191 charged_rho=8089.225 coordinator_budgets=40 site_ledgers=40
```

```text
flood.alone requests=100 p50_ms=31.3 p99_ms=48.0 max_ms=117.1
flood requests=100 p50_ms=55.2 p99_ms=119.4 max_ms=126.1 p99_ratio=2.49 heavy_sent=200 heavy_published=200
failover.kill_site requests=80 p50_ms=34.0 p99_ms=94.0 max_ms=94.0 send_lag99_ms=1.48
failover.kill_coordinator requests=80 p50_ms=36.1 p99_ms=110.8 max_ms=110.8 send_lag99_ms=1.75 url0_max_ms=83.4 url1_max_ms=59.1 url2_max_ms=110.8
failover.kill_coordinator.client requests=80 p50_ms=34.3 p99_ms=117.4 max_ms=117.4 send_lag99_ms=1.65
failover.pause_site requests=80 p50_ms=34.5 p99_ms=753.5 max_ms=753.5 send_lag99_ms=1.64
failover.pause_coordinator requests=80 p50_ms=39.6 p99_ms=6081.3 max_ms=6081.3 send_lag99_ms=2.63 url0_max_ms=784.2 url1_max_ms=6081.3 url2_max_ms=865.7
failover.pause_coordinator.client requests=80 p50_ms=47.3 p99_ms=854.4 max_ms=854.4 send_lag99_ms=2.93
repeats rate_per_s=5000.0 goodput_per_s=4992.4 requests=20000 p50_ms=3.52 p99_ms=17.6 max_ms=34.0 send_lag99_ms=1.82 coordinator_cpu_ms=0.49 leader_loop_cpu_ms=0.15 site_cpu_ms=0.20 site_log_entries=0
repeats.first_time_alone requests=40 p50_ms=34.0 p99_ms=87.5 max_ms=87.5 send_lag99_ms=2.60
repeats.first_time_mixed requests=40 p50_ms=40.6 p99_ms=91.4 max_ms=91.4 send_lag99_ms=2.17
repeats.mixed requests=20000 p50_ms=3.74 p99_ms=22.9 max_ms=43.6 send_lag99_ms=3.12
rotation rows=20000000 publish_s=37.7 requests=83 p50_ms=36.8 p99_ms=123.7 max_ms=123.7 send_lag99_ms=6.54
drain rate_per_s=195.0 requests=700 coordinator_cpu_ms=14.0 leader_loop_cpu_ms=2.33 site_cpu_ms=112.6
overload.sustained rate_per_s=195.7 coordinator_cpu_ms=11.1 leader_loop_cpu_ms=2.24 site_cpu_ms=123.8
overload.admitted requests=7483 p50_ms=2993.5 p99_ms=7257.8 max_ms=9040.7
overload.rejected requests=15920 p50_ms=15.7 p99_ms=284.0 max_ms=430.5
overload.repeats requests=2000 p50_ms=149.1 p99_ms=832.1 max_ms=1805.3 send_lag99_ms=17.3
overload.fairness busiest_analysts_rejected_percent=93.0 other_analysts_rejected_percent=46.4
overload.memory coordinator_mb=165,169,170,176,173,171,163,181,177,184,180 site_mb=87,92,93,89,93,93,92,93,89,93,92
overload rate_per_s=585.1 goodput_ratio=0.89 steady_ratio=0.91 published=7483 rate_limited=15920 coordinator_cpu_ms=13.8 leader_loop_cpu_ms=2.77 site_cpu_ms=126.0
elections flood=0 failover=6 repeats=0 rotation=0 overload=0
check.values releases=15112 distinct_sites=40 release_site_pairs=30224 values=8222230 sites_each=2
check.ledgers statistics=42570 charged_rho=7293.230 coordinator_budgets=40 site_ledgers=40
```

```text
steady.170 requests=102000 p50_ms=1838.9 p99_ms=inf max_ms=inf errors=1044 unfinished=0 rate_limited=1044 send_lag99_ms=9.68 coordinator_cpu_ms=12.3 leader_loop_cpu_ms=2.49 site_cpu_ms=141.2
steady.170.calls rounds_per_release=1.98 resend_percent=0.58 max_commit_round_trip_ms=65.4
elections steady=0
check.values releases=100966 distinct_sites=40 release_site_pairs=100966 values=21838103 sites_each=1
check.ledgers statistics=270923 charged_rho=47150.200 coordinator_budgets=40 site_ledgers=40
```

The flood's ratio is worse than before (2.7, 1.7, 1.8), although the counts beside the flood are faster
(145 and 119 ms against 162 to 188): the counts alone gained more. At 28 ms a burst, 20 heavy releases a
second would keep the shared cores busy about half of the time.

The memory sampler of the 10-minute run had a bug and recorded nothing, so the figures are the kernel's
high-water marks (185, 188 and 217 MB, with 32 MB of mapped libraries). The plateau is shown in
[memory.md](memory.md). The idle sample was taken 9 minutes after the load, and 3 after the checks had
read every document.

## Fresh clones of 0.2.0

| Check | CPUs | Result |
|---|---|---|
| `make demo ARGS=--exit`, then `make test`, without the reference data, at `9628704` | 2 | The demo passed; 1,976 passed and 7 skipped, in 17 minutes, on a busy machine |
| `bash .ci/run`, with the reference data, at `e83d8e6` | 18 | 1,984 passed, in 4 minutes 47 s with the installation |
| The wheel, in a virtual environment outside the checkout: `stickystats demo --exit` | 2 | Passed |

## Version 0.3.0

Two comparisons with `first-version`, each on a new AVX2 machine, by the method above with `--steps 6`. The
finer search can raise the highest passing rate by a few percent. Only the first drift fix separates
`24ebd70` from `17ab14f`, so their differences are those of the machines. 0.3.0 was not alternated with 0.2.0
at this size, so no gain over it is claimed. `a5bb56e` came later, and changes only what happens during drift.

| | `24ebd70` | `17ab14f` |
|---|---|---|
| p50, ms | 31.6, 34.1, 35.4 | 30.5, 32.1, 33.2 |
| p99, ms | 100.4, 79.5, 103.4 | 91.8, 88.7, 87.2 |
| Maximum, ms | 121.3, 84.8, 132.3 | 114.8, 111.0, 126.0 |
| Highest passing rate | 149.9, 160.9, 168.1 | 181.4, 172.6, 177.7 |
| Lowest failing rate | 152.5, 166.5, 174.4 | 184.7, 175.3, 180.3 |
| Drain, releases a second | 177.4, 143.9, 161.6 | 218.5, 176.2, 175.9 |
| Drain: site CPU, ms | 117.6, 129.0, 135.9 | 102.5, 115.4, 122.8 |
| Drain: coordinator CPU, ms | 15.2, 15.2, 15.9 | 12.1, 14.0, 14.5 |
| Baseline: p50, ms | 232.8, 266.2, 338.9 | 256.5, 308.7, 260.4 |
| Baseline: p99, ms | 2,027, 1,418, 2,388 | 3,185, 1,955, 1,743 |
| Baseline: releases a second | 2.59, 2.48, 1.90 | 2.29, 2.07, 2.49 |
| `first-version`: p50, ms | 2,669, 9,415, 1,198 | 3,015, 1,831, 1,186 |
| `first-version`: p99, ms | 17,270, 38,306, 7,827 | 13,472, 26,658, 6,329 |
| `first-version`: drain | 1.30, 1.18, 1.61 | 1.27, 1.31, 1.59 |
| Releases checked, with no failure | 8,348, 8,406, 9,449 | 10,192, 9,131, 9,163 |
| Host wait, s | 116, 103, 275 | 68, 421, 127 |

At 200 single-replica sites of up to 2,000 rows, on one busy machine at 70 a second, one run of each version
showed no regression: p99 was 880 ms for 0.2.0, and 512 ms shortly before `24ebd70`.

The remaining runs are on the AVX-512 machine. Faults and overload at `24ebd70`, two runs. `flood` came first,
while the replicas were still starting up, so its ratios are too favourable and were not used.

```text
network sites=40 rows=440000000 replicas=3 fault_rate=0.005 cores=32 seed=1
flood.alone requests=100 p50_ms=50.6 p99_ms=86.5 max_ms=88.1
flood requests=100 p50_ms=61.6 p99_ms=106.2 max_ms=147.7 p99_ratio=1.23 heavy_sent=200 heavy_published=200
failover.kill_site requests=80 p50_ms=31.2 p99_ms=74.8 max_ms=74.8
failover.kill_coordinator requests=80 p50_ms=30.4 p99_ms=82.9 max_ms=82.9 url0_max_ms=82.5 url1_max_ms=75.6 url2_max_ms=82.9
failover.kill_coordinator.client requests=80 p50_ms=32.8 p99_ms=124.6 max_ms=124.6
failover.pause_site requests=80 p50_ms=29.6 p99_ms=957.0 max_ms=957.0
failover.pause_coordinator requests=80 p50_ms=31.8 p99_ms=6108.1 max_ms=6108.1 url0_max_ms=827.1 url1_max_ms=632.1 url2_max_ms=6108.1
failover.pause_coordinator.client requests=80 p50_ms=36.5 p99_ms=929.2 max_ms=929.2
repeats rate_per_s=5000.0 goodput_per_s=4995.2 requests=20000 p50_ms=3.38 p99_ms=11.2 max_ms=25.6 coordinator_cpu_ms=0.41 leader_loop_cpu_ms=0.15 site_cpu_ms=0.13 site_log_entries=0
repeats.first_time_alone requests=40 p50_ms=29.5 p99_ms=48.7 max_ms=48.7
repeats.first_time_mixed requests=40 p50_ms=38.1 p99_ms=129.2 max_ms=129.2
repeats.mixed requests=20000 p50_ms=3.66 p99_ms=21.3 max_ms=39.5
rotation rows=20000000 publish_s=31.5 requests=83 p50_ms=31.3 p99_ms=64.1 max_ms=64.1
drain rate_per_s=272.2 requests=1000 coordinator_cpu_ms=10.2 leader_loop_cpu_ms=2.12 site_cpu_ms=79.8
overload.sustained rate_per_s=259.3 coordinator_cpu_ms=10.6 leader_loop_cpu_ms=2.12 site_cpu_ms=90.4
overload.admitted requests=10532 p50_ms=2154.2 p99_ms=4933.3 max_ms=6281.9
overload.rejected requests=22133 p50_ms=29.7 p99_ms=235.9 max_ms=480.4
overload.repeats requests=2000 p50_ms=137.9 p99_ms=556.6 max_ms=999.3
overload.fairness busiest_analysts_rejected_percent=93.4 other_analysts_rejected_percent=45.7
overload.memory coordinator_mb=134,176,177,183,186,186,186,182,184,176,185 site_mb=75,86,89,83,89,79,91,82,92,92,92
overload rate_per_s=816.6 goodput_ratio=0.92 steady_ratio=0.98 published=10532 rate_limited=22133 coordinator_cpu_ms=12.1 leader_loop_cpu_ms=2.31 site_cpu_ms=89.6
elections flood=0 failover=6 repeats=0 rotation=0 overload=0
summary drain_per_s=272.2 check_failures=0
network sites=40 rows=440000000 replicas=3 fault_rate=0.005 cores=32 seed=2
flood.alone requests=100 p50_ms=38.1 p99_ms=85.2 max_ms=86.7
flood requests=100 p50_ms=58.3 p99_ms=118.0 max_ms=131.3 p99_ratio=1.39 heavy_sent=200 heavy_published=200
failover.kill_site requests=80 p50_ms=43.1 p99_ms=102.7 max_ms=102.7
failover.kill_coordinator requests=80 p50_ms=37.1 p99_ms=128.3 max_ms=128.3 url0_max_ms=64.5 url1_max_ms=128.3 url2_max_ms=124.3
failover.kill_coordinator.client requests=80 p50_ms=41.4 p99_ms=141.7 max_ms=141.7
failover.pause_site requests=80 p50_ms=43.5 p99_ms=1026.2 max_ms=1026.2
failover.pause_coordinator requests=80 p50_ms=42.1 p99_ms=6149.6 max_ms=6149.6 url0_max_ms=787.1 url1_max_ms=797.8 url2_max_ms=6149.6
failover.pause_coordinator.client requests=80 p50_ms=60.7 p99_ms=950.3 max_ms=950.3
repeats rate_per_s=5000.0 goodput_per_s=4988.0 requests=20000 p50_ms=5.16 p99_ms=61.7 max_ms=140.0 coordinator_cpu_ms=0.49 leader_loop_cpu_ms=0.16 site_cpu_ms=0.17 site_log_entries=0
repeats.first_time_alone requests=40 p50_ms=40.2 p99_ms=101.9 max_ms=101.9
repeats.first_time_mixed requests=40 p50_ms=61.1 p99_ms=144.7 max_ms=144.7
repeats.mixed requests=20000 p50_ms=5.85 p99_ms=70.0 max_ms=108.5
rotation rows=20000000 publish_s=36.4 requests=83 p50_ms=35.6 p99_ms=72.3 max_ms=72.3
drain rate_per_s=230.4 requests=900 coordinator_cpu_ms=12.7 leader_loop_cpu_ms=2.47 site_cpu_ms=90.2
overload.sustained rate_per_s=267.7 coordinator_cpu_ms=10.6 leader_loop_cpu_ms=2.10 site_cpu_ms=88.9
overload.admitted requests=10457 p50_ms=2151.5 p99_ms=5051.6 max_ms=5883.7
overload.rejected requests=17194 p50_ms=27.1 p99_ms=201.0 max_ms=306.4
overload.repeats requests=2000 p50_ms=130.4 p99_ms=464.1 max_ms=809.4
overload.fairness busiest_analysts_rejected_percent=91.3 other_analysts_rejected_percent=36.8
overload.memory coordinator_mb=161,181,179,168,173,187,187,185,164,186,183 site_mb=88,94,84,90,88,96,96,96,90,96,91
overload rate_per_s=691.3 goodput_ratio=1.07 steady_ratio=0.93 published=10457 rate_limited=17194 coordinator_cpu_ms=12.2 leader_loop_cpu_ms=2.34 site_cpu_ms=94.3
elections flood=0 failover=6 repeats=0 rotation=0 overload=0
summary drain_per_s=230.4 check_failures=0
```

`--phases peak flood drain capacity baseline --peak-seconds 72 --step-seconds 8 --steps 6 --check-sites 1` at
`17ab14f`, three runs, and then the 10-minute run. The baseline has only 100 requests here, and its rate varies
by a factor of 1.7.

```text
network sites=40 rows=440000000 replicas=3 fault_rate=0.005 cores=32 seed=1
peak rate_per_s=1.39 requests=100 p50_ms=33.4 p99_ms=59.2 max_ms=82.4
flood.alone requests=100 p50_ms=33.7 p99_ms=50.4 max_ms=50.6
flood requests=100 p50_ms=63.5 p99_ms=108.6 max_ms=109.0 p99_ratio=2.15 heavy_sent=200 heavy_published=200
drain rate_per_s=237.9 requests=900 coordinator_cpu_ms=11.2 leader_loop_cpu_ms=2.38 site_cpu_ms=93.8
capacity max_rate_per_s=247.4
baseline requests=100 p50_ms=340.4 p99_ms=2810.4 max_ms=2871.6 rate_per_s=1.58 site_rows=11230769 cores=32
elections peak=0 flood=0 drain=0 capacity=0 baseline=0
summary p50_ms=33.4 p50_speedup=10.2 p99_ms=59.2 p99_speedup=47.5 drain_per_s=237.9 drain_speedup=150.5 max_rate_per_s=247.4 rate_speedup=156.5 check_failures=0
network sites=40 rows=440000000 replicas=3 fault_rate=0.005 cores=32 seed=2
peak rate_per_s=1.39 requests=100 p50_ms=30.8 p99_ms=63.4 max_ms=85.0
flood.alone requests=100 p50_ms=33.7 p99_ms=49.5 max_ms=50.0
flood requests=100 p50_ms=62.3 p99_ms=105.9 max_ms=128.8 p99_ratio=2.14 heavy_sent=200 heavy_published=200
drain rate_per_s=196.7 requests=700 coordinator_cpu_ms=11.9 leader_loop_cpu_ms=2.59 site_cpu_ms=98.5
capacity max_rate_per_s=189.8
baseline requests=100 p50_ms=250.7 p99_ms=2529.3 max_ms=2985.1 rate_per_s=2.27 site_rows=11230769 cores=32
elections peak=0 flood=0 drain=0 capacity=0 baseline=0
summary p50_ms=30.8 p50_speedup=8.14 p99_ms=63.4 p99_speedup=39.9 drain_per_s=196.7 drain_speedup=86.8 max_rate_per_s=189.8 rate_speedup=83.8 check_failures=0
network sites=40 rows=440000000 replicas=3 fault_rate=0.005 cores=32 seed=3
peak rate_per_s=1.39 requests=100 p50_ms=29.4 p99_ms=75.7 max_ms=89.2
flood.alone requests=100 p50_ms=28.2 p99_ms=47.4 max_ms=50.9
flood requests=100 p50_ms=47.8 p99_ms=83.6 max_ms=104.7 p99_ratio=1.76 heavy_sent=200 heavy_published=200
drain rate_per_s=221.5 requests=700 coordinator_cpu_ms=11.5 leader_loop_cpu_ms=2.46 site_cpu_ms=89.5
capacity max_rate_per_s=230.4
baseline requests=100 p50_ms=485.6 p99_ms=2737.5 max_ms=3152.2 rate_per_s=1.37 site_rows=11230769 cores=32
elections peak=0 flood=0 drain=0 capacity=0 baseline=0
summary p50_ms=29.4 p50_speedup=16.5 p99_ms=75.7 p99_speedup=36.1 drain_per_s=221.5 drain_speedup=162.2 max_rate_per_s=230.4 rate_speedup=168.7 check_failures=0
network sites=40 rows=440000000 replicas=3 fault_rate=0.005 cores=32 seed=4
steady.220 requests=132000 p50_ms=822.4 p99_ms=2644.2 max_ms=inf errors=6 unfinished=0 rate_limited=6 coordinator_cpu_ms=13.0 leader_loop_cpu_ms=2.45 site_cpu_ms=109.4
steady.220.calls rounds_per_release=2.00 resend_percent=4.38 max_commit_round_trip_ms=81.5
elections steady=0
summary check_failures=0
```

At `17ab14f`, from a fresh clone without the reference data and on 2 CPUs, the demo passed, and `make test` had
2,185 passed and 7 skipped in 16 minutes. The wheel's demo passed outside the checkout.

The `rotation` phase does not limit cores, so the runs above had all 32. One run of a single site of 20 million
rows under `taskset`, on 4 CPUs of a busy machine, published in 44.2 s, with a slowest request of 54 ms.

## Version 0.4.0

**On one machine, 0.4.0 is slower than 0.3.0.** By medians, p50 is 1.44 times as long, p99 1.28 times, and the
highest passing rate is 0.45 times as high. None of these ranges overlap.

`first-version` (`05dd319`), 0.3.0 (`2de056b`) and 0.4.0 (`c776264`) ran in that order three times, with seeds 1,
2 and 3, on one otherwise idle AMD EPYC virtual machine (32 virtual CPUs, Zen 3, AVX2, Linux 6.18, Python 3.11.7).
Every full-size run that was made is here. Each version published its own network of 40 sites of 3 replicas and
440 million rows from the same Parquet files, restarted it for each run, and ran its own benchmark.

```sh
python -m benchmarks network --sites 40 --rows 2000000:20000000 --directory DIR --seed N \
    --phases peak drain capacity baseline --peak-seconds 72 --step-seconds 8 --steps 5 \
    --sample-releases 0 --check-sites 2
python -m benchmarks scan --directory DIR --releases 500 --seed N --check 0
```

0.3.0 ran no `baseline`, and `first-version` only `peak` and `drain`. To fit the disk, each site's three identical
store files were replaced by hard links to one, in all versions. `first-version` ran in `/dev/shm`, which favours
it, and the others on the disk. A peak phase had 100 requests, so p99 is the second slowest. The earlier
comparisons of 0.3.0 had 200, and 6 steps.

| | 0.4.0 | 0.3.0 | `first-version` |
|---|---|---|---|
| Peak: p50, ms | 45.0, 48.3, 49.2 | 35.8, 31.9, 33.6 | 8,701, 6,648, 992 |
| p99, ms | 85.2, 141.3, 91.7 | 73.0, 69.5, 71.5 | 25,148, 30,907, 5,279 |
| Maximum, ms | 188.8, 177.9, 171.5 | 91.0, 83.1, 86.7 | 25,515, 31,692, 8,765 |
| Highest passing rate | 70.2, 83.4, 88.1 | 157.9, 184.1, 186.2 | Not measured |
| At that rate: site CPU, ms | 331.8, 289.3, 295.6 | 138.7, 132.1, 135.5 | |
| At that rate: coordinator CPU, ms | 24.8, 22.5, 22.5 | 14.8, 14.2, 14.2 | |
| Drain, releases a second | 143.2, 126.3, 149.3 | 171.6, 164.7, 166.6 | 1.35, 1.27, 1.64 |
| Drain: requests | 500, 400, 500 | 600, 600, 500 | 25 |
| Drain: site CPU, ms | 188.0, 213.7, 179.2 | 124.2, 129.7, 123.8 | 17,522, 17,266, 13,982 |
| Drain: coordinator CPU, ms | 14.3, 15.4, 13.7 | 16.1, 17.2, 15.0 | 94.8, 99.6, 79.2 |
| Drain: leader's loop CPU, ms | 2.62, 3.35, 2.66 | 3.18, 3.60, 3.34 | |
| Elections in the phases | 0, 0, 0 | 0, 0, 0 | Not counted |
| Releases checked | 3,693, 3,679, 4,183 | 7,173, 7,988, 7,973 | 135 |
| Values compared | 1,651,730, 1,601,478, 1,862,800 | 3,076,664, 3,386,046, 3,515,394 | 21,590, 21,955, 41,927 |
| Host wait, s | 29, 4, 7 | 337, 18, 17, for both older versions | |

No request and no check failed. Values were compared at 2 sites per release, in rotation; `first-version`
compares them at one of the 3 smallest sites. Structure and ledgers covered all 40.

| | Ideal DuckDB fan-out, in the runs of 0.4.0 | Ratio | Target |
|---|---|---|---|
| p50, ms | 269.1, 200.4, 237.6 | 6.0, 4.1, 4.8 | 10: missed |
| p99, ms | 1,516, 1,322, 1,918 | 17.8, 9.4, 20.9 | 50: missed |
| Maximum, ms | 2,117, 1,666, 2,385 | | |
| Releases a second, against the highest passing rate | 2.52, 3.34, 2.64 | 27.9, 25.0, 33.4 | 100: missed |
| The same, against the drain | | 56.8, 37.8, 56.6 | |

| Shape | Requests | 0.4.0: p50, ms | Maximum, ms | 0.3.0: p50, ms | Maximum, ms | `first-version`: p50, s | Maximum, s |
|---|---|---|---|---|---|---|---|
| Count | 45 | 41.9, 43.8, 46.6 | 65.1, 62.8, 67.4 | 33.2, 28.8, 31.8 | 48.1, 47.1, 47.3 | 3.1, 3.4, 0.7 | 11.3, 10.8, 2.1 |
| Breakdown | 30 | 47.7, 50.6, 51.3 | 72.2, 59.4, 76.6 | 36.2, 32.4, 34.0 | 56.9, 48.9, 53.3 | 10.2, 8.3, 1.3 | 25.5, 24.7, 5.3 |
| Histogram | 10 | 48.0, 53.2, 49.6 | 69.0, 64.9, 65.3 | 37.8, 32.8, 34.3 | 54.0, 46.2, 46.5 | 11.8, 6.9, 1.8 | 20.2, 23.1, 3.7 |
| Means | 10 | 49.3, 53.9, 58.3 | 60.1, 76.4, 77.9 | 41.3, 36.4, 36.8 | 73.0, 44.3, 50.7 | 14.4, 6.6, 1.6 | 22.4, 17.7, 4.2 |
| Attrition | 1 | 57.8, 75.7, 66.8 | | 43.2, 33.6, 42.2 | | 14.7, 10.9, 2.5 | |
| Baseline table | 2 | 74.6, 137.5, 78.9 | 85.2, 141.3, 91.7 | 46.3, 57.4, 53.6 | 56.7, 59.3, 71.5 | 18.5, 30.9, 4.2 | 25.1, 31.7, 8.8 |
| 2,000 codes | 1 | 70.7, 73.8, 90.8 | | 42.7, 69.5, 60.8 | | 13.3, 11.6, 3.7 | |
| 20,000 cells | 1 | 188.8, 177.9, 171.5 | | 91.0, 83.1, 86.7 | | 7.4, 11.9, 1.4 | |

| Version, run | Steps in order, as rate: p50 / p99 in ms / backlog growth / site CPU in ms |
|---|---|
| 0.3.0, 1 | 137.3: 303 / 664 / -0.01 / 158; 178.5: 627 / 1,496 / 0.13 / 135; 157.9: 348 / 785 / -0.03 / 139; 168.2: 326 / 844 / 0.04 / 135; 163.0: 704 / 1,143 / 0.03 / 138 |
| 0.3.0, 2 | 131.7: 296 / 480 / 0.01 / 168; 171.2: 491 / 748 / 0.00 / 142; 222.6: 1,089 / 1,734 / 0.10 / 119; 196.9: 703 / 1,134 / 0.02 / 129; 184.1: 409 / 631 / 0.01 / 132 |
| 0.3.0, 3 | 133.3: 229 / 447 / 0.01 / 166; 173.2: 472 / 875 / -0.04 / 141; 225.2: 1,318 / 2,268 / 0.06 / 122; 199.2: 751 / 1,286 / 0.06 / 128; 186.2: 557 / 928 / 0.00 / 136 |
| 0.4.0, 1 | 114.6: 1,044 / 2,178 / 0.07 / 245; 57.3: 183 / 422 / -0.01 / 377; 74.5: 293 / 666 / 0.03 / 315; 65.9: 198 / 444 / 0.00 / 340; 70.2: 229 / 573 / 0.00 / 332 |
| 0.4.0, 2 | 101.1: 584 / 1,003 / -0.04 / 269; 50.5: 128 / 521 / -0.02 / 411; 65.7: 174 / 393 / -0.01 / 348; 83.4: 231 / 661 / 0.02 / 289; 92.2: 312 / 1,123 / -0.01 / 280 |
| 0.4.0, 3 | 119.5: 1,267 / 1,869 / -0.03 / 244; 59.7: 151 / 393 / 0.00 / 369; 77.7: 251 / 626 / -0.01 / 317; 98.6: 433 / 1,187 / 0.02 / 270; 88.1: 349 / 614 / 0.00 / 296 |

In run 1 of 0.4.0, 74.5 a second failed on backlog growth alone, so 70.2 may understate that run. All five steps
of 0.4.0 above 90 a second had a p99 over 1 s.

The scan ran after each run, with the network stopped, on one site of 11 million rows. One release per shape was
compared with the oracle when each store was built.

| Mean CPU time, ms | 0.4.0 | 0.3.0 |
|---|---|---|
| Count | 0.87, 0.88, 0.78 | 0.75, 0.62, 0.60 |
| Breakdown | 1.45, 1.40, 1.44 | 1.01, 0.87, 0.91 |
| Histogram | 2.65, 2.10, 2.28 | 1.55, 1.15, 1.49 |
| Means | 3.22, 3.08, 2.63 | 2.12, 1.54, 1.39 |
| Attrition | 5.25, 6.39, 5.12 | 2.94, 2.35, 2.20 |
| Baseline table | 16.5, 15.0, 15.3 | 12.8, 8.4, 10.5 |
| 2,000 codes | 4.01, 5.20, 6.33 | 2.00, 2.57, 3.50 |
| 20,000 cells | 19.5, 20.9, 19.9 | 7.2, 5.3, 8.2 |
| All | 2.03, 1.96, 1.89 | 1.39, 1.08, 1.18 |
| Store, bytes a row | 32.1 | 30.1 |

The cause of the regression was not isolated. At 40 sites, the slower scan accounts for about 31 of the 64 ms
that a release costs more in the drain. At 50 to 60 releases a second the sites already use 21 to 22 cores, and
their cost per release halves in the drain, which suggests a large cost per batch. 0.3.0 was not run at those rates.

Idle replicas of 0.4.0 were sampled once, over 20 s, from about 5 s after the checks of run 1. Memory is
`RssAnon`; child processes are excluded.

| Replica | MB | % of a core: minimum, median, maximum |
|---|---|---|
| Site leader (40) | 54 to 63 | 0.45, 0.50, 1.05 |
| Site follower (80) | 41 to 43 | 0.25, 0.35, 0.90 |
| Coordinator leader | 62 | 1.00 |
| Coordinator follower (2) | 60 to 61 | 0.75 and 0.80 |

`interfaces`, `repeats`, `flood` and `slow_machines` were not run in this comparison.

## Version 0.5.0

**On one machine, 0.5.0 is slower than 0.3.0.** By medians, p50 is 1.37 times as long and p99 1.85 times. The
highest passing rate is 0.61 times as high and the drain rate 0.78 times. A release in the drain takes 1.66 times
the site CPU time, and a scan 1.61 times. None of these ranges overlap. Every shape is slower, both at the peak
rate and in the scan. The coordinators take less CPU time in the drain: 0.85 times as much, and 0.62 times in the
leader's loop.

`first-version` (`05dd319`), 0.3.0 (`2de056b`) and 0.5.0 (`e991936`) ran in that order three times, with seeds 1,
2 and 3, on a new, otherwise idle AMD EPYC virtual machine (32 virtual CPUs, Zen 3, AVX2, Linux 6.18, Python 3.11.7).
Every run of the comparison is here. The commands and the method are those of [0.4.0](#version-040), including the
hard links between store files and `first-version` in `/dev/shm`. A peak phase had 100 requests, so p99 is the
second slowest. Commits after `e991936` were not measured.

| | 0.5.0 | 0.3.0 | `first-version` |
|---|---|---|---|
| Peak: p50, ms | 47.1, 44.2, 45.8 | 33.2, 33.8, 33.5 | 2,677, 4,973, 1,111 |
| p99, ms | 95.3, 124.1, 131.9 | 62.9, 67.1, 68.6 | 17,007, 35,244, 6,259 |
| Maximum, ms | 138.0, 128.8, 137.2 | 91.7, 82.1, 111.5 | 17,323, 36,368, 9,137 |
| Highest passing rate | 111.7, 113.7, 113.9 | 174.3, 200.8, 185.1 | Not measured |
| At that rate: site CPU, ms | 228.7, 225.5, 219.0 | 138.9, 127.1, 136.1 | |
| At that rate: coordinator CPU, ms | 19.2, 18.7, 19.0 | 14.8, 13.5, 13.7 | |
| Drain, releases a second | 129.9, 142.1, 142.3 | 189.4, 179.6, 183.3 | 1.28, 1.36, 1.53 |
| Drain: requests | 400, 800, 500 | 700, 600, 1,000 | 25 |
| Drain: site CPU, ms | 200.5, 191.0, 194.5 | 117.4, 114.1, 121.8 | 19,328, 17,241, 14,951 |
| Drain: coordinator CPU, ms | 13.9, 12.7, 12.0 | 15.0, 15.9, 13.4 | 98.4, 90.0, 88.8 |
| Drain: leader's loop CPU, ms | 1.98, 1.90, 1.76 | 2.90, 3.05, 3.12 | |
| Elections in the phases | 0, 0, 0 | 0, 0, 0 | Not counted |
| Releases checked | 5,223, 6,396, 5,702 | 7,942, 8,644, 8,600 | 135 |
| Values compared | 2,237,834, 2,773,350, 2,514,110 | 3,423,892, 3,723,264, 3,756,256 | 21,590, 21,955, 41,927 |
| Host wait, s | 19, 14, 21 | 177, 33, 15, for both older versions | |

No request and no check failed. Values were compared at 2 sites per release, in rotation; `first-version`
compares them at one of the 3 smallest sites. Structure and ledgers covered all 40.

| | Ideal DuckDB fan-out, in the runs of 0.5.0 | Ratio | Target |
|---|---|---|---|
| p50, ms | 279.1, 203.8, 257.0 | 5.9, 4.6, 5.6 | 10: missed |
| p99, ms | 1,558, 1,646, 1,583 | 16.3, 13.3, 12.0 | 50: missed |
| Maximum, ms | 2,202, 2,166, 1,880 | | |
| Releases a second, against the highest passing rate | 2.40, 3.10, 2.69 | 46.5, 36.7, 42.3 | 100: missed |
| The same, against the drain | | 54.1, 45.8, 52.9 | |

| Shape | Requests | 0.5.0: p50, ms | Maximum, ms | 0.3.0: p50, ms | Maximum, ms | `first-version`: p50, s | Maximum, s |
|---|---|---|---|---|---|---|---|
| Count | 45 | 44.2, 41.8, 42.8 | 82.0, 74.8, 80.4 | 30.6, 31.0, 32.2 | 46.5, 51.2, 46.4 | 1.1, 2.1, 0.8 | 6.8, 9.9, 2.0 |
| Breakdown | 30 | 48.8, 45.4, 45.1 | 72.7, 94.1, 74.6 | 33.4, 34.1, 34.2 | 50.4, 45.7, 46.3 | 4.2, 6.8, 1.4 | 17.0, 24.2, 5.5 |
| Histogram | 10 | 50.7, 48.0, 45.1 | 77.6, 91.9, 74.9 | 34.0, 36.7, 34.2 | 45.5, 46.8, 41.5 | 4.5, 7.2, 2.1 | 14.5, 14.7, 3.4 |
| Means | 10 | 50.8, 43.0, 55.4 | 66.0, 84.9, 88.3 | 38.8, 35.1, 36.5 | 47.0, 57.1, 47.0 | 7.7, 4.2, 1.7 | 17.0, 18.9, 4.1 |
| Attrition | 1 | 84.5, 89.1, 78.9 | | 41.0, 41.8, 29.3 | | 11.0, 13.5, 2.8 | |
| Baseline table | 2 | 83.1, 124.0, 130.6 | 95.3, 124.1, 137.2 | 49.9, 58.3, 68.3 | 62.9, 67.1, 68.6 | 12.2, 35.2, 6.3 | 17.3, 36.4, 9.1 |
| 2,000 codes | 1 | 81.0, 91.9, 85.0 | | 39.0, 48.2, 43.9 | | 9.0, 10.1, 4.0 | |
| 20,000 cells | 1 | 138.0, 128.8, 131.9 | | 91.7, 82.1, 111.5 | | 4.1, 7.7, 1.5 | |

| Version, run | Steps in order, as rate: p50 / p99 in ms / backlog growth / site CPU in ms |
|---|---|
| 0.3.0, 1 | 151.5: 307 / 595 / -0.01 / 152; 197.0: 831 / 1,237 / 0.04 / 129; 174.3: 389 / 709 / -0.03 / 139; 185.6: 946 / 1,332 / 0.03 / 137; 179.9: 796 / 1,105 / 0.01 / 138 |
| 0.3.0, 2 | 143.7: 230 / 463 / -0.01 / 156; 186.8: 475 / 769 / 0.02 / 134; 242.8: 1,313 / 3,027 / 0.13 / 118; 214.8: 742 / 1,265 / -0.05 / 123; 200.8: 649 / 971 / 0.02 / 127 |
| 0.3.0, 3 | 146.6: 266 / 474 / 0.00 / 155; 190.6: 561 / 838 / 0.04 / 134; 168.6: 419 / 664 / 0.01 / 143; 179.6: 521 / 826 / 0.02 / 137; 185.1: 480 / 689 / 0.00 / 136 |
| 0.5.0, 1 | 103.9: 360 / 926 / 0.00 / 238; 135.1: 785 / 1,630 / -0.03 / 203; 119.5: 576 / 1,214 / 0.02 / 220; 111.7: 412 / 924 / 0.03 / 229; 115.6: 514 / 1,185 / -0.01 / 222 |
| 0.5.0, 2 | 113.7: 415 / 933 / -0.02 / 226; 147.8: 979 / 2,398 / 0.01 / 194; 130.8: 497 / 1,189 / -0.01 / 204; 122.2: 500 / 1,276 / -0.03 / 211; 118.0: 415 / 1,076 / 0.01 / 220 |
| 0.5.0, 3 | 113.9: 327 / 797 / 0.01 / 219; 148.0: 1,425 / 3,655 / 0.07 / 199; 131.0: 856 / 1,870 / 0.05 / 214; 122.4: 620 / 1,751 / 0.03 / 221; 118.1: 620 / 1,625 / -0.04 / 224 |

In run 1 of 0.5.0, 111.7 a second passed with a backlog growth just under the limit of 0.03. All eleven steps of
0.5.0 above 115 a second had a p99 over 1 s.

The scan ran after each run, with the network stopped, on one site of 11 million rows. The timed scans were not
compared with the oracle.

| Mean CPU time, ms | 0.5.0 | 0.3.0 |
|---|---|---|
| Count | 0.91, 0.89, 0.81 | 0.75, 0.59, 0.57 |
| Breakdown | 1.38, 1.33, 1.35 | 1.02, 0.83, 0.85 |
| Histogram | 2.65, 1.92, 2.15 | 1.49, 1.10, 1.32 |
| Means | 2.67, 2.44, 2.30 | 2.07, 1.49, 1.31 |
| Attrition | 4.94, 5.93, 4.59 | 3.05, 2.25, 2.08 |
| Baseline table | 17.4, 15.1, 15.8 | 13.4, 8.0, 10.2 |
| 2,000 codes | 9.71, 9.26, 10.21 | 2.01, 2.51, 3.32 |
| 20,000 cells | 9.6, 9.6, 9.3 | 7.5, 5.2, 7.8 |
| All | 1.95, 1.79, 1.77 | 1.39, 1.03, 1.11 |
| Store, bytes a row | 32.3 | 30.1 |

At 40 sites, the slower scan accounts for about 27 of the 77 ms that a release costs more in the drain. This
comparison does not isolate the cause of the rest.

0.4.0 was not run on this machine, so the two versions can be compared only through their ratios to 0.3.0. By
those, 0.5.0 has a higher passing rate than 0.4.0, but a longer p99 and a lower drain rate. The two versions' own
ranges overlap for p50, p99, the drain rate, the drain's site CPU time and the scan of all shapes.

| Median over the median of 0.3.0 on the same machine | 0.4.0 | 0.5.0 |
|---|---|---|
| Peak: p50 | 1.44 | 1.37 |
| Peak: p99 | 1.28 | 1.85 |
| Highest passing rate | 0.45 | 0.61 |
| Drain rate | 0.86 | 0.78 |
| Drain: site CPU | 1.51 | 1.66 |
| Scan: all shapes | 1.66 | 1.61 |
| Scan: 2,000 codes | 2.0 | 3.9 |
| Scan: 20,000 cells | 2.8 | 1.3 |

Idle replicas of 0.5.0 were sampled once, over 20 s, from about 5 s after the checks of run 1. Memory is
`RssAnon`; child processes are excluded.

| Replica | MB | % of a core: minimum, median, maximum |
|---|---|---|
| Site leader (40) | 60 to 70 | 0.40, 0.50, 1.00 |
| Site follower (80) | 45 to 49 | 0.20, 0.30, 0.80 |
| Coordinator leader | 65 | 1.10 |
| Coordinator follower (2) | 64 to 65 | 0.75 and 0.85 |

`interfaces`, `repeats`, `flood` and `slow_machines` were not run in this comparison.

## Version 0.7.0 against 0.6.0, with small sites

The commit was an early one of 0.7.0. These runs alternated 0.6.0 and 0.7.0 on one 32-core AMD EPYC virtual machine, with new networks of 40 sites of 3 replicas and
1,000 to 2,000 rows. Each cell lists three runs. The host was shared, and its contention varied between runs.

```sh
python -m benchmarks network --sites 40 --rows 1000:2000 --phases steady drain --steady-rates 14 \
    --steady-seconds 8 --drain-seconds 8 --check-sites 1 --sample-releases 1                             # A
python -m benchmarks network --sites 40 --rows 1000:1100 --phases drain --drain-seconds 10 --sample-releases 0  # B
python -m benchmarks network --sites 40 --rows 1000:1100 --round-trips-ms 20 50 80 --warmup-requests 50 \
    --phases steady --steady-rates 14 --steady-seconds 29 --sample-releases 0                            # C
```

| Command | Measure | 0.6.0 | 0.7.0 |
|---|---|---|---|
| A | p50 at 14 a second, ms | 63, 64, 63 | 53, 56, 54 |
| A | p99 of 112 requests, ms | 100, 123, 116 | 105, 96, 100 |
| A | Backlog drain, releases a second | 312, 358, 337 | 386, 371, 405 |
| A | A site's CPU time per drained release, ms | 1.76, 1.51, 1.60 | 1.44, 1.46, 1.34 |
| B | The coordinator's CPU time per drained release, ms | 12.3, 13.6, 13.3 | 8.2, 9.1, 9.2 |
| B | All sites' CPU time per drained release, ms | 71, 75, 74 | 69, 76, 78 |
| C | p50 with round trips of 20, 50 and 80 ms | 219, 231, 228 | 261, 234, 219 |
| C | p99 of 406 requests, ms | 249, 317, 289 | 478, 342, 269 |

A checked values at one site per release, and B and C at all. In A, the runs of 0.6.0 waited longer for the host's CPUs
(16 to 29 s against 1 to 8). B and C waited up to 202 s, and C's latencies follow that wait. B preceded most of the sites' savings.

With `view=totals`, a compressed document of the usual mix at 40 sites has 2.2 KB instead of 13.8. A light one at 1,000 sites
has 3.1 KB instead of 110. Those sizes are of synthetic documents.
