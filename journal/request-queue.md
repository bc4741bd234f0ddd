# A queue for a whole day

This design was built, and removed before its release; see "Removal".

## Problem

The queue held 8,192 requests, and its shared part was full after 74 minutes of an outage at peak. A day is 120,000
requests, of about 2.3 KB of definitions and source each. Every checkpoint encodes all of `state.requests` on the event loop.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Raise the limits | By arithmetic, each checkpoint would encode over 300 MB. |
| Log the surplus as commands, and admit them later | Repeats, idempotency keys, cancellations, revocations, drops and epochs would each need a second implementation, or would act late. |
| **Store a waiting request as a record, and load it for the entry that concerns it** | The existing rules and sweeps apply unchanged. Only small indexes stay in memory. |

A spilled request reserves nothing. It is checked against budgets and quotas when it arrives and again when it becomes
resident, so exactly the requests that fit succeed. Six of 19 simulator seeds run with two resident requests per dataset.

## Measurements

120,000 requests of the benchmark's mix from 300 analysts, 48 at a time, while one of three sites was down. Three coordinator
replicas shared 8 cores of a busy machine. Each column is one run. Of the documents, 3,000 were read; their values were not checked.

| | One summary per record | Summaries in pages of 128 sequences |
|---|---|---|
| Admitted, with status 202 | All, in 233 s | All, in 235 s |
| p99 of the first and of the last 10,000 admissions, ms | 218; 338 | 179; 233 |
| Memory per replica, with its child processes, MB | 319 to 402 | 233 to 327 |
| A follower's restart, s | 17.2 | 5.8 |
| Drain after the site returned, s | Not run | 245 |

**Wrong guess:** that a small record is cheap to scan. Records are stored in blocks in order of writing, so each summary lay
beside its request, and a restart read every definition.

## Limits

An analyst still has at most 512 pending releases, so a day fits only if at least 235 analysts share it. After an outage,
an analyst with a backlog waits behind the older spilled requests of all analysts.

## Removal

A tester showed that one analyst could stop the coordinator through a spilled request
([the bug](bugs/bug-spilled-request-blocks-coordinator.md)). The measurements above had used only small requests.

| Option | Verdict |
|---|---|
| Keep a small record per spilled request, and decode its definitions only when it becomes resident | Not built. Polls, estimates, refusals, joins, cancellations and three sweeps all take a whole `Request`. The step that makes 32 requests resident would still decode up to 32 times 4 MiB in one entry, and so would a drop's sweep, whose refusals hash the definitions. A request can also have 1,024 requesters with purposes, so its other fields are not small either. |
| **Remove the spilling** | Chosen. Every open request is in memory, so no read has a cost that depends on a request's size. It also removes the resident limit per dataset, under which the memory grew with the number of datasets. |

The cost: the queue again has 0.7.0's limits, and its shared part is full after 74 minutes of an outage at peak. A
standing approval lets the operator drop the site within that time. The last commit with the spilling is 37041862.
