# The catalogue's `where` missed conditions on events

**Found by** an independent tester (a model). The second case was found while fixing the first.

**Symptom.** A release with `descendants`, `exclude` or `mapped` was not found by a filter that lists the same codes. And `exists(labs)`
did not find `exists(labs) AND exists(drugs)`.

**Cause.** A search compared the digest of one derived column. That column merges all of a filter's conditions on events, and its digest
covers each code set's spelling.

**Fix.** A search entry also has a digest per condition, in which a code set counts only by its expansion (`event_conditions.py`).

**Test.** `test_search_finds_each_event_condition_by_its_codes`, which replaces the expected failure. On real processes, `count(labs) > 2`
found a release of 0.7.0 that has a second condition.

**Cost.** The entry of a builder's release takes 0.3 to 1.1 ms in a worker, which now decodes its forms twice. Each replica builds its index
again after the upgrade.

**Left.** A search has 2,000 characters, or about 200 OMOP concepts. Reading `has_code(d.code, '10')` as that code's descendants would list
releases that do not imply the filter, so a larger set needs a new parameter. A set that is joined to another test of its column can
also have another form than the listed codes.

## Attempts that were undone

| Bug | Attempt | Result |
|---|---|---|
| The catalogue shows generated names. | Write each definition in place of its name. | The titles of 8 analyses of two minimal designs had 102 to 2,695 characters, and 6 exceeded the limit of 120. The analyst's own names are not part of a release, which several analysts can share. |
| An estimate misses an answer among several statistics. | Also index each statistic as a question. | The expected failure passed. A release of 50 statistics wrote 107 records instead of 57, and took 0.65, 0.68 and 0.91 ms in the state machine instead of 0.41, 0.45 and 0.61. That slows every first-time release of several statistics, and serves only requests of one. `more_precise` would also lose its documented meaning, by which the builder reads the release's statistics in order. |

`test_title_has_no_generated_name` and `test_estimate_names_an_answer_among_several_statistics` are expected to fail.
