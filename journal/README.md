# Journal

One entry per design decision: the problem, the options with their numbers, and what failed. Figures
describe the code at the time; [docs/performance.md](../docs/performance.md) has the current ones.

| Entry | Subject |
|---|---|
| [assembly.md](assembly.md) | From sealed replies to the client: narrow replies, threads and compression |
| [assembly-overlap.md](assembly-overlap.md) | Fewer passes over a large document, assembly during low load, and batches for workers |
| [answer-checks.md](answer-checks.md) | An oracle fast enough to check every site's values in a benchmark |
| [baseline-tables.md](baseline-tables.md) | Canonicalizing, validating and rendering a cohort once per release |
| [benchmark.md](benchmark.md) | Synthetic data, traffic, the DuckDB baseline, and checking every answer |
| [canonical-form.md](canonical-form.md) | The `where` parser, and which requests are the same statistic |
| [commit-protocol.md](commit-protocol.md) | Attempts, where documents are saved, and dropping a site |
| [coordinator-throughput.md](coordinator-throughput.md) | Batching, lost calls, document assembly and fairness |
| [estimates.md](estimates.md) | Margins, the catalogue, and the console on large documents |
| [fault-tests.md](fault-tests.md) | Recorded runs of real processes under faults, and the bugs that they found |
| [final-measurements.md](final-measurements.md) | Full-size comparisons of versions, and runs of failover, floods, rotation, overload and footprint |
| [first-version.md](first-version.md) | The figures of the tag `first-version`, the reference for speed claims |
| [history.md](history.md) | Latency, disk, memory and tools at a million saved releases |
| [http-api.md](http-api.md) | Worker processes, repeats and long-polls beside one event loop |
| [ingest.md](ingest.md) | Parsing values, the fingerprint, and the first store, in DuckDB |
| [joining.md](joining.md) | Invitations, approvals, erasure and audit |
| [memory.md](memory.md) | What held memory, idle replicas, and the plateau under load |
| [noise.md](noise.md) | Exact samplers, intervals and document rendering |
| [overload.md](overload.md) | Load shedding, site outages and floods of repeats |
| [partitions.md](partitions.md) | Hand-overs and elections over long, lossy paths |
| [recovery.md](recovery.md) | Ledger restores, backups, revocation, restarts and metrics |
| [replicated-write.md](replicated-write.md) | The CPU time and stalls of one replicated write |
| [release-latency.md](release-latency.md) | The timeline of one release, receipts, fast resends and the client's hedge |
| [replication.md](replication.md) | Raft with disks that can be old, empty or damaged |
| [scale.md](scale.md) | 200 sites and long paths: relays, assembly on followers and TCP options |
| [scan.md](scan.md) | The bitmap store, its kernel and its roofline |
| [scan-roofline.md](scan-roofline.md) | What bounds the scan alone and on a busy host; compaction and shared passes |
| [scan-layouts.md](scan-layouts.md) | The sort index, and the layouts that did not halve the scan |
| [scheduling.md](scheduling.md) | Idle CPUs under overload, wake-up preemption, pinning, longer batches, and pausing heavy scans |
| [seal.md](seal.md) | Keeping every site's values unreadable until the last commit |
| [signatures.md](signatures.md) | Verifying a release's signatures |
| [simulator.md](simulator.md) | The deterministic simulator, the bugs that it found, and planted bugs |
| [record-storage.md](record-storage.md) | Blocks of records, a filter of absent keys, and the scrub |
| [site-cpu.md](site-cpu.md) | A site's validation, noise and sealing per release, and heavy scans beside light ones |
| [site-latency.md](site-latency.md) | A site's syncs, wake-ups and CPU time per release |
| [store-replication.md](store-replication.md) | Copying, repairing and erasing a store on a site's replicas |
| [study-budget.md](study-budget.md) | How many studies a budget buys, and intervals for derived tables |
| [transport.md](transport.md) | Certificate authorities, TLS, framing, reconnection and partial partitions |
| [upgrades.md](upgrades.md) | Rolling upgrades, and what differs while a group has two versions |
