# A mistyped look-back became another cohort after a reload

**Found by** a trial in a browser (a model).

**Cause.** The builder's draft is its design. Negating `2 years` gave NaN, which JSON stores as null, or "no limit".
An empty required number was stored as absent, and came back as its default.

**Fix.** An integer field yields a number only if it is valid, and otherwise its text. An invalid window is stored as
typed, under a field that the API refuses. So the draft of an invalid form is never a valid design. Every field is
checked at once, and the checks of order that only the API made run in the form too.

A second draft format, with every control's text, was rejected: each editor would need two readers and two constructors.

**Also.** An attrition step's note called a missing value "kept" whenever its removal was not certain. It now has three
cases, and names the columns that decide.

**Test.** `tests/console/test_cohort_drafts.py`, `tests/console/test_coverage.py`.
