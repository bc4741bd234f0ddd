# A saved release's request got 413

**Found by.** An independent tester (a model).

**Symptom.** The request of `zip <> '00000'` listed the 9,999 other values.

**Cause.** It printed the canonical set, without the schema.

**Fix.** `query/compact_format.py` writes a large set as the cheapest mix of spans, exceptions and listed
values.

**Test.** `tests/query/test_request_format.py`.

**Cost and alternatives.** The complement alone does not suffice: `zip < '10000'` has 10,000 values on
each side. A filter that was itself close to a limit can still exceed it when written again.
