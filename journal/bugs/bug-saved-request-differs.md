# The body from `/request` was charged again, or refused

**Found by.** Three independent testers (models).

**Symptom.** For `constant_condition = exists(labs)`, the body was another statistic, with a second charge. For
`<> '9999-12-31'` it got 400, and for a chain of 55 definitions or a condition of 60 KB it got 413.

**Cause.** The body is rendered from the canonical form, and nothing checked it. A test of a condition against a literal
compiles to no node, a bound beyond the calendar has no literal, and values that are used once were inlined at any depth.

**Fix.** The compiler is frozen, so the renderer writes `= (0 = 0)`, compares days since 1970, and names a value at depth
12. `format_request` then canonicalizes its own body. If the definitions differ it returns the admitted source, which is
now kept for every release with events, or else 413. It renders under the release's own schema version, which after a
drop can be later than its network snapshot's.

**Cost.** The source in each event release's log entry and record, and one canonicalization per call.

**Test.** `test_saved_request_of_an_unusual_condition_has_the_same_definition` and the next test in
`tests/query/test_event_requests.py`. A run of 12,963 random statistics needed no source.
