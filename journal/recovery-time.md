# The time of a release and of a recovery, with final decisions

[Final decisions](final-decisions.md) add a signed record to each commit, and a record by release id at each site. They also let a site's restore
start at a cursor, and a repair open the gate before it has the documents. This entry measures both sides.

## First-time releases

0.8.0 (50c9a6ab) and 7ebbba0b ran alternately on a 32-core AMD EPYC virtual machine with nothing else on it. Each group has three replicas, and all checks passed.
7ebbba0b also has this version's changes to consensus, source checks and scans, so no difference is that of the decisions alone.

```sh
python -m benchmarks network --directory DIR --sites 3 --rows 1000:1100 --sample-releases 0 --check-sites 2 \
    --warmup-requests 50 --phases steady drain --steady-rates 14 100 --steady-seconds 8 --drain-seconds 6   # and --sites 40
```

Times are in ms. CPU times are per release, of all replicas of the role, and include their idle work.

| | 3 sites: 0.8.0 | 7ebbba0b | 40 sites: 0.8.0 | 7ebbba0b |
|---|---|---|---|---|
| 14 a second: p50 | 36.5, 34.6, 35.8 | 37.8, 37.9, 38.6 | 105, 80, 84 | 64, 59, 68 |
| p99 of 112 requests | 52, 50, 57 | 57, 60, 54 | 231, 154, 171 | 139, 115, 128 |
| Coordinator's CPU | 23.0, 23.8, 26.3 | 24.8, 28.1, 28.4 | 47.8, 49.0, 51.1 | 40.6, 39.8, 44.7 |
| Its leader's event loop | 7.8, 7.3, 7.3 | 8.1, 8.3, 7.8 | 22.1, 21.5, 21.9 | 18.8, 17.7, 18.7 |
| All sites' CPU | 25.0, 26.3, 28.7 | 26.3, 28.5, 41.2 | 470, 483, 507 | 405, 420, 438 |
| 100 a second: p50 | 56, 62, 59 | 60, 58, 58 | 284, 181, 259 | 115, 112, 120 |
| p99 of 800 requests | 92, 96, 93 | 85, 85, 92 | 496, 317, 464 | 201, 191, 226 |
| Coordinator's CPU | 11.0, 13.6, 13.0 | 12.4, 12.0, 12.4 | 19.2, 19.9, 19.5 | 18.1, 18.2, 18.4 |
| Its leader's event loop | 3.1, 3.7, 3.3 | 3.4, 3.2, 3.2 | 3.9, 4.7, 4.0 | 5.7, 5.6, 5.5 |
| All sites' CPU | 8.8, 11.3, 10.1 | 10.2, 10.1, 9.9 | 144, 152, 151 | 130, 137, 139 |
| Drain: releases a second | 643, 703, 859 | 815, 855, 788 | 254, 275, 243 | 310, 334, 295 |
| Coordinator's CPU | 5.3, 5.5, 4.1 | 4.7, 4.5, 4.8 | 10.5, 9.4, 9.8 | 9.0, 8.0, 9.3 |
| All sites' CPU | 4.6, 4.6, 3.6 | 4.0, 3.9, 4.2 | 76, 72, 76 | 66, 64, 69 |

**The gain at 40 sites is not established.** The virtual CPUs waited for the host's for 320, 119 and 182 s in the runs of 0.8.0, and for 52, 17 and 48 s
in the others. That can be an effect of the code or a cause of the difference. An earlier machine gave 0.8.0 a p50 of 68 to 70 ms and a drain of 365.
The leader's loop takes more per release at 100 a second, probably because a lower latency makes smaller batches.

**The loss at 3 sites and 14 a second is 2 ms, or 6%, and its cause was not found.** It does not show at 100 a second. The first guess was the coordinator's extra
work at the decision, with its signature. But `coordinator_rounds --sites 3 --rate 14 --seconds 100`, which has no sockets or Raft, gives the leader
1,023, 1,038 and 978 µs per release in 0.8.0, and 870, 991 and 654 now, on a busy machine.

## Recovery

The phases `restore` and `repair` of `history` restart one group with its disks from before a load. The coordinator has three replicas, and each site one.
All is on loopback. Except where stated, the machine had 32 cores and a load average of 25 to 125. The figures of 0.8.0 are from other runs, and were not repeated.

| Case | Target | 0.8.0 | 7ebbba0b | 400ee18f with the lookups below |
|---|---|---|---|---|
| `site restore`: 3 sites, 300,000 saved, 100 lost | 10 s | 225 s | 1.10, 1.13 s | 1.19, 0.79, 1.19 s |
| A new release after the coordinator's rollback, the same sizes | 10 s | | 2.9 s | 2.4, 2.1, 2.1 s |
| The `cluster reconcile` after that, which reads everything | | | 46 s | 28, 24, 25 s |
| A new release: 12 sites, 4,800 lost | | | Over 14.7 s | |
| A new release: 40 sites, 4,800 lost | | | | 15.6 s |
| A new release: 40 sites, 50,000 lost, on an otherwise idle machine | 60 s | 281 s, [over a WAN](time-at-full-size.md) | | **Over 174 s** |

**The last target is missed.** A timeout ended that run 174 s after the restart, before any new release, so its end and its checks are unknown.
The run of 4,800 extrapolates to 160 s. A profile of that run (py-spy, 50 samples a second) has 2.8 s in the leader's reading and copying of commits, 0.9 s in the sweep
that charges them, and 0.7 s in one site's listing and reading. That is under a third of the 15.6 s, and the rest was not attributed.

Two costs are certain. The leader reads every commit from every site, 2 million for this loss, although one signed record would do. And the time is that of a
first *release*, not of the gate: once the gate opens, that release shares the log and the sites with the collection of documents. At 4,800, the last lost document
was readable only 1.3 s later. So the next measurement should record the gate's own time, and the wait for the sites' connections.

**Two scans per late document.** At 12 sites, a follower applied entries for 6.3 s, of which 5.3 s were two prefix scans in `save_document`. One found the next awaited
number, and the other the sites' own dates. A scan sorts the overlay's whole bucket and lists a page of stored keys, even for one result. They are now a lookup
of the next number, and one lookup per site. For 4,800 documents, `save_document` fell from 5.7 s to 2.2 and 2.4 s at the two followers, although the second run had
40 sites. Those are single runs under different loads.

**A wrong measurement.** The benchmark sent its first request twice, and reported the time of the second 503 as the gate's. That was the 14.7 s above, and a check failed.
It now repeats the request until it is published.
