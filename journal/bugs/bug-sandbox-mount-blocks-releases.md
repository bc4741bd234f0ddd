# A sandbox's bind mount stopped releases after the export was deleted

**Found by** an independent tester (a model).

**How it showed.** The export was deleted, and a directory above it was then bound onto itself, as
`ProtectHome=read-only` and `ReadWritePaths=` do. Releases waited until `site unwatch`.

**Cause.** Every added or removed mount above a deleted source failed the check, although this one hides nothing.

**Fix.** Only mounts that affect a lookup count: neither a directory that is bound onto itself, nor a mount that
one at an ancestor directory hides. Hiding the source's volume therefore counts as unmounting it.

**Test.** `test_binding_a_parent_onto_itself_matters_only_if_it_hides_the_volume` in
`tests/store/test_source_mounts.py`.

**Limits.** `PrivateTmp=` does hide a source in `/tmp`, so that still needs `site unwatch`.
