# Streaming the tables that exceed the memory limit

**Problem.** A request whose tables exceeded `store_memory_mib` [was loaded anyway](store-memory.md), so one query on labs could
exhaust a machine. A refusal would depend on the patients. By reading, a store larger than the machine also failed at once, since Linux
refuses so large a mapping without `MAP_NORESERVE`.

The rejected options were rejected on paper.

| Option | Outcome |
|---|---|
| Ranges of patients that fill the limit, each loaded and then scanned | Checksums cover fixed parts, and not blocks. One patient shifts every later block against the parts, which changes the parts that are read twice, and the rounds of the reading threads. |
| Read ahead while the kernels run | The stalls depend on that alignment too. It would gain only the kernels' time: 1% to 3% below. |
| Cache single parts | Another request would see the scan's progress in its hits and its waits. One scan would also evict every other table. |
| **Fixed extents, each read once, into a private reservation** | Chosen. The reads are those of a whole load, in the same groups, so its delay applies. The format is unchanged. |

The kernel calls `load_block` before every block, so the number of calls does not depend on the alignment either. An extent is any
set of the manifest's parts with a first and a last block. So once parts hold one column or one range of codes, the same stream can
read only those that a request names.

The load's delay comes first. After the scan, whether a cancellation still took effect would show the undelayed end. New stores have
parts of 16 MiB instead of 64, which lowers the least memory. The manifest of 390 GB then has about 2 MB.

## Measurements

`python -m benchmarks event_threads --memory-shares 1 0.5 0.1`, twice, on 262,144 synthetic OMOP patients, with a busy machine and a
shared virtual disk. The definition is the library's p99, which reads 3,325 MiB of tables. The delay is 312 d. The peak is the growth of
the process's resident memory, with the scan's scratch memory.

| Limit, of the tables | Limit; peak, MiB | Wall, s | CPU, s | With the delay, s |
|---|---|---|---|---|
| 1 | 3,328; 3,334 | 0.07 and 0.05 | 0.05 | 4.4 and 4.2 |
| 1/2 | 1,665; 777 | 3.1 and 1.6 | 3.6 and 3.5 | 14.3 and 13.6 |
| 1/10 | 335; 191 | 5.3 and 4.7 | 4.0 and 4.3 | 22.8 and 22.2 |

Reading and hashing take 1.0 to 1.2 s of CPU time per GB, and set the rate: 0.7 GB/s with short extents, and 1.1 to 2.1 with long ones.
**Extrapolated** to 20 million patients, this request takes 2 to 7 minutes.

**The limit does not hold below about 45 to 80 MiB per table here,** which is its indexes and two or three parts. Definitions with 162 to
1,270 MiB of tables peaked at 45 to 233 MiB under limits of a tenth. Only the indexes grow with the site.

On a running site with a limit of 400 MiB and a store of 65,536 patients, four cohorts had equal counts, alone and three at once. The replica
peaked at 565 MiB in all, against 1,460 without a limit.

**The cost.** Each request reads the table again, whichever codes it names. And each streamed table adds 2 to 4 s of delay on average,
mostly for the dictionary's entries that one patient can add. A public dictionary would remove those.
