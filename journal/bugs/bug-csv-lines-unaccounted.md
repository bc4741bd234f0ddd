# Lines of a CSV file were dropped, swapped or counted as patients

**Found by.** Two independent testers (models), and the property tests.

**Symptom.** A second header in another order swapped columns, and a wider one dropped the first export.
A data row became a query's header. `Total: 60 patients` was a patient. A file that was cut inside a
quoted field loaded.

**Cause.** Everything above the best header was a title, and everything below it that was not an exact
repeat was a row.

**Fix.** Each line above the header must be recognisable as a title. A later record that names columns
is a repeat or an error. The key's name outweighs a query's other words. A few words among numbered
keys, a last row labelled as a total, a NUL byte and an open quote stop the load.

**Test.** `tests/store/test_misreads.py`, `tests/store/test_sql_misreads.py` and
`tests/store/test_load_properties.py`.

**Cost.** A real key without a digit among numbered keys needs `--exact-spelling`.

**What failed.** The first fix refused lines that resembled the rows below the header. It passed every
script, but lost rows in 16 of 400 seeds, where the layouts differed or no row followed.

**A row that looked like a title.** An independent tester (a model) lost the row `ICU 3,3` above the header `id,x`,
and another had the title `Q1-report,2024` refused there. Each line is a valid row under that header, and a possible
title, so no rule can load both files correctly. A line with the header's width, a key and one more field that fits
its column now stops the load, and the message gives both remedies. Above a wider header, both lines are titles.
