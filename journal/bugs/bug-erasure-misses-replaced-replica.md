# `site erasure` succeeded while a replaced replica's old directory held the rows

**Found by** a trial of a deployment (a model).

**Cause.** Each replica checked only the directory that it runs from.

**Fix.** After every replica has confirmed, the command and each replica search their copies of the site's directory. Any
store or upload outside a running replica's directory must belong to a live snapshot. It is named and not deleted, since
an operator may have set it aside on purpose. A record made by `cluster replace` was rejected: it misses a directory that
was moved or copied by hand. A machine with no replica is searched only if the command runs there.

**Test.** `test_erasure_names_a_retired_store_that_no_replica_uses`.
