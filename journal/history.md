# Years of history

## Problem

Latency, memory and restart time at 1,000,000 saved releases should be within 1.2x of those at
100,000, and the tools that read the whole history must stay usable. Nothing had run past a few
thousand releases. All figures are from a 32-core machine at a load average of 15 to 45 from other
work.

## Getting a million releases

Through the API, a network of 3 sites drained 73 releases a second with the DuckDB store, so a
million would have taken hours. `benchmarks.history` instead stops the network and drives the
production state machines and checkpoints directly: 2,800 releases a second, 6 minutes in all. The
fill is counts on one site, each cohort at 8 privacy costs, each with an idempotency key. Afterwards
`site audit --verify` and `cluster reconcile` pass on it, and sampled old documents read back with
the digests that they had when they were built. The fill bypasses the Raft log, so only the timed
traffic exercises log compaction.

## 100,000 against 1,000,000

One site and the coordinator, 3 replicas each; 50 first-time releases a second of the traffic mix,
and 500 repeats a second of old releases that no cache holds.

Alternating the two networks gave first-time p50s of 19, 21 and 27 ms against 20, 47 and 28 ms: the
machine's load changed more between runs than history changes anything. So the two then ran at the
same time, four times:

| | 100,000 | 1,000,000 | Median ratio |
|---|---|---|---|
| First-time p50, ms | 204, 23, 29, 30 | 203, 24, 30, 30 | 1.02 |
| First-time p99, ms | 375, 414, 364, 101 | 364, 306, 399, 93 | 0.95 |
| Old repeat p50, ms | 11.4, 11.3, 7.4, 6.7 | 11.1, 14.2, 8.0, 6.8 | 1.05 |
| Old repeat p99, ms | 61, 181, 30, 22 | 42, 632, 33, 22 | 1.06 |
| Coordinator leader's memory, mapped files aside, MB | 59 to 61 | 59 to 62 | 1.01 |
| Site leader's memory, MB | 52 to 56 | 50 to 52 | 0.97 |
| Restart of a coordinator follower, s | 1.07, 1.01, 1.36, 1.14 | 1.18, 1.02, 3.52, 1.33 | 1.13 |
| Restart of a site follower, s | 0.83, 0.78, 2.54, 1.06 | 0.82, 0.74, 2.17, 0.86 | 0.90 |

After 7,450 releases through the API on the smaller network, the logs held 3.9 MB at the coordinator
and 1.8 MB at the site, and the site's bounded state, tombstones included, was 3 KB.

## What grows: checkpoint writes

A site's checkpoints of 1,000 releases of the traffic mix, alone in a process:

| Saved releases | CPU per release, µs | Written per release, KB | With compression: CPU; KB | Lookup of an absent key, µs |
|---|---|---|---|---|
| Under 8,000 | 81 | 16 | 78; 7 | 10 |
| 100,000 | 143 | 39 | 146; 34 | 14 |
| 1,000,000 | 215 | 75 | 249; 67 | 17 |

A random key dirties one page in each of two indexes, and each page is written to the WAL and then to
the database: 16 KB a key once the indexes are much larger than a checkpoint. That is a ceiling, not
a slope, and a million releases is already near it: about 7 MB a second at 100 releases a second.
That is harmless on a replica's own disk, and at first it was left alone.

| Option | Result |
|---|---|
| A 32 MB page cache for the writer | 210 µs and 70 KB, against 215 and 75 |
| Copying the WAL every 80 MB instead of every 4 MB | 234 µs and 70 KB |
| A small index of recent keys, swept into the large one (arithmetic only) | Under 2x at a million releases, nothing at ten million, and twice the cost of each lookup |
| One index whose rows name the next key, in place of two (not built) | Halves the ceiling, with four seeks a key instead of two, in the code that guards against a double charge |

The checkpoint thread used to checksum every row before its first statement, holding the GIL
throughout. It now encodes 128 rows at a time. That change was not timed alone.

### Deferred indexing

With 120 replicas on one disk at 250 releases a second, it is 0.8 to 1 GB a second after only 30,000
releases, and log syncs queue behind it. Up to 50,000 keys now wait in memory, in buckets by their
first two bytes, and the fullest buckets enter the B-trees, so their keys share pages. Unlike the
small index above, this costs a lookup nothing. Each checkpoint stores its new keys as one
checksummed row. The newest row has the sum of all pending revisions, so a hidden row is noticed.

`python -m benchmarks.checkpoints --seconds 6`, alternating on a quiet 32-core machine:

| | Every key at once | Deferred |
|---|---|---|
| Written per release and replica, KB | 25.8, 25.8, 25.8 | 4.5, 4.5, 4.5 |
| A log sync on the same disk: p90, ms | 3.4, 4.4, 3.6 | 0.41, 0.53, 0.45 |
| Its p99, ms | 8.5, 11.2, 8.6 | 4.4, 4.0, 2.2 |
| CPU per release and replica, µs | 95, 105, 96 | 57, 76, 65 |

Most of the CPU gain is a separate change: the insert statement was parsed again for every 128 rows,
and a cache of one statement took a small database's checkpoint from 70 to 46 µs a release (busy).
Deferring alone took 106 to 100 µs, and a simpler statement took an absent key from 11 to 7 µs.

The price is about 8 MB of memory, estimated, and time at boot. Wrong guess: that this was at most 50
ms. A coordinator's database opened in 0.07 s after the fill of 100,000 releases and in 0.30 s after that
of a million, which put its restart at 1.34x, over the target of 1.2x. One rarely written prefix kept all
64 batches stored, each with up to 50,000 keys that had been indexed since, and the boot copied a bucket
once per batch. Now the stored batches hold at most 120,000 keys, and a bucket is built once. With a
coordinator's keys, opening takes 28 ms at 100,000 releases and 34 at 600,000, against 65 and 237.

Five alternating rounds of `benchmarks.history --phases latency --seconds 8` on a RAM disk, with the
[blocks](record-storage.md) too, on a busy machine whose load peaked in the last round:

| | 100,000 | 1,000,000 | Ratio of medians |
|---|---|---|---|
| Restart of a coordinator follower, s | 0.96, 0.87, 1.00, 0.91, 1.29 | 0.99, 1.08, 0.93, 0.99, 1.00 | 1.03 |
| Restart of a site follower, s | 0.61, 0.77, 0.65, 0.71, 1.61 | 0.77, 0.69, 0.72, 0.73, 0.65 | 1.01 |
| First-time p50, ms | 15.6, 15.3, 14.3, 15.6, 18.5 | 16.2, 15.9, 17.6, 16.7, 27.0 | 1.07 |
| First-time p99, ms | 46, 31, 29, 32, 490 | 34, 37, 41, 48, 63 | 1.28 |
| Old repeat p50, ms | 4.4, 4.3, 4.6, 4.4, 5.3 | 4.2, 4.3, 4.8, 4.1, 4.3 | 0.97 |
| Old repeat p99, ms | 19, 8, 25, 10, 114 | 11, 24, 30, 9, 81 | 1.28 |
| Coordinator leader's memory, MB | 74 to 77 | 75 to 82 | 1.04 |
| Site leader's memory, MB | 58 to 66 | 57 to 68 | 0.96 |

Each p99 is the fifth or the twentieth slowest request of a run, and their ranges overlap, so these runs do not
settle whether the tail is within 1.2x.

The gain shrinks as the
B-trees outgrow the buffer: by arithmetic it is 2x at a million releases and nothing at ten million.

| Option | Result |
|---|---|
| Sorted runs with Bloom filters (not built) | No ceiling, but filters of 90 MB at ten million releases, and merges in the code that guards against a double charge |
| Binding `bytearray`, which skips the driver's search for an adapter | Slower: 53 to 57 µs against 42 to 50 |
| A read transaction held between checkpoints | 3 µs a lookup against 6; it would hide damage until the next checkpoint, for no measurable gain in a network |

## Bytes

The traffic mix, 4,000 releases on one site, whole database file per release:

| | Plain | Values of 512 bytes or more compressed |
|---|---|---|
| Site replica | 4,606 | **2,136** |
| Coordinator replica | 4,828 | **3,782** |

Compression (zstd level 1, on the checkpoint thread) takes about 22 µs a release at a site. It finds
the cohort that each statistic of a release repeats, and the zero bytes of int64 values. A threshold
of 128 bytes would save 23 more bytes at a site, and one of 2,048 would lose 348. These figures predate
[blocks](record-storage.md), which save a tenth. With them, a count alone takes 947 bytes at a site and
1,630 at the coordinator, against 1,107 and 1,862, and the same at 100,000 releases as at a million.

Documents, from `benchmarks.document_sizes`, for sites of 2 to 20 million rows:

| Stored bytes (JSON bytes) | 1 site | 40 sites | 200 sites |
|---|---|---|---|
| Count | 595 (975) | 3,682 (10,000) | 15,686 (47,022) |
| 20,000 cells | 112 K (772 K) | 988 K (3.1 M) | 4.5 M (12.3 M) |
| Mean of the mix | 2,033 (10,426) | 15,344 (46,783) | 67,800 (193,491) |
| With the coordinator's other 1,934 bytes | 4.0 KB | 17.3 KB | 69.7 KB |
| Projected to 10 million, per replica | 40 GB | 173 GB | 697 GB |

A site replica projects to 21 GB, whatever the site count; its figure is from a site of 200,000 rows,
and larger counts compress less. The 1% of large histograms are two thirds of the documents' bytes.

A binary form of the document was not built. Signatures are 2,560 of a count's 3,682 bytes at 40
sites and do not compress, a large histogram already takes 1.2 bytes a value, and every read would
have to render the JSON again.

**Idempotency records** stay forever, because the API gives a key no expiry: a retry that came after
an expiry and a rotation would be charged again. One has a 70-byte
value and a 33-byte key that is stored three times, so about 230 bytes. The figures above include one
per release. Each unpinned repeat through the client adds another, 2.3 GB per 10 million; an
analyst's rate limit is the only bound.

## Memory after large entries

After checkpoints of 1 to 2 MB values, a process that began at 10 MB stayed at 61. Wrong guess: that
the allocator held all of it. `malloc_trim` left 37 MB; the rest was SQLite's prepared statements,
each of which keeps a copy of its last parameters. With no statement cache on the writer (now one), 54 MB
remain, and 16 after a trim. A replica trims once a disk thread has been idle for 20 s.

## An emptied replica

One million releases, 50 first-time releases a second throughout, no error:

| | Trusted after | p50 | p99 | Maximum | Its memory |
|---|---|---|---|---|---|
| No transfer | | 28 ms | 63 ms | 81 ms | |
| Site follower, 1.1 GB | 64 s | 32 ms | 152 ms | 238 ms | 68 MB |
| Coordinator follower, 1.9 GB | 115 s | 31 ms | 343 ms | 1,179 ms | 87 MB |

All replicas share one disk here. With the DuckDB store, the site's transfer took 132 s and gave a
p99 of 2.8 s. That looked like a reason to pace the transfer, but it went away with the bitmap store
and the changes that came with it, and the transfer is still unpaced.

## Tools

| A million releases, s | Before | Now |
|---|---|---|
| Search for a term that occurs nowhere | 84 | 1.4 |
| `site audit --last 20` | 26 | 0.6 |
| `site ledger --json` | 20 | 20 |
| `site audit --verify`, 3 replicas | 161 | 166 |
| `cluster reconcile`, one site | not run | 157 |

A ledger page has since shrunk from 1,000 draws to 256, to hold the site's event loop for less time.

**Search.** A term is matched against descriptions, and reading and rendering one cost about 80 µs,
on every search. Storing them in the replicated records would put that cost on the apply loop and freeze the
text. A full-text index would change substring matches into token matches. So each coordinator
replica keeps a derived file of compressed descriptions, 128 releases a segment, which a worker skims.
Every hit is confirmed against the records, a gap or a bad checksum deletes the file, and an emptied
replica rebuilds it in the background, in a few minutes for a million.

**`audit --last`** reads a suffix of the chain, eight times longer at each try, until it holds the
last records, their requests and every pending attempt. Other filters, `--verify` and `reconcile`
read everything, so they project to ten times these durations at 10 million.
