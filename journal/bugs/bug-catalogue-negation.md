# The catalogue found a filter's negation

**Found by.** An independent tester (a model).

**Symptom.** `where=smoker` listed `NOT smoker`, and histograms by `smoker`.

**Cause.** It searched the text of the descriptions.

**Fix.** The index holds a digest of each AND-ed condition of each filter, and one filter must have all
that are searched.

**Test.** `tests/coordinator/api/test_request_forms.py`.

**Cost and alternatives.** Each replica rebuilds its index once. A condition that occurs only in a case
or under an OR is found by `search`, not by `where`.
