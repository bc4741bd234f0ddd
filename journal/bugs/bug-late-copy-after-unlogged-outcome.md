# A late copy of a call took effect after an outcome that was not logged

**Found by** an independent tester (a model). A revocation got 404, the analyst was created, and a late copy revoked the
new token. A repeat got its saved document, a site rotated, and a late copy was charged for a new release.

**Cause.** Only the log remembered a `Call-Id`, and the API decides some outcomes without it.

**Fix.** Before it answers, the API logs a `RecordOutcome` for each 400, 404 and `idempotency_conflict` of a write, and
for a repeat that has neither a key nor a pinned snapshot. The first fix logged a failed `GET` too, which an independent
tester (a model) found.

**Test.** `tests/integration/test_call_copies.py`.

**Cost.** Those calls take a replicated write, and leave a record. The Python client's repeats have keys, and are unchanged.

For the other statuses, see `bug-late-copy-after-revocation.md`.
