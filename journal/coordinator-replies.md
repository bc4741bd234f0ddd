# The coordinator's cost per reply, and its waits, in 0.8.0

## Problem

On the reference network the leader's event loop was 47% busy at 14 releases a second, and 83% at 300. A light release took
237 ms where two round trips take 160. The targets were 200 ms, and a loop under 60% at 500 a second. **Neither was met by
these changes.**

## Method

Forty real sites saturate five cores long before the coordinator. So a temporary script played 40 sites of 3 replicas against three
real coordinator replicas: real TLS, signatures and seals, round trips of 20, 50 and 80 ms, and 12 to 20 ms of delay for a vote.
The coordinator verified every signature; the values were synthetic. It ran on five cores of a machine with a load average of 30
to 120, where equal runs differed by up to a factor of two. So two variants ran at the same time on the same cores, unless noted.
`python -m benchmarks coordinator_rounds` times the code without sockets.

Single runs in turn showed no regression: the leader's loop took 42% with 0.7.0 and 43% with `2b6dc6ad` at 14 a second, and 46%
against 50 to 59% at 300, where the cores were saturated.

## Where the time goes

The leader's loop at 14 a second was 53% busy, with probes. It sent 2,500 messages a second and received as many.

| Part | % of a core |
|---|---|
| Decrypting and framing; decoding and counting replies | 10; 6 |
| Encrypting and writing | 10 |
| The event loop's polls and reads | About 9 |
| The driver's flushes, with building the calls | 5 |
| Applying entries | 3 |
| Raft, probes and the API | About 10 |

At 300 a second, all three loops were 57% busy. Applying took 13 to 16 points, and site messages took 19 at each follower.

These are medians in ms for one release at 14 a second, from the clock of each process. The last column has only 3 releases.

| Step | Light | 20,000 cells |
|---|---|---|
| Front end: reading and canonicalizing | 1.3 | 1.9 |
| To the loop, and its handler | 1.0 | 1.1 |
| Logging the admission, and building the call | 3.7 | 3.5 |
| Prepare, above the script's 100 | 1.4 | 4.9 |
| Logging the votes | 3.0 | 3.3 |
| Commit, above the script's 85 | 2.0 | 2.1 |
| Assembly | 4.9 | 25.4 |
| Logging the document | 3.1 | 19.0 |
| To the client's replica, its front end and the socket | 2.2 | 10.4 |

## Each change alone

**No flush after a reply that ends no round.** Every reply ran the scheduler, the repairs and a pass over all rounds for stalled
followers, which was 4.7% of the leader's samples at 300 a second on separate machines. The coordinator now keeps its deadline
between flushes, and the pass runs only while Raft finds a follower slow. The same commit shortens the path of a reply and of a
call. Each cell has the leader's µs per release in `coordinator_rounds`, for seeds 1 to 3, with both versions on one core.

| | Before | After |
|---|---|---|
| `--rate 14 --seconds 10` | 5,699, 6,545, 5,156 | 5,285, 6,013, 4,770 |
| `--rate 500 --seconds 2` | 880, 815, 820 | 854, 803, 793 |
| `--sites 1000 --coordinators 5 --rate 100 --seconds 2` | 3,902, 4,125, 4,934 | 3,583, 3,734, 3,572 |

The leader makes 19% fewer function calls at 14 a second. Followers did not change. That benchmark delivers a round's replies in
three bursts, so it skips fewer flushes than a real network does.

**One batch interval for heavy and light releases.** Heavy ones had up to 250 ms more, for which no gain in CPU time had been
shown. On the reference network at 250 a second, their wait for a batch fell from 255 ms to 2 at p50, after their activation. There
were 163 heavy batches instead of 101. Other changes differed between those two runs.

**A new leader resumes a decided attempt at its commit.** It used to repeat the prepare, with every site's vote signature in the call
to every site. By arithmetic, that is 26 KB per attempt at 40 sites and 16 MB at 1,000, where the scheduler's 128 MiB then held
only eight attempts. The first leader would have sent the commit next anyway, and a site that has lost its vote still answers
`NotPrepared` and gets the signatures. The prepare stays for a successor, whose votes name void predecessors, and for an attempt
that was open at a cold start or a rollback.

**No gain in latency was shown.** With the leader killed at 300 a second, p99 was 1,099 and 2,754 ms without it, and 1,415 and 1,720
with it, in turn. The host's load then saturated a third pair. Before the change, at 200 a second, the new leader served 0.13 s
after a kill, and the slowest request took 1,165 ms; after a pause of the leader, 1,565 ms. A failover at 500 a second was not
measured, since five cores cannot carry that rate.

`test_restored_attempt_in_doubt_proves_its_lost_decision` used a new leader to get a second prepare. It now uses the restored site's
`NotPrepared`, with the same assertions.

**A worker builds its signature tables while it is idle.** At 1,000 sites and 2 releases a second, an assembly took 142 ms on
separate machines. In one process, the first 16 documents took 145 down to 66 ms of CPU time, and later ones 27, since a call adds
63 tables. A worker now builds the rest between jobs, so only its first document is slow. A worker that is never idle gains nothing.

## What failed

| Guess | Result |
|---|---|
| Two relays at 40 sites free the loop, so that a release waits less | p50 was 215, 216 and 218 ms against 213, 218 and 220. The loop fell from 33% to 28%, and the relays took 22% of a core: each reply still wakes the loop. |
| Huge pages for the whole heap, with `PYTHONMALLOC=malloc` | The loop took 26% instead of 24% at 14 a second, and 36% instead of 30% at 100. One run. |
| Jobs of 16 releases instead of 32 shorten an assembly, which took 83 ms for 44 releases on separate machines | In a pool alone, the last document of 20, 44 and 64 came after 28, 46 and 29 ms instead of 23, 58 and 47, for 1 to 16% more CPU time. Not kept without a run on a network, but worth one. |

Not built: one copy of a call for a near site, with a resend on a timeout of its own. It would save a sixth of the messages and no
latency.

## What stands in the way

- **Latency.** The coordinator has 23 ms of a light release, in nine steps. Three are replicated writes, which only a new safety
  argument could overlap with a round trip.
- **The loop.** It is proportional to messages: 320 per batch, which two copies of each call need. Applying a release takes
  0.3 to 0.45 ms on every replica, and no function has 5% of that.
- **1,000 sites.** At 25 a second, the median site answered a prepare after 185 ms and the last after 716. The leader also sends each
  document to four followers: 438 Mbit/s at 77 a second.
