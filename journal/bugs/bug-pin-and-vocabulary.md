# Pins and unpinned requests got each other's vocabulary

**Found by** an independent tester (a model), in a review of [the kept schema version](bug-drop-reverts-schema.md).

**Symptom.** After a drop restored an earlier roster, an old pin counted 200 for 100, and was charged again; an unpinned
pooled request got the older vocabulary's count. After a drop superseded a pinned release, the unpinned body counted 100
for 200. The drop of the only site that had approved a vocabulary no longer ended the other sites' refusals. The first and
the last were regressions.

**Cause.** With a kept version, network snapshots with the same rows can have different versions. A pin was replaced by
its equivalent, and an inherited form answered every equal body, without a comparison of those versions.

**Fix.** A pinned body is defined under its pin's version (`get_request_version`), and admitted on the equivalent as an
inherited form. An older inherited form answers only a request with the same definitions. An older pooled release answers
unless its cells or code sets differ. A drop keeps only a version whose vocabulary every member has approved.

A wrong guess: to compare pooled definitions without their mechanism. `sex <> 'male'` has another form after an extension,
so that would have charged a saved pooled count again.

**Test.** `tests/coordinator/api/test_vocabulary_versions.py`.

**Cost.** The document of such a pinned release names the newer network snapshot, whose id selects the newer version. To
repeat the release, send the original pin, [or one that the API returns](bug-returned-pin-selects-other-schema.md).
