# The catalogue showed "0 releases" for text that it could not parse

**Found by** an independent tester (a model). `age ≥ 65` and an id of 8 digits found nothing, so the
analyst paid again.

**Cause.** The page discarded the filter's error and searched for words.

**Fix.** The page shows that error: in place of the count if no words match, and otherwise above the
results.

**Test.** `tests/console/test_pages.py`, in Chromium and Firefox:
`test_catalogue_explains_text_that_it_cannot_parse`.

**Cost.** None.
