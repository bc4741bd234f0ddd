# `site erasure` missed a build in a moved directory

**Found by** an independent tester (a model).

**How it showed.** A publication was killed in a copy of the site's directory, which was then
renamed. `site erasure` printed "erased", and the rows remained.

**Cause.** A missing parent directory counted as an erased build.

**Fix.** A record is deleted only on evidence: the build itself is found and erased, or its tombstone
is found. A command renames its emptied build to the tombstone, which stays until every replica has
deleted the record. Otherwise the erasure fails and names the path, until it runs in the moved copy
or gets `--erased-machine`. Likewise, a replica's `stores` or `uploads` directory no longer counts as
empty if it is a dangling link.

**Test.** `tests/site/test_erasure_of_moved_builds.py`, `tests/site/test_erasure.py`, and
`test_dangling_link_to_the_stores_is_not_an_empty_directory` in `tests/site/test_stores.py`.

**Cost and limits.** Deleting a build by hand also needs `--erased-machine`. An empty
`.erased.publish-*` directory stays after a publication during which a replica was down.

**What failed.** The first fix trusted any directory at the parent's path, such as an empty mount
point. Recording the parent's inode number was rejected: file systems reuse it, and the build alone
can be moved.
