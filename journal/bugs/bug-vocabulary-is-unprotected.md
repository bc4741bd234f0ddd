# A vocabulary lacked a store's protections

**Found by** independent testers (models), on running clusters.

| How it showed | Cause | Fix |
|---|---|---|
| One flipped bit gave 409 `site_policy`, and a truncation SIGBUS. | Look-ups mapped the file, which was verified every 10 minutes. | They read a private copy, verified page by page. A failure is `VocabularyUnavailable`, and starts the repair. |
| Searches answered 500 after a repair. | The short mapping stayed cached. | No file is mapped. |
| An upload filled all three disks, and every replica exited. | Blocks were written without a check. | The whole file is allocated first, by the stores' `extend_file`. Abandoned partial files are deleted. |
| Replacing the disks in turn lost it. | `follower` covered only the log and stores. | A replica reports its pending vocabularies, which count as pending stores. |
| A backup omitted a damaged one, and replaced the good backup. | Nothing compared the archive with the pins. | `create` and `verify` compare them. `create` first lets the replica repair its copy. |

The same search found that appended bytes made the last block unrepairable. A block's size now comes from the header.

**Options for the reader.**

- *A whole verified copy, as for a store.* That is 2.3 GiB in each of up to 16 workers, for each pinned version.
- *Keep the mapping, and compare the file's timestamps.* That misses a device's errors, and leaves a window for SIGBUS.
- *Copy whole blocks on demand.* One search touches over a hundred blocks of 1 MiB, so no bounded cache would hold its working set.
- *Chosen:* hash a block at its first use, remember a CRC per 16 KiB, and copy only the pages that are needed.

**Cost.** `python -m benchmarks vocabulary DIRECTORY --concepts 3000000` (0.67 GiB), one run each on a busy machine: the medians of its
ten kinds of search rose from 0.8-5.6 ms to 1.4-7.1 ms, and the slowest search from 45 to 73 ms. A look-up of parents rose from 0.1 to
0.5 ms. A process also holds up to 128 MiB per vocabulary. 10 million concepts were not measured again.

**A backup that cannot be complete** still goes to a new file, with exit status 1. Otherwise one lost vocabulary would prevent every
backup of the ledger. For the same reason, a vocabulary that every peer lacks is a problem, and keeps no replica `recovering`.

The tester's script for the replaced disks waits 55 s for a copy that takes about that long at its 4 Mbit/s. It now reaches that timeout
while the replica is `recovering`, so it was run with 150 s.

**Tests.** `tests/store/test_vocabulary_files.py`, `tests/recovery/test_vocabulary_copies.py`.
