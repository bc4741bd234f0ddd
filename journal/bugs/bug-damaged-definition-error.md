# A damaged definition raised an error that is no `ClientError`

**Found by** an independent tester (a model).

**Symptom.** Of 1,360 documents with one replaced byte in an event definition, 224 raised the query package's `InvalidRequest`.

**Cause.** The client decodes a definition after the document, to name its values or to derive a table, and converted only the first errors.

**Fix.** All three steps raise `UnsupportedFormat`.

**Test.** `test_damaged_definition_raises_a_client_error`. **Cost.** None.
