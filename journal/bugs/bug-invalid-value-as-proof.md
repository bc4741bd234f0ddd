# An invalid value, a token or a sample decided how a file was read

**Found by.** An independent tester (a model).

**Symptom.** One `31/04/23` swapped the day and year of 366 rows. The token `-9.9`, a mantissa
`1.500E+02`, a Parquet binary string, or a first batch without a comma multiplied numbers by 1,000.

**Cause.** Any single text of the first batch was proof, and the absence of evidence selected the point.

**Fix.** A separate pass collects evidence from all valid values that are no token. Each rejected date
order must fail on a tenth of the distinct dates, or a quarter where the year's position is at stake,
because an impossible date in one order is a valid date in another. An inferred convention decides only
ambiguous values. Binary is text, and a mantissa has no thousands separator.

**Test.** `tests/store/test_misreads.py` and `tests/store/test_load_properties.py`.

**Cost.** A CSV file is read three times. For 1 million rows of `benchmarks/load.py`, the CPU time of
all of this version's changes to loading, as medians of three alternating runs on a busy machine: CSV
5.8 to 8.1 s, Parquet 3.4 to 4.0 s, and through `--sql` 9.5 to 10.4 s and 7.0 to 8.2 s. A file whose
only proof was a token now needs the option, including the control case of the tester's script.

**What failed.** Excluding tokens and out-of-range values is not enough for dates: `31/04/23` is a valid
2031-04-23. The test that a later block must obey the first block's order described the sample. Its
replacement checks that a later block withdraws the proof.

**A stray separator.** One `2,5` still multiplied 6,000 values such as `1.250` by 1,000, and a test even
expected that. The proof now needs two rows, and one per 20 ambiguous rows. A larger share would refuse three
decimal places without trailing zeros, of which a tenth are proof. Two tests got more proving rows.
