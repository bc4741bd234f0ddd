# Journal

One entry per design decision: the problem, the options with their numbers, and what failed. Figures
describe the code at the time; [docs/performance.md](../docs/performance.md) has the current ones.

Each file in [bugs/](bugs) describes a bug: who found it, its cause, its fix or why it is open, and its test.

## The commit and its speed

| Entry | Subject |
|---|---|
| [time-at-full-size.md](time-at-full-size.md) | Where the time goes on separate machines in 0.8.0, and what stands in the way |
| [assembly.md](assembly.md) | From sealed replies to the client: narrow replies, threads and compression |
| [assembly-overlap.md](assembly-overlap.md) | Fewer passes over a large document, assembly during low load, and batches for workers |
| [attempt-numbers.md](attempt-numbers.md) | Attempt numbers from an incarnation and a counter, and why `Readmit` stays |
| [backlog-drain.md](backlog-drain.md) | Draining a backlog at 40 sites, and three faults that were seen once |
| [baseline-tables.md](baseline-tables.md) | Canonicalizing, validating and rendering a cohort once per release |
| [batch-interval.md](batch-interval.md) | A batch interval that follows the queueing delay |
| [batch-protocol.md](batch-protocol.md) | Batches, two copies of each call, slices, and the roofline per stage |
| [budget-defaults.md](budget-defaults.md) | Defaults that let a budget last |
| [call-copies.md](call-copies.md) | One, two or three copies of a call, by round trip |
| [code-delay-grid.md](code-delay-grid.md) | A shorter delay for codes, removed because it leaked on a busy core |
| [final-decisions.md](final-decisions.md) | Charging at the decision, unpublished releases, and what that deleted |
| [commit-protocol.md](commit-protocol.md) | Attempts, where documents are saved, and dropping a site |
| [coordinator-cpu.md](coordinator-cpu.md) | The coordinator's CPU time per release, in 0.7.0 |
| [coordinator-loop.md](coordinator-loop.md) | The profile of the coordinator's saturated loops, and what twice the cores give |
| [coordinator-processes.md](coordinator-processes.md) | The coordinator's roofline, its fork server and front ends, and the changes that gained nothing |
| [coordinator-replies.md](coordinator-replies.md) | The coordinator's cost per reply, one batch interval, resumed attempts, and relays at 40 sites |
| [coordinator-throughput.md](coordinator-throughput.md) | Batching, lost calls, document assembly and fairness |
| [earlier-figures.md](earlier-figures.md) | Measurements of 0.4.0 and 0.5.0 that explain decisions |
| [history.md](history.md) | Latency, disk, memory and tools at a million saved releases |
| [interfaces.md](interfaces.md) | Each interface's time on small and large inputs, and the worst gaps |
| [large-documents.md](large-documents.md) | Traces of large releases, where to assemble them, and the bound on signature checks |
| [memory.md](memory.md) | What held memory, idle replicas, and the plateau under load |
| [one-round-commit.md](one-round-commit.md) | A faster commit, removed because a site cannot enforce its cap on losses |
| [overload.md](overload.md) | Load shedding, site outages and floods of repeats |
| [packing.md](packing.md) | Smaller replies and log entries, in sizes that depend on no record |
| [record-comparison.md](record-comparison.md) | Record comparison, and a restarted network with a history |
| [release-latency.md](release-latency.md) | The timeline of one release, receipts, fast resends and the client's hedge |
| [release-steps.md](release-steps.md) | A release's steps above its two round trips, in 0.7.0 |
| [request-queue.md](request-queue.md) | A queue for a whole day, and why it was removed |
| [resends.md](resends.md) | Resends in an overload |
| [restart-lookups.md](restart-lookups.md) | Why a restarted network with a history was slow: lookups on the event loop |
| [scale.md](scale.md) | 200 sites and long paths: relays, assembly on followers and TCP options |
| [scheduling.md](scheduling.md) | Idle CPUs under overload, wake-up preemption, pinning, longer batches, and pausing heavy scans |
| [separate-machines.md](separate-machines.md) | Version 0.7.0 on separate machines: the questions, the sizes and the bottlenecks |
| [signatures.md](signatures.md) | Verifying a release's signatures |
| [model-exemptions.md](model-exemptions.md) | Three exemptions of the simulator's model |
| [signing-key.md](signing-key.md) | The secret of the coordinator's signing key, and why an upgraded network adopts none |
| [site-balancing.md](site-balancing.md) | Which replica scans a prepare, and the order of calls under overload |
| [site-cpu.md](site-cpu.md) | A site's validation, noise and sealing per release, and heavy scans beside light ones |
| [site-delegation.md](site-delegation.md) | What a batch and a release cost a site, and scans on its followers |
| [site-latency.md](site-latency.md) | A site's syncs, wake-ups and CPU time per release |
| [site-overhead.md](site-overhead.md) | A site's overhead in 0.7.0 |
| [slices.md](slices.md) | Followers that call a slice of the sites each, and what bounds 1,000 sites |
| [wide-network.md](wide-network.md) | What bounds the rate at 40, 200 and 1,000 sites on separate machines |

## Replication and transport

| Entry | Subject |
|---|---|
| [choice-of-leader.md](choice-of-leader.md) | Comparing a leader with its peers, and the wrong guesses about overload |
| [congestion-control.md](congestion-control.md) | Why large replies were slow, and BBR's stall every 10 s |
| [failover-latency.md](failover-latency.md) | What set the slowest requests during faults, and etcd under the same faults |
| [full-disks.md](full-disks.md) | Refusing new work below a reserve, a reserve file, and writes that wait for space |
| [leader-under-load.md](leader-under-load.md) | Slowness that follows the leadership, site leaders at 1,000 sites, and the probes' cost |
| [partitions.md](partitions.md) | Hand-overs and elections over long, lossy paths |
| [record-storage.md](record-storage.md) | Blocks of records, a filter of absent keys, and the scrub |
| [replicated-write.md](replicated-write.md) | The CPU time and stalls of one replicated write |
| [replication.md](replication.md) | Raft with disks that can be old, empty or damaged |
| [transport.md](transport.md) | Certificate authorities, TLS, framing, reconnection and partial partitions |
| [two-histories.md](two-histories.md) | Why Raft never selects between two histories, and what identifies one |
| [wakeup-cost.md](wakeup-cost.md) | What a replica wakes up for, TLB misses, huge pages, and flushes without consensus |
| [write-roofline.md](write-roofline.md) | The bound of a replicated write, the native log thread, and the fastest majority |

## Recovery, rosters and operation

| Entry | Subject |
|---|---|
| [added-fields.md](added-fields.md) | Fields that a replica of the previous version cannot decode |
| [fixed-group-size.md](fixed-group-size.md) | Why `cluster grow` was removed |
| [gate.md](gate.md) | One gate while the coordinator's state may be outdated |
| [cancellation.md](cancellation.md) | Cancelling a pending request |
| [drops.md](drops.md) | A drop never draws again |
| [epoch.md](epoch.md) | A rollback starts a fenced epoch |
| [joining.md](joining.md) | Invitations, approvals, erasure and audit |
| [key-replacement.md](key-replacement.md) | New site keys as a roster change, the three steps for an authority, and the audit trail's actor |
| [operator-rehearsal.md](operator-rehearsal.md) | Restore rehearsals, site states and growing a group |
| [migration.md](migration.md) | Frozen rules and the `Migrate` entry, and how earlier decisions become final |
| [protocol-versions.md](protocol-versions.md) | One protocol version, logged by consensus |
| [recovery.md](recovery.md) | Ledger restores, backups, revocation, restarts and metrics |
| [recovery-check.md](recovery-check.md) | An independent check of epochs, repairs and drops |
| [recovery-review.md](recovery-review.md) | An independent review of recovery |
| [recovery-time.md](recovery-time.md) | The time of releases, restores and repairs with final decisions, against 0.8.0 |
| [repair-speed.md](repair-speed.md) | Overlapping a repair's round trips, and a reconcile without definitions |
| [repair.md](repair.md) | A repair copies facts, and runs in every epoch |
| [rollback-limits.md](rollback-limits.md) | Which limits of a rollback are necessary |
| [standing-approval.md](standing-approval.md) | Standing approvals and returning rosters |
| [three-locations.md](three-locations.md) | Losing a location needs no restore |
| [upgrades.md](upgrades.md) | Rolling upgrades, and what differs while a group has two versions |

## Privacy, noise and timing

| Entry | Subject |
|---|---|
| [noise.md](noise.md) | Exact samplers, intervals and document rendering |
| [pooled-output.md](pooled-output.md) | Pooled output: its mechanism, variance floor and masks, and superseded pooled attempts |
| [pooled-review.md](pooled-review.md) | A model's review of pooled output: a numerical check of the bound, and a restore that allowed substituted keys |
| [quotas.md](quotas.md) | What a quota counts, the default quota, tokens after a restore, and policies at admission |
| [seal.md](seal.md) | Keeping every site's values unreadable until the last commit |
| [study-budget.md](study-budget.md) | How many studies a budget buys, and intervals for derived tables |
| [timing.md](timing.md) | The mask-blind kernel, noisy layout and deadline, and their cost. It supersedes the kernel and layout of the three `scan` entries |
| [timing-linear-work.md](timing-linear-work.md) | A layout from the schema, random rounding, and limits on a row's codes, in place of noisy counts and the deadline |
| [timing-review.md](timing-review.md) | A model's review of the timing promise: nine findings, the power of the checks, and what remains |

## Events, vocabularies and OMOP

| Entry | Subject |
|---|---|
| [atlas-import.md](atlas-import.md) | Importing ATLAS definitions |
| [cohort-builder.md](cohort-builder.md) | The cohort builder and named cohorts |
| [derived-outcomes.md](derived-outcomes.md) | Rates, adjusted ratios and survival in the client |
| [event-kernel.md](event-kernel.md) | The event store and its kernels |
| [event-language.md](event-language.md) | The event language and its canonical form |
| [event-loading.md](event-loading.md) | Loading event tables |
| [event-padding.md](event-padding.md) | Hiding an event scan from other requests, and the delay's length |
| [event-plans.md](event-plans.md) | Shorter delays for the costliest cohorts, and why the sort's weight stays |
| [event-semi-joins.md](event-semi-joins.md) | Scanning only the patients who have a required criterion's codes |
| [event-speed.md](event-speed.md) | The speed of event scans |
| [event-tables.md](event-tables.md) | Which cohort definitions one row per person can express, and a design for event tables |
| [event-threads-review.md](event-threads-review.md) | Review and timing probes of threaded and streamed scans (P9) |
| [event-threads.md](event-threads.md) | Sharing an event scan and its delay among threads |
| [event-timing.md](event-timing.md) | Hiding one patient's events |
| [event-timing-review.md](event-timing-review.md) | Review of the timing protection for events (P9) |
| [event-wiring.md](event-wiring.md) | Connecting the event language |
| [phenotype-count.md](phenotype-count.md) | Samples of the PhenotypeLibrary, the comparison with Circe's SQL, and gaps in observation |
| [vocabulary.md](vocabulary.md) | Vocabularies |

## Requests, clients and the console

| Entry | Subject |
|---|---|
| [canonical-form.md](canonical-form.md) | The `where` parser, and which requests are the same statistic |
| [client-replica-choice.md](client-replica-choice.md) | Why the client probes the coordinators, and hedges only to a faster one |
| [code-spelling.md](code-spelling.md) | Refusing code patterns that match nobody, and the spelling that remains undetectable |
| [code-systems.md](code-systems.md) | Declared code systems |
| [console-failover.md](console-failover.md) | How a console page finds and uses other replicas, its timeout, and testing in Firefox |
| [console-spending.md](console-spending.md) | Why the console spends only through one cancellable submission, after a fresh estimate |
| [console-trial.md](console-trial.md) | A trial of the console without docs or codes |
| [console-verification.md](console-verification.md) | What the browser verifies, and why the coordinator derives further intervals |
| [estimates.md](estimates.md) | Margins, the catalogue, and the console on large documents |
| [float-edges.md](float-edges.md) | Float edges are read at the column's scale |
| [http-api.md](http-api.md) | Worker processes, repeats and long-polls beside one event loop |
| [single-sign-on.md](single-sign-on.md) | Single sign-on |
| [where-grammar.md](where-grammar.md) | One `where` grammar in place of five, and its cost in parsing and refusal times |

## Loading

| Entry | Subject |
|---|---|
| [declared-inputs.md](declared-inputs.md) | Declared inputs instead of a SQL analyser |
| [ingest.md](ingest.md) | Parsing values, the fingerprint, and the first store, in DuckDB |
| [key-formats.md](key-formats.md) | Keys have one format |
| [loading-review.md](loading-review.md) | Review of declared inputs |
| [one-reader.md](one-reader.md) | Why a query reads copies made by the load's reader, and the rules for null tokens, codes, keys and drafts |
| [text-conversion.md](text-conversion.md) | Converting times and numbers without Python |
| [undecided-columns.md](undecided-columns.md) | A draft does not choose between readings |

## Stores and scans

| Entry | Subject |
|---|---|
| [drift-confirmation.md](drift-confirmation.md) | Why a site's leader asks the source's machine before each vote, and how long it waits |
| [dead-source-machine.md](dead-source-machine.md) | Skipping an export whose machine is down: the timeouts, and what waiting for slow machines costs |
| [scan.md](scan.md) | The bitmap store, its kernel and its roofline |
| [scan-batches.md](scan-batches.md) | Scans of batches: the prefetch window, splitting under load, and why the delay for codes stays |
| [scan-layouts.md](scan-layouts.md) | The sort index, and the layouts that did not halve the scan |
| [scan-prefetch.md](scan-prefetch.md) | Tuning the scan of store format 4, each change alone |
| [scan-roofline.md](scan-roofline.md) | What bounds the scan alone and on a busy host; compaction and shared passes |
| [store-memory.md](store-memory.md) | Bounding the memory of stores |
| [store-streaming.md](store-streaming.md) | Streaming the tables that exceed the memory limit |
| [store-provenance.md](store-provenance.md) | A rewritten store is scanned only if its origin is recorded |
| [store-replication.md](store-replication.md) | Copying, repairing and erasing a store on a site's replicas |

## Benchmarks, tests and reviews

| Entry | Subject |
|---|---|
| [answer-checks.md](answer-checks.md) | An oracle fast enough to check every site's values in a benchmark |
| [benchmark.md](benchmark.md) | Synthetic data, traffic, the DuckDB baseline, and checking every answer |
| [fault-tests.md](fault-tests.md) | Recorded runs of real processes under faults, and the bugs that they found |
| [final-check-0.7.0.md](final-check-0.7.0.md) | The promises under faults, the review of the checkers, and installations and upgrades of 0.7.0 |
| [final-check.md](final-check.md) | Fresh clones, the upgrade, simulator seeds and paired timings of 0.4.0 and 0.5.0, and an election livelock |
| [final-measurements.md](final-measurements.md) | Full-size comparisons of versions, and runs of failover, floods, rotation, overload and footprint |
| [first-version.md](first-version.md) | The figures of commit `05dd319`, the reference for speed claims |
| [midway-check.md](midway-check.md) | Midway check of 0.7.0 |
| [readability-review.md](readability-review.md) | The commit explained from six files, and lines, constants and import cycles against 0.3.0 |
| [readable-commit.md](readable-commit.md) | Transition tables, the split of `Status` and `Request`, and generated OpenAPI |
| [signature-review.md](signature-review.md) | Review of the native Ed25519 verification |
| [simulator.md](simulator.md) | The deterministic simulator, the bugs that it found, and planted bugs |
| [simulator-double-rollbacks.md](simulator-double-rollbacks.md) | Two rollbacks in one simulator run |
| [simulator-model.md](simulator-model.md) | The model rewritten for final decisions: its exemptions, its findings, and the last failing seeds of 0.8.0 |
| [stricter-checks.md](stricter-checks.md) | Checks that excused a broken promise |
