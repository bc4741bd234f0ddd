# A copied directory invalidated the original's witness

**Found by** an independent tester (a model). A failed start of the copy left the original untrusted at its
next restart.

**Cause.** Both use one witness path, and the copy wrote it before binding its port.

**Fix.** A replica locks its witness file.

**Test.** `test_copy_of_a_running_replica_cannot_overwrite_its_witness`.
