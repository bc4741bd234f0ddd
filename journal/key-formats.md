# Keys have one format

**Problem.** A person with two rows is protected less. Version 0.6.0 folded keys through a list of spellings (quotes,
GUID hyphens, thousands separators, leading zeros, exponents), and refused two keys with one folded form. It found
summary rows by phrases in several languages, and by whether their keys could be counts or sums. Each review (by
models) found another spelling or phrase. The last was one person under both `7` and `Patient/7`. Folding also did
nothing for a join, where references among plain ids lost 20 of 30 rows.

## Options

| Option | Why not, or why |
|---|---|
| Add references to the list | The next prefix passes again. |
| Strip known prefixes | It changes the fingerprints of existing sources, and merges `Group/7` with `Patient/7` unless it lists resources. |
| One character set, and uniqueness without case, punctuation and leading zeros | `MRN7` and `7` both load, and so does `FY2024` among integers. |
| One fixed format, such as integers | UUIDs and padded record numbers are ordinary. |
| **All keys of a column share one format, which admits one spelling per key** | Chosen. It needs no list, rewrites no key, and also works where keys repeat. |

Only the last was built. A sample of about 200 keys proposes an RE2 expression, and every key must match it. With 14
formats, 12 respellings and 4 sizes, all 672 files with a repeated person are refused (`tests/store/test_keys.py`).
Fingerprints equal those of 0.6.0 for integers, padded keys and UUIDs. Validating 10 million Parquet rows took 3.6 to
4.3 s, against 3.6 to 3.9 s (three alternating runs, 3 threads, a shared machine).

## Wrong guesses, corrected in the design

- One rule, "the same length and case", would serve hashes, but it admits `TOTAL` among five-digit keys. So it applies
  only if at least half of the keys have a letter after a digit.
- A sample decides the padding. In `0999` to `11999` one key shows it, so keys that fail the first proposal join the
  sample for a second.
- Uniform references are harmless. They are as a dataset's key, but a column of `Patient/7` joins with nothing in a
  column of `7`. So references are always refused, and the error gives a pattern that extracts the ids. That pattern
  includes the ids' own format where they have one, since `[^/]+` would admit `007` beside `7` again.
- Any capture group of a pattern extracts the key. Then `(BOS|NYC)-[0-9]+` would merge each site's patients. Only the
  group named `key` does.

The property test found one fault: with `references`, a FHIR reference was reported only as missing from the other
table, with the advice to remove `references`.

## Costs and limits

- Keys of several formats, such as `case_1` and `control_1`, or in base64, now need `--key-pattern`. A bound snapshot
  id needs none, since its fingerprint decides.
- Two keys of one format for one person, such as `A7` and `B7`, cannot be detected.
- A summary row can have a count as its key. Only the labels `Total`, `Subtotal` and `Grand Total` are checked for that.
  `Gesamt,60` among integer keys, with all other fields valid, now loads, although 0.6.0 refused it. Testing whether
  the last key equals the count of the other rows was rejected: shuffled keys 1 to n do so once in n files.
