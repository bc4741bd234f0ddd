# `site erasure` missed a build in a moved directory

**Found by** an independent tester (a model).

**How it showed.** A publication was killed in a copy of the site's directory, which was then
renamed. `site erasure` printed "erased", and the rows remained.

**Cause.** A missing parent directory counted as an erased build.

**Fix.** The erasure fails and names the path, until it runs in the moved copy or gets
`--erased-machine`.

**Test.** `test_erasure_names_a_build_whose_site_directory_was_moved` in
`tests/site/test_erasure.py`.

**Cost and limits.** Deleting the whole copy also needs `--erased-machine`.
