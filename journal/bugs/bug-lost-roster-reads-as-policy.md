# After a lost roster change, new requests get `site_policy`

Found by the fault run, which failed `check_refusals_have_a_cause` in 9 of 24 runs. The checker had exempted the refusal by its text, which the
Python client's calls do not record.

**Cause.** The dataset opened once its members were repaired, although their logged views showed that they had unpinned the active roster.

**Fix.** The [gate](../gate.md) stays closed, and its 503 names the `network roster` command. A site can unpin the roster just after its report, so
its refusal is retryable too. The exemptions of the fault run and of the simulator are deleted.

**Test.** `tests/coordinator/recovery/test_gate.py`
