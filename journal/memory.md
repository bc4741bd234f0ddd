# Memory

## Problem

Three figures missed their targets or had no explanation:

- a coordinator replica grew from 149 to 398 MB in 10 saturated minutes at 40 sites, with no plateau;
- an idle one had 140 to 165 MB with its workers, against a target of 100;
- a site leader kept 123 to 141 MB after a backlog of heavy releases.

Figures are anonymous resident memory, on a 32-core machine at a load average of 15 to 80, with data
directories in memory and sites of 2,000 to 5,000 rows. Workers share no anonymous pages, so the sum
of their PSS, mapped files included, was within 5 MB of the sum of their anonymous memory.

## What held it

A signal handler in running replicas printed `mallinfo2`, pymalloc's arenas, the size of every
attribute and the sizes of the heap's chunks. No structure grew with the number of releases.

| Holder | Size | Change |
|---|---|---|
| Free chunks in the main heap. A coordinator trimmed only after 20 idle seconds. | 38 MB of 184, after 4 minutes at 20 sites | It trims every 10 s, as sites do |
| The top of a thread's arena, which `malloc_trim` skips and `free` keeps up to 64 MB | 60 MB, after large documents | One arena on coordinators: 174 to 111 MB when idle |
| Caches of bodies and documents, which take a minute to fill at saturation | 28 MB | Cleared after 15 to 30 s without a lookup |
| Request bodies, which aiohttp keeps while a connection is idle or long-polls | 126 MB for 128 connections after 1 MiB each | Read without that copy |
| Workers | 23 to 53 MB each | None after 20 idle seconds |
| TLS buffers, which never shrink | An estimated 15 to 30 MB at 40 sites | The [transport](transport.md) passes data through them in parts |
| **Compressed entries of a site leader.** python-zstandard allocates for the worst case, and shrinks only the object's length. | 8 MB of log held about 40: 20 KB entries in 163 KB chunks | Copied once: 105 to 73 MB when idle |

**Wrong guess:** that the site leader's excess was fragmentation. `mallinfo2` counted it as in use,
while `sys.getsizeof` found 15 MB of objects. Only the chunks' contents showed it.

## An idle coordinator

40 sites, 35 s after 300 releases. The leader imports 41 MB, and starts with 47.

| Design | Leader, MB | Followers, MB |
|---|---|---|
| One worker stays and trims its heap; caches are cleared | 84 + 24 | 66 to 70, + 24 |
| **No worker stays** | 80 | 55 to 64 |
| With the new transport and one arena | 61 | 55 to 56 |

A worker takes about 0.4 s to start, so jobs run on a thread of the replica until one is ready. The
replica has already imported that code. A lone job starts no worker; a second within 20 s starts two.
A request body over 64 KiB always waits for a worker, since it could hold the GIL for seconds.
A fork server was not built: it would keep as much memory as one worker.

| Latency after 32 idle seconds, ms | First release | The next five |
|---|---|---|
| Count, with the test suite running | 164 | 34 to 76 |
| Count | 35 | 29 to 52 |
| 20,000 cells | 143; 111 | 91 to 154; 81 to 123 |
| 2,000 codes | 96 | 50 to 94 |

## The plateau

40 sites of one replica and 3 coordinators on 7 cores, at twice the drain rate for 10 minutes: 55,106
releases, 70,879 rejections and 30,000 repeats. Every document's structure and every ledger were
checked, and each release's values at one site.

```sh
python -m benchmarks.network --sites 40 --replicas 1 --rows 2000:5000 --check-sites 1 \
    --phases overload --overload-factor 2 --overload-seconds 600
```

| Minute | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | Idle |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Largest coordinator replica, workers aside | 105 | 164 | 173 | 172 | 174 | 166 | 177 | 176 | 156 | 177 | 176 | 105 |
| A site's leader | 58 | 69 | 73 | 78 | 76 | 77 | 80 | 75 | 77 | 74 | 81 | 72 |

An earlier, unchecked run, before the new transport and the single arena, stayed between 175 and 210
MB from its first minute; the leader's 8 workers went from 379 to 392 MB. With heavy requests only,
at 3 sites, a coordinator reached 301 MB in 10 s.

The 398 MB were not reproduced, so the table above may not be all of that growth. That run had three
replicas per site, and its disk was saturated. Applied entries wait in memory for their checkpoint,
up to twice 64 MB, and so does their part of the log.

## An idle coordinator after a load

Version 0.2.0 had 101 MB and used 2.7 to 3.1% of a core. Both were reproduced on 40 sites of three
replicas and 1,000 to 2,000 rows, on a busy machine, after 11,000 to 20,000 releases in a minute.

| Anonymous memory, MB | Leader | Followers |
|---|---|---|
| 0.2.0 | 104 | 92 |
| The retained log dropped, as an experiment | 90 | 83 |
| SQLite's caches freed too | 85 | 78 |
| **Both after 15 to 30 idle seconds**, with the later key filter; two runs | 89, 91 | 79, 80 |

The log's 8 MB also pinned the pages around them. What remains is 47 MB of pymalloc's arenas, of which
17 are free blocks that a surviving object keeps mapped, and 29 MB in use in the C heap. An overload,
after which 0.2.0 kept 105 to 111 MB, was not repeated.

**The scrubber** was 2.0 of those percent, by its thread's CPU time. Its first pass also read the records
that were written meanwhile, so under load it did not end. It now covers only those that predate the
process. Later passes start after 12 hours in place of 24, on 0.2%, and use 2% from the old start time on.
So no pass reaches a record later than before.

**The first pass still takes 2%**, for 9 minutes at 38,000 releases. A lower share would find damage later,
and a higher one would compete with requests. Reading `contents` in its physical order was not built: it
would not test the interior pages that a lookup uses. In 2 ms slices, with cold caches, a pass takes over
twice the 4.3 s of CPU time that it needs in one piece.

The rest is 40 statuses a second, at about 250 µs per wake-up with cold caches. Three alternating samples
of 10 s, in the same processes:

| % of a core | Leader | Followers |
|---|---|---|
| As in 0.2.0 | 1.24, 1.27, 1.16 | 0.69 to 0.83 |
| No acknowledgement that repeats the last, except once in 5 s | 1.25, 1.18, 1.15 | 0.73 to 0.85 |
| **Also no decoding or flush for a repeated status** | 0.97, 0.94, 0.94 | 0.66 to 0.73 |

**Wrong guess:** that the acknowledgements were a third of the leader's time, as py-spy's samples of the
socket write suggested. Omitting them saved 0.1 to 0.2 in an earlier set and less here, since sites then
drift apart and wake the replica more often. Other samples of the last row reached 1.03, so there is no margin.
