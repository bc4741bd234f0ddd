# Converting times and numbers without Python

**Problem.** The loader parsed each distinct text once, in Python. That assumes few distinct texts. With a time of day
every date is distinct, and a load took 20.6 s instead of 3.2 s. Inference of the date order parsed each text again.

## Options

| Option | Assessment |
|---|---|
| Arrow's cast or `strptime` | Each call reads one format, and a column can mix several. |
| Remove the time with RE2 | RE2 lacks the lookbehinds of the Python pattern, so the grammar would exist twice. |
| **Match once per layout** | Chosen. With its digits replaced by 0, a column has a few distinct texts. The Python pattern gives their fields' offsets, and NumPy reads the digits. The same code gives `timestamp` inputs their times. |

Only the last was built.

## Results

`site validate --threads 3` on a CSV file of 1 million rows and 7 columns, in seconds. Each cell has three runs,
alternating with 0.6.0, on a shared machine. The fingerprints are equal.

| Dates | 0.6.0 | Times split | Also plain numbers cast |
|---|---|---|---|
| `2024-01-31` | 10.5 to 11.8 | 11.0 to 12.0 | 2.9 to 3.2 |
| `2024-01-31 08:30:00` | 24.2 to 26.1 | 10.8 to 12.4 | 3.1 to 4.0 |
| `1/31/2024 8:30:00 AM` | 27.8 to 31.3 | 10.9 to 12.1 | 4.0 (one run) |

A file of 60 rows takes 1.1 to 1.5 s in both versions.

**Wrong guess.** Times were thought to be the only column with many distinct texts. The baseline's 11 s came from a
cost column with 500,000 values. Arrow now casts a number that has only digits and the column's known separator. The
test for typed floats then sends ties, null tokens and values outside the bounds to the exact parser.

**Side effects.** An error quotes a date without its time, so equal dates are counted together. A typed infinite date
was reported as `<value out of range: 2147483647>`; it is now `infinity`, which `--null` can name.
