# Draining a backlog at 40 sites, and three faults that were seen once

Earlier runs had each shown, once, coordinator elections in a row, growing memory, and stalls of single requests.

**Method.** 40 sites of 3 replicas and 3 coordinator replicas share 7 cores of a busy machine (load average 50 to 130
on 32 cores). One site is killed, and 45 analysts send 6,100 requests. Four exceed their quotas, and one site's
budget fits exactly 4,000. A probe reads a saved release at every coordinator replica throughout.

| End of the outage | Runs | Drain | Longest time without a read | New coordinator terms | New terms at the other 39 sites |
|---|---|---|---|---|---|
| The site returns | 19, on three clusters | 11 to 39 s | 0.5 to 2.0 s | 0 | 0 to 22 |
| It is dropped | 1 | 26 s | 2.1 s | 0 | 2 |
| It returns after another site's retirement | 1 | 6 s | 0.5 s | 0 | 4 |

Exactly 4,000 requests were charged in each run, and none after the retirement. No replica diverged, or reported a
missing store.

**Elections in a row** did not recur. The original run had a backlog, which then
[blocked every replica](bugs/bug-backlog-freezes-coordinator.md) and caused up to ten elections, so that is the likely
cause. Its 262 sites were not repeated.

**Memory.** One cluster ran 12 outages. The figures are resident MB, 25 s after each drain.

| Outage | 1 | 3 | 6 | 9 | 11 | 12 |
|---|---|---|---|---|---|---|
| Smallest coordinator replica | 137 | 142 | 144 | 151 | 150 | 150 |
| Largest coordinator replica | 144 | 152 | 150 | 166 | 154 | 165 |
| Its peak during the drain | 209 | 215 | 228 | 235 | 243 | 247 |
| Median site replica | 90 | 93 | 96 | 98 | 99 | 99 |

The growth to 398 MB, and the 485 MB of an earlier drain, did not recur. The rest is about 1 MB per outage. The
pending keys and the key filter fill up to 10 MB of that, but 73,200 requests are too few to prove a plateau.

**Stalls.** In those 12 runs, 185 reads took over 0.7 s, and the longest took 5.1 s. The replica's event loop spent 89%
of their time waiting for a core (`/proc/PID/schedstat`), and at most 0.3 s of any read running. So these stalls are
the shared machine's.

The old guess for the stalls of 3.3 s was the client's choice of replica after a power loss. Six Python clients
repeated a release while a coordinator replica was paused for 8 s and then rebooted, twice as leader and twice as
follower. The slowest of 4,356 calls took 0.74 s, at the start of a pause. So that stall did not recur either, and its
cause stays unknown.

## Repeat after the changes to drops and restores

One cluster on 8 cores ran the three outages in turn, at a load average of 120 to 150. A third of the requests were pooled.

| End of the outage | Drain | Longest time without a read | Slowest single read | New coordinator terms | Charged |
|---|---|---|---|---|---|
| The site returns | 37 s | 1.9 s | 3.5 s | 0 | 4,000 |
| It returns after another site's retirement | 9 s | 0.9 s | 1.5 s | 0 | 0 |
| It is dropped | 66 s | 2.7 s | 6.3 s | 0 | 4,000 |

No quota was exceeded, and the ledger of the site with the tight budget agreed with the coordinator's.

**Elections in a row recur at 262 sites** of one replica, whose 265 replicas shared those 8 cores. In two runs the term rose
by 7 and by 5, the second with one killed leader, and no read succeeded for up to 21 s. Both drained in about 4 minutes, with
exactly 4,000 charged. In the second, the event loop of a slow read waited for a core 87% of the time, and ran for 7%. So
these are the elections of a leader without CPU time. The runs cannot show whether a coordinator with its own cores has
any. The first also found [a fault that took 6.6 GB](bugs/bug-vote-signatures-exhaust-memory.md).

**Memory.** 40 sites of one replica served 512 concurrent requests for five minutes, until the run's disk space was used up.

| Minute | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Releases | 14,868 | 30,318 | 51,047 | 70,828 | 90,968 |
| Largest coordinator replica, MB | 170 | 177 | 179 | 180 | 181 |
| Median site replica, MB | 104 | 111 | 119 | 121 | 123 |

The growth of 25 MB a minute did not recur. It fell to 1 MB a minute at the coordinator and 2 at a site, which still does
not prove a plateau.

**The stall of 3.3 s** is reproduced by the old guess. With the client's replica paused, a call took 0.3 to 0.4 s. If the
other replicas also answered nothing for its first second, it took 2.6 to 3.0 s, in three trials each. The client allows
its own replica twice the time of that probe before it hedges. That is the intended rule, so it stays.
