# Bounding the memory of stores

**Problem.** A replica held its current stores plus two more. A store of 65 GB must rotate on a machine of 96 GB, and
a scan must not page, since page faults show which events it reads.

The rejected options were rejected on paper.

| Option | Outcome |
|---|---|
| Replicas swap their stores one at a time, and the leadership moves | A site of one replica stops for the whole load. Any pinned request forces two more swaps. |
| Stream the blocks of a store that does not fit | Each such release reads its tables again, for tens of seconds. The kernel needs ranges of blocks. |
| Load the pages that a request needs | A patient with 65,535 codes then adds as many reads. |
| **Load and evict whole event tables** | Chosen. The request alone names the tables, the kernel is unchanged, and releases without events never wait. |

The manifest has a SHA-256 for each 64 MiB of each table, so three threads verify a table without the rest of the file.
A store without events has one part, and its manifest is unchanged. A scan pins its tables through its delay, or an
eviction would show its end.

**Wrong guess:** that whole tables reveal nothing. A review by a model alternated two tables to force reloads, and
a patient with 65,535 distinct codes added 2.1 ms to each: 151 pairs of requests. A load that a request causes now has
its own delay, and the limit is random, since a fixed one is a threshold on exact sizes.

**The cost.** After a rotation, the first release that reads a table which did not fit beside the old store waits for
its load. Requests that alternate between two snapshots can evict each other's tables.
