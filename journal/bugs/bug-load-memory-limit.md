# A load used four times its `--memory-limit`

**Found by.** An independent tester (a model).

**Symptom.** 12 Parquet columns of distinct text peaked at 1,098 MiB with a limit of 256.

**Cause.** Each column cached 200,000 values, and each batch held and converted its row group's whole
dictionary.

**Fix.** The caches share an eighth of the limit, and a batch converts only its own values: 788 MiB.
Large columns are read without a dictionary: 326 MiB, including the interpreter. The read buffers, of 1
MiB per column, now share a sixteenth. The tester also measured 533 MiB for 20 million rows, and 606 MiB
for 1,500 columns; those runs were not repeated.

**Test.** `tests/store/test_misreads.py`, the two tests of dictionaries, and
`tests/store/test_load_memory.py`.

**Cost.** More parsing under a low limit.

**With `--sql`.** Another tester (a model) reported that a query exceeds the limit too. Arrow's allocator retained what
staging had freed, and DuckDB then took its half in addition, partly as a cache of the staged files. Both now return
freed memory, and that cache is off. With a limit of 256 MiB, 1 million rows of 12 text columns peaked at 477 MiB of anonymous
memory before and 301 MiB after, and an aggregate of 5 million events at 389 and 252 MiB. Each is one run, and includes
the interpreter and its libraries, which the limit does not cover. The test is in `test_load_memory.py`.
