# Where the last milliseconds go, in 0.7.0

## Problem

With 40 sites at 14 releases a second, over emulated round trips of 20, 50 and 80 ms, p50 was 219 ms. The floor is 160 ms and
the target 200. The sites' and the coordinator's CPU time per release were to fall by half.

## One release

Temporary probes wrote the monotonic clock in every process, on a quiet 32-core machine. These are medians in ms, for the last
site to answer, with three copies of a call and the [grid of end times](code-delay-grid.md). The grid leaked and was removed, so
the delay's step is 18 ms again. The last column is from a run with
3 sites on 8 cores of a busy machine. Medians do not add up to the total.

| Step | 40 sites | 3 sites |
|---|---|---|
| Client, front end and handler, before the admission | 2.5 | 2.9 |
| The coordinator's three log writes | 7.3 | 4.7 |
| Building the calls | 1.2 | 0.7 |
| Two round trips | 160 | 160 |
| Fan-out, the delaying proxies and the coordinator's reads | 7.8 | 4.2 |
| Validation, and the hand-over to the scan's thread and back | 2.3 | 1.1 |
| Scan, delay for codes and noise | 13.4 | 13.2 |
| The site's two log writes | 7.4 | 2.5 |
| Answers and seal | 1.0 | 0.8 |
| Assembly | 3.6 | 1.9 |
| Delivery to the client | 2.2 | 2.1 |
| The release | 214 | 195 |

Only the delay is large. Half of the rest is 123 processes that wake together on one machine, so fewer
[copies](call-copies.md#a-third-copy-only-after-late-replies-in-070) help and faster code hardly does.

## Positions at 1,000 sites

An entry that publishes documents carries each site's position, unless the applied state has it. At 1,000 sites the documents of
a batch arrive one by one, so most of their entries repeated 78 KB of positions. A roster of over 128 sites now logs them in an
entry of their own, during the assembly, and the documents wait for that entry.

These figures are from five coordinator replicas in virtual time, with scripted sites, documents of 100 KB, a leader's link of
800 Mbit/s and 95 light releases a second. They were not measured on a network.

| | Before | After |
|---|---|---|
| Publishing entries, KB per release | 143 | 103 |
| p50; p99, virtual ms | 690; 938 | 577; 725 |
| CPU time of the leader's application, relative | 1 | 0.79 |

Omitting positions that are only *proposed* would need no wait. But a deposed leader forwards its last proposals, so a
document could then be logged without them.

## Small changes

| Change | Gain |
|---|---|
| The scheduler classifies a request once, not five times | 908 function calls per release at the leader instead of 935 |
| The archive caches a roster's equals | Two reads from SQLite per request, which were 1% of the coordinator's samples at 700 a second |

## What failed

| Guess | Result |
|---|---|
| Assembling a light release on the event loop saves the worker's wake-up | It saves 1.0 ms there, and the publication then takes 0.7 ms longer. p50 was 215.4, 216.0 and 220.5 ms against 214.2, 215.7 and 221.2. |
| At 1,000 sites some replica is always writing a checkpoint, whose thread holds the GIL, and so sets each round's time | With 28 releases a batch, p99.9 of a site's prepare was 60 ms, and 58 ms at sites that wrote no checkpoint. |
| A shorter GIL switch interval shortens that tail | 67 ms with 0.5 ms, and 59 ms with 0.1 ms. Each variant had 10 sites and 1,680 prepares. |

## Not built

**Site traffic outside the Raft loops.** On [separate machines](separate-machines.md) at 1,000 releases a second, the loops were
77% busy. Most of a release's latency was the prepare at the slowest site, and over half of a site's samples were in the scan.

**A faster site.** In one process, with batches of 32 and no sockets, a release takes a site 0.91 ms. No function has over 5% of
that, and the three largest are native: the sampler, the scan and the signature.

| Step | µs |
|---|---|
| Validation and the first ledger check | 180 |
| Compiling and running the scan of 1,000 rows | 156 |
| Noise | 118 |
| Applying the prepare and the commit, on three replicas | 236 |
| Signing and sealing, and other work of the leader | 89 |
| Checkpoints, on three replicas | 132 |

Halving the 1.4 ms of a running site would need native code for most of these steps at once.

## Against 0.6.0 and the first version

Forty sites of three replicas and 1,000 to 1,100 rows ran on a quiet 32-core machine, whose CPUs waited 2 to 10 s per run for the
host's. The versions alternated, each with its own benchmark; 0.6.0's was given the same delaying proxies. Each run measured the
emulated round trips on a new network, and restarted it without them for the rest. No request failed, and no check: values were
checked at two sites per release, and ledgers at all.

```sh
OPTIONS="--directory DIR --sites 40 --rows 1000:1100 --sample-releases 0 --check-sites 2 --steady-rates 14"
python -m benchmarks network $OPTIONS --round-trips-ms 20 50 80 --warmup-requests 100 --phases steady --steady-seconds 29
python -m benchmarks network $OPTIONS --warmup-requests 30 --phases steady drain --steady-seconds 8 --drain-seconds 8
```

**`9f8112e4` still had the grid.** Without it, p50 over the round trips is about 3 ms higher, and that was not measured again. The
first version ran once, with its phases `peak` and `drain` on a new network. It has no delay for codes.

| | `05dd319` | 0.6.0 | `9f8112e4` | Target |
|---|---|---|---|---|
| With round trips: p50 of 406 requests, ms | Not run | 222, 220, 219 | 214, 211, 213 | 200 |
| p99, ms | Not run | 261, 253, 251 | 255, 245, 252 | 240 |
| Without: p50 of 112 requests, ms | 63 | 72, 69, 67 | 70, 68, 69 | |
| p99, ms | 186 | 109, 130, 115 | 138, 125, 120 | |
| Drain, releases a second | 65 | 293, 337, 343 | 365, 363, 364 | |
| The coordinator's CPU time per drained release, ms | 24.9 | 12.5, 10.7, 10.2 | 7.7, 7.4, 7.7 | Half |
| Its leader's loop | | 1.38, 1.18, 1.14 | 1.13, 1.11, 1.16 | |
| One site's | 10.5 | 2.04, 1.72, 1.68 | 1.52, 1.51, 1.57 | Half |

**Every target was missed.** By medians, the coordinator's CPU time fell by 28% and a site's by 12%.

Without round trips, no gain over 0.6.0 was shown, and both versions were slower than the 54 and 63 ms of
[new networks](site-overhead.md#against-060). The passes that follow a restart are the likely cause; that was not isolated.
