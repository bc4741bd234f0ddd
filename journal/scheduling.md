# Sharing one host's CPUs

## Problem

At full size, an overloaded network left 14 to 17% of the 32 CPUs idle. Earlier entries took
throughput to be CPU time per release divided into the cores, and never explained the gap between
that figure (219 a second) and the measured one (179).

**Wrong guess:** that the kernel stacks waking threads on busy CPUs, or that the largest site binds.
`/proc/PID/task/*/schedstat` showed the coordinator leader's event loop running 38% of the time and
waiting for a CPU 58% of it. No other thread was runnable for more than 43%. Linux's autogroups give
each session one share, and the loop divided its share with 12 workers, against 120 site replicas that
each had their own.

Workers and relays now start sessions of their own. The loop then ran 49% of the time, and 3 to 4% of
the machine was idle (busy machine, one run each). Lowering the sites' autogroup priority had the same
effect, but an unprivileged process may do that only ten times a second.

## Method

Variants were switched inside one running full-size network, in random order, on a quiet 32-core
machine, with the sessions in place. Latency is of 72 counts and breakdowns, sent one at a time.
Throughput is three drains of 1,000 releases with 170 open. Values were not checked in these runs.

| Variant | p50, ms | Releases a second | Site CPU per release, ms |
|---|---|---|---|
| Unchanged | 28.5 | 181, 174, 173 | 145 |
| **`SCHED_BATCH` for sites and workers** | 26.8 | 182, 182, 184 | 142 |
| The same for sites only; for every process | 27.7; 26.5 | | |
| Timeslice of 0.1 ms for the coordinators; for every event loop | 29.0; 29.3 | | |
| Timeslice of 10 ms for the sites | 27.3 | | |
| Each site on 4 CPUs | 27.1 | 185, 185, 191 | 143 |
| Each replica on one CPU | 26.1 | | |
| 2 CPUs for the coordinators' loops alone | 29.1 | 188, 172, 202 | 142 |
| **Batch interval of 110 ms, not 60** | | 189, 183, 208 | 140 |
| **The same, with scans of up to 64 releases on 2 threads, not 16 on 8** | | 171, 178, 208 | 129 |
| A site holds its commits until its scan ends | | 186, 171, 195 | 140 |
| A site appends once per half interval | | 173, 166, 204 | 146 |

The third drain of most variants was faster, so differences under 5% are noise.

- **Wake-up preemption.** A process that the coordinator wakes often takes the coordinator's CPU, in
  the middle of a fan-out. In a profile of the loop, 28% of the samples were in socket writes.
  `SCHED_BATCH` removes that. A site uses it only if it shares a host with a coordinator.
- **Pinning** gains as much, but on a busy machine it lost (48 against 44 ms), and a pinned site cannot
  spread a heavy scan. It was not adopted.
- **Longer intervals** cost latency, so they follow the rounds' own duration, which grows only when
  calls queue at the sites. The count of active attempts was rejected as the signal: it is the rate
  times the latency, so on a small, fast network it would hold the interval at its limit.

## Pausing heavy scans

A count's p99 beside a flood of heavy releases was 2.5 times its usual one, against a target of 2. In a
prototype, a light job stopped the site's heavy scans at their next stripe, for 20 ms, and for at most
60 ms per scan. The variants were switched as above, on a busy machine. Each row has 120 counts at 10 a
second, so its p99 is the second slowest. Values were not checked.

| Flood | Sites' policy | Pause | Counts: p50, p90, p99, ms | Heavy releases: p50, ms |
|---|---|---|---|---|
| None | `SCHED_BATCH` | | 32, 43, 56 | |
| All four shapes, 20 a second | `SCHED_BATCH` | No | 52, 70, 97 | 342 |
| | | Yes | 54, 79, 115 | 802 |
| | Default, with long timeslices for heavy scans | No | 57, 72, 93 | 186 |
| | | Yes | 51, 75, 85 | 551 |
| Baseline tables, 10 a second | The same | No | 47, 70, 89 | 89 |
| | | Yes | 43, 62, 75 | 89 |
| 20,000 cells, 8 a second | The same | No | 48, 73, 99 | 107 |
| | | Yes | 51, 102, 294 | 139 |

The pause helped a little beside baseline tables, and not beyond the noise beside the mix, whose own
wait it more than doubled. It was dropped as a prototype, and never committed.

**Wrong guess:** that the scans cause the delay. A flood of either shape alone gives the same p99 as the
mix, and a large histogram spends much of its time in sampling, log writes and the coordinator's event
loop, which the pause does not reach. For the same reason, holding a flood's next release while a count
is open was not built: a count that arrives just after a heavy release has started would still share
the machine with all of it.

Two earlier runs were discarded. The first measured a network that lacked the prototype, and the second
reused a traffic seed, so most of its requests were repeats.
