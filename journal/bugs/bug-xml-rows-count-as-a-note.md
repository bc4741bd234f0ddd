# A small XML export counted as a note

**Found by** an independent tester (a model).

**How it showed.** `export.xml` with other rows replaced a deleted `export.csv`, and was no drift. A search for the same
mistake showed that a load also skipped `north.xml` beside `export.csv`.

**Cause.** A file of at most 64 KiB was a note unless most lines had a delimiter or a digit. XML has no delimiter, and
can be one line.

**Fix.** A file with a data file's stem is a note only if it is plain text by its suffix. Any file in which one XML
element occurs over four times holds records.

**Test.** `tests/store/test_replaced_source_format.py`.

**Cost.** A configuration file in XML with a repeated element stops the load of its directory, with a message that names it.
