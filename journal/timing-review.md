# Independent reviews of timing (P9)

Models that wrote none of the product's code made two reviews, of 0.4.0 and of 0.5.0. They changed only
the probes in `benchmarks/timing`, the counted-work test and the documented figures. No person has
reviewed the timing protection. Brackets are 99.99% intervals of the median difference within a pair.

## The review of 0.5.0

**A measurable dependence remains.** At `e991936`, none of the benchmark's 26 probes found a difference in
200 heavy or 20,000 light pairs. But with 60,000 pairs, `directory` found a patient at the default limits
of codes: the vote was 17 µs [4, 29] slower. The same requests without the patient gave −5 µs [−21, 10],
and the kernel alone 11 µs [3, 20]. The analyst's own wait gave 16 µs [−11, 47].
[privacy.md](../docs/privacy.md#measured-bound) has the other results of that run, and what remains.

### Method

The review read the build, the planner, the kernel, the sampler, packing, masks, sealing, delegation and
the batch interval. For the kernel's CPU time, it copied the bytes of neighbouring stores into one buffer
in turn, so that both had the same physical pages, and mostly evicted the caches before each scan. A store
without the patient was the control. The host was a shared 32-core AMD EPYC at a load of 12 to 50.

### Findings

| | Finding | Evidence | Outcome |
|---|---|---|---|
| 1 | A row could have 100,000 codes, but the probe's patient had 200. The stated 2.8 ns per code omitted cache and branch misses. | `baedb04`: a vote 691 µs [531, 810] slower in 2,000 pairs, and significant in 200; 48 µs [−99, 204] without the patient. In the kernel, 200 codes of 250 bytes added 37 µs, and 40,000 keys that matched nothing 0.73 ms. | Reduced by a default limit of 2,000. It remains in older snapshots and under a higher limit: 57,000 codes gave 58 µs [27, 93] in 8,000 pairs at `e991936`, after 102 µs [−9, 198] in 4,000. |
| 2 | A stated 0.15 µs per row was the mean of a rare step. | One more chunk took 0.83 ms [0.71, 0.95], at one window offset in 4,096. | A random delay now follows costly scans. Checked by reading only. |
| 3 | One code that only one patient has shifted all ids, and so decided whether two keys share their path in the vocabulary's search. Instruction counts could not show it. | `53d82b0`: −692 µs [−725, −645] in the kernel, and −616 µs [−900, −436] in 800 pairs of votes. | Fixed by a random shift of the tree: −3 µs [−11, 7] at `abc5cc8`. |
| 4 | That shift was constant if a request had too much work for zones. | `92d4efb`: −327 µs [−377, −283] in the kernel. | Fixed: 4 µs [−22, 24] at `abc5cc8`. |
| 5 | A patient's own codes have entries in every block's directory, so their cost grows with the site. | `92d4efb`, 2,000 codes and 11 million rows: 74 µs [38, 109] in 9,000 pairs of votes. With prefetching (`abc5cc8`), 16 µs [2, 30] in 20,000, and 40 µs in the kernel at 55 million rows. | Such codes are now limited to 250. A request that also reads the patient's other postings still shows the 17 µs above. |
| 6 | A drafted schema chose the highest limit as soon as one row exceeded the default. | Found by reading. | Fixed. |
| 7 | Block edges are fixed, so a row without codes moves one row out of every later block. | `abc5cc8`, 29 blocks whose last rows have 1,000 codes with bitmaps: 36 µs [27, 55] in the kernel. | Remains. It needs contrived data. |
| 8 | The counted-work test passed with 4 of 12 planted leaks. | They were in decoded selections, the search of a wide axis, counts over that axis, and a constant window offset. | Fixed: all four fail now. |

### What showed no leak

| Subject | Check |
|---|---|
| Instructions | Callgrind on the installed AVX2 kernel at `abc5cc8`, for 21 probes on four stores: equal counts, except for up to 10 per matched code. |
| Packing, unpacking and an overflowing reply | Within 1 ns for 400 values, and 0.3 µs for 20,000. Sizes follow from the request. |
| Pooled masks | −1 ns [−31, 30] for 400 values. A roster refuses two sites with one exchange key, whose masks could cancel. |
| The sampler without its deadline | Larger against smaller noise: 11 ns [−10, 40] in 30,000 pairs. |
| Delegation | Three replicas that each drew about a third of the values: 56 µs [−240, 308] in 1,000 pairs. |
| The batch interval, and caches of validation | By reading. They use only requests, and times that the coordinator already sees. |
| One row alone in its cell | Within 26 µs on 3,000 rows. One of six variants gave 2 µs [0.1, 5], with a control of 1 µs [−1, 4]. |

A checkpoint's compression still takes 50 ns longer per statistic that has the patient.

### Changes to the probes

- `eea005b` changed `scatter` after it had reported a difference. That was right: on 3,000 rows the old
  pair differs by −636 µs [−1,092, −247] without the patient, and by −734 µs with it.
- `overrun` went with the deadline. Without one, it only repeats `postings` with more jitter.
- `own_codes` now has a patient at the limits. `own_prefixes`, `directory` and `shifted_ids` are new.
- A probe for finding 4 resolved only 0.9 ms, and was dropped. A counted test covers that finding.
- On 0.3.0, 60 pairs still find 33 ms in `blocks` and 5 ms in `scatter`.
- The heavy probes resolved only 0.4 to 8 ms on this host, so the counts are the better evidence.

### Wrong guesses

- A 16-byte shift of each block's second array looked able to add a cache miss per pattern and block. It
  gave 50 µs [−3, 124] on 11 million rows, which neither shows nor excludes it.
- The 65,536th code widens a build's sort keys. Three builds each way differed by less than their spread.
- One posting looked able to misalign the stores of 1,999 later ranges. It gave −0.5 µs [−1.7, 0.6].

### Not tried

Intel and ARM CPUs, a quiet machine, a real network, sites above 55 million rows, and schemas with several
codes columns. Nor did the review use statistics other than the median, which finding 2 needs, or a
coordinator that puts many scans of one patient behind one vote.

## The review of 0.4.0

The review read the path from a call's arrival at a site to its vote and its sealed reply, and the
build of a store. It then tried new pairs, in the kernel alone and on loopback networks. All figures
come from a 32-core AMD EPYC with a load average of 11 to 30, on 200,000 rows unless stated. Pairs ran
in random order, and brackets are 99.99% intervals of the median difference. On that machine, 200 heavy
pairs resolve about 1 ms of a vote, so smaller effects were measured in CPU time or in instructions.

### Findings

| | Finding | Evidence | Outcome |
|---|---|---|---|
| 1 | The noisy counts of codes had unbounded sensitivity. A row can have any number of codes, and each counts under every one of its prefixes. | One build cost rho 0.0013 for a patient with 200 codes and 0.033 with 1,000. With the prefix `ICD10CM:`, it cost 0.011 and 0.27. One patient with 40,000 codes changed a deadline from 43 to 30 ms. | Fixed by clipping each row. Recomputed from real builds with 200 to 40,000 codes: at most 3.1e-5. |
| 2 | An analyst could overrun the deadline without any load. It was divided by four threads even if the store had only one stripe to claim. Long patterns, a tally into one cell and the portable kernel also exceeded their allowances. | The fastest of five scans took up to 5.7 times its deadline, and 6.9 times with the portable kernel. Five of the eight probes that were checked overran. | Fixed, with little margin: `IN` lists and tallies into one cell still took up to 1.04 times theirs. `deadline_overruns_total` now counts overruns. |
| 3 | Thousands of `has_code` calls could read the same postings. | 2,304 calls on a patient's 200 codes added 1.4 ms [0.9, 2.0] of CPU time. | Reduced by a limit of 512 calls per code. See below. |
| 4 | The noise was drawn as soon as the scan ended, under the GIL. That stall of the event loop showed the scan's true end, before the deadline. | Found by reading. In one process, the stall moved by 0.9 and 4.4 ms in two runs. Both had the expected sign, and neither was significant. | Fixed: the noise starts at the scan's deadline, and has its own. Verified by reading. |
| 5 | The benchmark had little power, because its rows had one code each. | On 0.3.0, 2 of 18 probes found the leak with 40 heavy and 3,000 light pairs. `blocks` also missed it with 200 pairs. | Fixed with 24 codes per row. See below. |
| 6 | A long `IN` list had no allowance for the search of its intervals in each chunk, or for its parsing. | 20 lists of 8,000 values took 1.7 to 2.4 times their deadline. | Fixed: at most 0.67. |
| 7 | After the fix of finding 1, the deadline is too short where a few thousand rows have most of the codes. | A site of 2,500 rows with 200 codes each took 8.6 times its deadline. | Remains, and is documented. Private counts cannot detect such a site. |
| 8 | Clipped counts were truncated before the noise, which added up to 1 to the sensitivity of each. | Found by reading. | Fixed. |
| 9 | The counted-work test allowed any request with 256 `has_code` calls to differ by 3.3 million basic blocks, even if no pattern matched the patient's 200 codes. | Found by reading. | Fixed: without a match, the sequence of basic blocks must be equal. |

### The power of the checks

- On 0.3.0, 60 pairs now find a vote that is 34 to 39 ms slower in each of `blocks`, `segments`,
  `sort_index`, `maximum` and `nulls`, and 4.9 ms slower in the new `scatter`.
- Some probes are weak controls. In the kernel of 0.3.0, `aggregation` differs by only 35 µs, and
  `lines` and `compression` by nothing significant in 40 pairs. `sampler` found nothing in 3,000 pairs.
  A pass of those probes shows little, and the counted work is the better evidence for the kernel.
- The counted-work test failed for each of four planted leaks: skipping a code lookup, a comparison or
  an aggregation under an empty mask, and a branch on the vocabulary's size.
- That test compiles with `-O1`. So callgrind also counted the installed AVX2 and portable kernels, on
  neighbouring stores with the same noise and row order. In the 16 probes that match none of the
  patient's codes, the instruction counts were equal. The others added 4.4 to 9.4 instructions per match.
  Valgrind cannot run the AVX-512 kernel.

### What showed no leak

| Place | Check |
|---|---|
| Partitions and padding | Five Gaussian mechanisms with σ = 512 and sensitivity 1 cost rho 9.5e-6 per build. The noise comes from the operating system, so there is no key. Every choice is a function of the noisy counts, except with probability 1e-9 per count. |
| Histogram scatter and store forwarding | One row in its own cell, and all others in one cell: 13 µs [-397, 526] of 50 ms. |
| Alignment of postings and codes | One posting before 85,500 empty ranges: -223 µs [-668, 459]. 3,600 long patterns beside the patient's code: -47 µs [-288, 215]. Each had 40 pairs of builds of 5,000 rows. |
| Sampler | The padded keystream never ran out, for costs from 1e-9 to 1e5 in both units, and 1 to 60,000 values. |
| Narrow replies, pooled masks, message sizes, refusals, status, metrics, the audit chain's head and leader scores | By reading. No size or content depends on a row, and a site's metrics are served only to its own group. |
| Loopback, with the deadline | `blocks`, `postings`, `scatter` and `overrun`, with 200 pairs each. Every interval of the vote contains 0 and lies within 1.5 ms of it. |

### What remained in 0.4.0

[The redesign](timing-linear-work.md) removed the deadline and the noisy counts.

- **An overrun shows the patient's own postings.** Load, a CPU quota, a cold page cache or finding 7
  causes one. The table has the kernel's CPU time for 512 calls, on 5,000 rows, in 2,000 pairs.

  | The patient's matching codes | 1 | 20 | 200 | 2,000 |
  |---|---|---|---|---|
  | Added time | under 5 µs | 6 to 23 µs | 0.25 to 0.28 ms | 0.7 to 0.9 ms |

  The review could not detect this in a vote. Without the deadline, 200 codes gave 176 µs [-171, 468]
  in 1,000 pairs. On the site of finding 7, 2,000 codes gave 38 µs [-1,055, 1,314] in 1,200 pairs. Both
  intervals contain the kernel's figure, so a quieter machine or more pairs would probably detect it.
  Nothing limits the number of codes in a row, and repeating a request costs almost no budget.
- **Each build costs privacy that no ledger records.** Its noise is new, so the costs add up over
  publishes, and over the replicas that each rewrite an older store.
- **A checkpoint compresses saved draws.** One patient changed that by 3 µs for 50 statistics.
- **One edited row causes a `data_drift` refusal,** and one invalid row fails a publish.

The review did not try ARM or Intel CPUs, stores of millions of rows, groups of three replicas, or a
real network. It read the pooled masks, but did not time them.

### Wrong guesses

- The buffer of 256 postings looked able to break the bound of 64 basic blocks, when one posting fills
  it. The measured difference was 1 block.
- Finding 6 was first blamed on the linear search alone. A binary search left the overrun unchanged,
  because most of the time went to parsing the intervals.
- Writing the patient as the last row of the source did not keep the other rows' positions, since
  ingestion orders rows by a hash of the key. The test now chooses a key that sorts last.
