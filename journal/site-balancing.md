# Which replica scans a prepare

## Problem

Each zone of the reference network has three machines, with one replica each of 13 or 14 sites. At 300 releases a second,
the busiest machine was at 94% and the least busy at 53%, and the network saturated at 289. The leader
[delegated](site-delegation.md) only what exceeded 500 statistics a second, in equal parts, whatever a store's size or a
machine's speed. The limit is a zone whose three machines saturate together.

## Options

A fluid model compared the rules: 13 sites of 2 to 20 million rows, three machines of 8 cores at speeds of 0.6, 1 and 1.2,
each losing up to 30% of its time, and 7 leaders on the slowest. The times are of a batch's slowest scan, in ms.

| Rule | 300 a second: p50 / p99 | Machines busy, % | 450 a second: p50 / p99 |
|---|---|---|---|
| The leader scans everything; or up to 500 statistics a second | Saturated | | Saturated |
| Fewest open calls | 106 / 430 | 98, 72, 49 | 194 / 952 |
| Mean duration × (open calls + 1) | 56 / 696 | 84, 70, 61 | Saturated |
| The larger of the mean duration and the oldest open call's age | 58 / 264 | 82, 69, 61 | 234 / 1,058 |
| **That larger value × (open calls + 1)** | 50 / 218 | 79, 67, 63 | 106 / 586 |
| The same, with means of light calls only | 52 / 210 | 84, 69, 61 | 96 / 578 |

- Open calls alone give a slow machine a call whenever it has finished the last, so it stays saturated.
- A mean alone decays while a replica's calls are stuck, and then attracts more of them.
- **Wrong guess:** that heavy calls, which vary tenfold, need an estimate of their work or a mean of their own.
- Not built: the machines' load from the probes. It sees neither a saturated interpreter, nor a cold store, nor a distant
  follower. It also follows the scan's CPU time without its delay.

A duration runs from a call's arrival until its entry can be proposed. So it includes the scan's random delay, and is a part
of what the coordinator already observes. A function of such durations reveals no more than they do (P9). Calls with events are
neither delegated nor measured. A single request at an idle site stays with the leader, so low load costs no more messages.
