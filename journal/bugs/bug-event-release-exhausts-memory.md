# One accepted event request exhausted the memory of each site leader

**Found by** an independent tester (a model), in two forms. Each took a replica of 100 to 200 MB past 2 GiB.

**Cause.**

1. Every derived column had bit planes for all rows before the scan began. 250 axes of about 52 bits take 3 GB at
   2 million patients.
2. Every scan listed the index of each of its runs, in all blocks, before the first block. 150 sets of nearly all
   30,000 codes took 1.9 GB at 400,000 patients.

**Fix.**

1. Outputs of over 32 to 64 MiB are streamed: `_scan.scan_rows` gets a `BlockSource`, and calls the event machine before
   each block of 65,536 rows. The limit is random, since a fixed one would let one row choose the method.
2. The runs are listed for as many blocks as fit 4 to 12 million runs, by a binary search per code. A request with fewer
   runs has one listing, as before.
3. `check_event_work` limits what still grows with the request: the planes, the bitmaps of `codes` columns, and the
   estimated vectors of the largest patient. Of the PhenotypeLibrary's 553 definitions, the largest needs 82 of 512 MiB.

**Rejected.** A limit alone would have to refuse 50 planes, one wide axis, to keep 128 MiB at 20 million patients. A
Python loop over slices would take the GIL during the real scan, which shows where it lies within the padding. One shared
list of all runs by block is still 4 bytes per run of the table.

**Cost.** A streamed scan has one thread, and its counting runs between the event blocks, where the padding does not
imitate it. Its effect on the timing benchmarks was not measured. Each scan still keeps 44 bytes per code of a block.

**Tests.** `tests/store/events/test_memory.py`, `tests/query/events/test_costs.py`

## Waiting plans

The same mistake was in the site's queue, found by reading the code: each waiting request kept its plan, with over 100
bytes per code, so 100 requests of 1 KB and 2 million codes would hold 20 GB. A plan of over 50,000 codes now needs one of
4 slots, and an analyst gets one at a time. A request that has to wait drops its plan and plans again. So one analyst's
requests with such sets run one after another. **Test.** `tests/site/test_large_event_plans.py`
