# A POST gets its document, but its idempotency key is no longer bound

**Found by** `python -m tests.faults.run --duration 30 --seed 7`, once, on an overloaded machine: another request with a
published release's key got `site_policy` instead of `idempotency_conflict`.

**Cause.** The coordinator's records show that the key's group was released five entries after the admission, and the release
saved 21 entries later. So it was refused, and a second analyst's equal request opened it again. A waiting handler reads the
release only when it runs, so it can miss a refusal between two such entries. It then answered 200. A retry with that key after
a rotation would have paid again.

**Fix.** Before a POST returns a document, it binds its key to that document's network snapshot, if the key was released. The
first fix did so only for the release that the call was admitted to, and left out a redirect.

**The case of 202.** An independent tester (a model) showed it with a paused follower (`ledger/unbound_key_second_charge`): the call
answered 202 from another analyst's request, and a retry after a rotation drew again. Such a call now gets the refusal that it missed. If a
drop has replaced that record with a redirect, the release is decided, and the key is bound to it. Admitting the call again was
rejected, since that would undo the analyst's own cancellation.

**A wrong guess.** That case had been dismissed as no bug, by this argument. Showing a waiting call every refusal would change nothing that a client can tell: the request was pending during the call, so the
history equals one in which the refusal follows the 202. In both, the key's request was refused at no cost, the other request
paid, and a retry is the key's first charge. The only way to keep the key would be to let a later publication undo a refusal's
release of it. Then an analyst who saw the refusal and retried after a rotation would get the old snapshot, against the
interface. The argument misses that the 202 came after the refusal, so the analyst was told that a refused request was pending. It does hold for a later
poll, and the API's page states that case.

**Test.** `tests/coordinator/api/test_missed_refusal.py`.
