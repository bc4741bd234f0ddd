# A read error made `replace-authority` discard the old key

**Found by** an independent tester (a model), in a sweep of injected errors.

**Cause.** `add_authority` works without the old key, and took every `OSError` for a missing file. It then overwrote
the file with the new key alone.

**Fix.** Only `FileNotFoundError` means that the key is absent, and the key is read before anything is written. An
operator whose key file stays unreadable moves it away first.

**Test.** `test_read_error_does_not_discard_the_key_of_a_replaced_authority` in
`tests/cluster/test_interrupted_commands.py`.
