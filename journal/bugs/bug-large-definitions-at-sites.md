# Large valid requests blocked a site's leader

**Found by** an independent tester (a model). Twelve requests of 48 counts on two large cohorts delayed
single counts by up to 94 s, over 11 terms, on a busy machine.

**Cause.** The site decoded a large filter once per statistic, on its event loop, and a small network
sent it all twelve at once.

**Fix.** A release's distinct filters are decoded once each: 0.06 s of CPU time, against 0.68 s for
decoding every definition. The limit on scan work bounds their total size. The coordinator starts no
heavy attempt while 1 MiB of heavy definitions is active.

**Test.** `test_large_filter_is_decoded_once_per_release` and
`test_large_definitions_reach_even_a_single_site_one_release_at_a_time`.

**Cost.** Heavy releases of over 1 MiB run one at a time per dataset. The effect on heavy throughput was
not measured.

The first change alone left delays of 3 to 4 s, and an election in one of two runs. With both, the
tester's script still reports 5 to 6 s, because it parses the twelve documents on the event loop that
times the counts. Without that parsing, the slowest count took 1.06 s, with no election.

**The remaining seconds were the reproduction's own.** In 0.7.0 it still reported light releases of 1.4 to 3.7 s at a load average
of 31 to 44, and that was listed as a bug of shared cores. No replica's event loop was busy for more than 1.4 s in all. The script
parses twelve documents of 3.7 MB on the event loop that also times the light releases, which took 6.3 s, up to 1.3 s each.
With only that parsing left out, the slowest light release of five runs took 0.18, 0.26, 0.23, 0.25 and 0.21 s, at a load average of 35.
