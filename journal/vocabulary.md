# Vocabularies

Requests need `descendants`, `mapped` and a check for unknown codes, with the same result at every site for ever. People
need a search by name within 100 ms. The target size is 10 million concepts and 80 million ancestor rows.

The first section was written from the code, after the fact. Its alternatives were not built, and have no figures.

## Design

| Decision | Reason | Alternative |
|---|---|---|
| One immutable file, pinned in the schema by its digest | A statistic's id must mean the same codes everywhere. The bytes depend only on the source's rows, so a steward can rebuild the file and compare. | A database per replica has no stable digest, and its collation and tokenizer change between versions. |
| Outside the log, in blocks of 1 MiB whose hashes are in the header | 2.3 GiB would stall the log and enter every checkpoint. Any replica can serve a block, and none is trusted. | Replicated records |
| Flat arrays, memory-mapped | Workers share one copy, and opening reads only the header. | Python dictionaries, per process |
| Expansion arrays first | A site stores that prefix alone: 548 MiB of 2,335. | Two files, with two digests |
| The transitive closure is stored | An expansion is one slice per concept. It takes 325 MiB, and it is the table that Circe reads. | A walk over `children`, which can differ from `concept_ancestor` |
| Postings hold *ranks*: valid first, then standard, then short names | The best matches are the smallest numbers, so nothing is scored. Sorted words make a prefix's postings adjacent. | Scoring each match |
| Words are folded by Unicode 3.2 | Every interpreter has that table, so the index does not depend on Python's version. | `unicodedata`'s current table |

## Measurements

`python -m benchmarks vocabulary DIRECTORY --threads 2` generates 10 million concepts of 9 words on average, by Zipf's law,
with 82,153,467 ancestor rows. The commonest word is in about half of the names. No real Athena download was available.
The machine was an AMD EPYC with 32 cores, under other load (load average 25 to 38).

| Build, one run each | Time | CPU | Peak memory | Peak disk, with the file |
|---|---|---|---|---|
| `--memory-limit` 2 GiB | 147 s | 235 s | 4.81 GiB | 5.7 GiB |
| 8 GiB | 110 s | 174 s | 7.94 GiB | 2.3 GiB |

The limit bounds DuckDB alone. The finished arrays, 2.3 GiB, are all held until the file is written, because the header has
their hashes. A build runs twice a year, so it was left as it is.

### Search

The first version met the target at the median (1 to 6 ms) and missed it in the tail. It sorted all postings of the rarest
term, up to 5 million, before it looked at any. With a `domain`, it then read each match's kind at a random address in
22 MiB. The builder sends a domain with almost every search.

Slowest of 300 searches, in ms, with each change added to the previous ones. The first and last columns are the later two of
three alternating runs; the others are single runs.

| Text | First version | Windows of ranks | Kinds in rank order | Kinds in blocks |
|---|---|---|---|---|
| 3 letters | 76, 79 | 7 | 7 | 5, 5 |
| One word | 143, 110 | 6 | 6 | 5, 5 |
| The 4 shortest words of a name | 96, 103 | 31 | 22 | 33, 33 |
| One word, in a domain with 0.01% of the concepts | 271, 208 | 198 | 34 | 26, 27 |
| The 4 shortest words, in that domain | 236, 253 | 42 | 12 | 10, 17 |

- **Windows.** The ranks are searched in windows that grow 16-fold, and the search stops when it has enough. The kind filter
  also moved before the intersection. This does nothing for one word in a rare domain, which must read every posting.
- **Kinds in rank order**, a second copy of 22 MiB, make that read sequential. One run gave 34 ms, and the guess that this
  was the whole fix was wrong: three further runs, on a busier machine, gave 182, 201 and 172 ms.
- **Blocks.** `take` first converts its 5 million indexes to 64 bits. Filtering 32,768 at a time avoids those large
  temporary arrays, and the outliers went with them.

The second copy was later removed, since it [changed the digests of 0.7.0](bugs/bug-event-stores-of-0.7.0.md). So the
column "Windows of ranks" is the nearest to today's code.

The first of the three alternating runs fell into a stall of the machine: the first version's slowest search took 2,145 ms,
and the final one's 163 ms.

Through HTTP on a running coordinator, with a new connection per call, three runs of 600 mixed searches had medians of 6.3,
7.0 and 5.5 ms and maxima of 42, 31 and 40 ms (load average 40 to 80). After 70 s without a call, the next four took 4 to
40 ms. A cold page cache was not measured; a replica reads the whole file at start and every 10 minutes.
