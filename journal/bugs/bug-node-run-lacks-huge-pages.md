# `node run` had no huge pages

**Found by** an independent tester (a model), who compared `AnonHugePages` of replicas that were started in both ways.

**How it showed.** 0 kB under `stickystats node run`, which the systemd unit uses, and 24,576 kB under `cluster up`, which the
benchmarks use. So deployments would have lacked the [measured gain](../wakeup-cost.md).

**Cause.** The arenas are reserved before the first import of `python -m stickystats.cluster.node`. The command imported that
module instead.

**Fix.** The command replaces its process with that one, so every replica has one entry point.

**Test.** `test_node_run_excludes_a_second_process_and_stops_on_sigterm`.
