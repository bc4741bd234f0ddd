# A code declaration made a saved release's request invalid

**Found by.** Two independent testers (models).

**Symptom.** After an extension added `system` to one of two `code` columns, each repeat of a saved `union` of their
tables got 400.

**Cause.** The latest declarations validate requests on every schema version, and a union keeps only columns of one
system. The exemption for an admitted release covered only codes that can match nobody.

**Fix.** If the declarations make a request invalid for any reason, the parser canonicalizes it under its version's own
schema, and accepts it only as a repeat of an admitted release. The first version did so only if the request had no form
under the declarations. With a second code column in both tables it has one, on the wrong column, and still got 400.

**Rejected.** Ignoring such a system in the union: that changes the order of events, so replicas of two versions would
compute different values for one draw.

**Test.** `test_code_declaration_keeps_a_saved_request_valid` in `tests/coordinator/api/test_repeats.py`.
