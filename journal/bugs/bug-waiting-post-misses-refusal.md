# A POST gets its document, but its idempotency key is no longer bound

**Found by** `python -m tests.faults.run --duration 30 --seed 7`, once, on an overloaded machine: another request with a
published release's key got `site_policy` instead of `idempotency_conflict`.

**Cause.** The coordinator's records show that the key's group was released five entries after the admission, and the release
saved 21 entries later. So it was refused, and a second analyst's equal request opened it again. A waiting handler reads the
release only when it runs, so it can miss a refusal between two such entries. It then answered 200. A retry with that key after
a rotation would have paid again.

**Fix.** Before a POST returns a document, it binds its key to that document's network snapshot, if the key was released. The
first fix did so only for the release that the call was admitted to, and left out a redirect.

**A wrong guess.** A call that misses the refusal and ends with 202 was first listed as the same bug, to be fixed by showing a
waiting call every refusal. That would change nothing that a client can tell: the request was pending during the call, so the
history equals one in which the refusal follows the 202. In both, the key's request was refused at no cost, the other request
paid, and a retry is the key's first charge. The only way to keep the key would be to let a later publication undo a refusal's
release of it. Then an analyst who saw the refusal and retried after a rotation would get the old snapshot, against the
interface. The API's page states the case instead.

**Test.** `tests/coordinator/api/test_missed_refusal.py`.
