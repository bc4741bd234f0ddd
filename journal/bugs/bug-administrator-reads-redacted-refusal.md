# An administrator could not read the cause of a refusal

**Found by** the fault test's checker. An administrator's poll got `snapshot_retired` with no site, and with the text
that hides another analyst's refusal. No released version had it.

**Cause.** If any site refuses a requester's name or purpose, the combined refusal is personal. Every other reader got
the redacted copy, although an administrator may read policies and quotas.

**Fix.** An administrator reads the last requester's refusal, and the redacted copy has the code `site_policy`.

**Wrong guess.** The code suggested a drop that had separated two requests.

**Test.** `tests/coordinator/test_requesters.py`.
