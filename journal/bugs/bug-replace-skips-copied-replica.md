# `cluster replace` skipped a remote replica whose directory was copied

**Found by** an independent tester (a model).

**How it showed.** Every machine had the whole cluster directory, as the documents advise. After a replacement, a running
replica on another machine kept the old address.

**Cause.** The command took a replica for local if its `node.toml` was present.

**Fix.** It calls each replica that does not run from a local directory.

**Test.** `test_second_replacement_keeps_the_first` in `tests/recovery/test_outdated_addresses.py`.
