# A pooled margin that is pending through the upgrade and a drop keeps its cost (no fix is possible)

**Found by** an independent tester (a model).

**How it shows.** Version 0.5.0 admits a pooled request with a `margin`, the network is upgraded, and a site is dropped
while the request is still pending. The release has the old cost, and its interval can be wider than the margin.

**Claim.** No rule in a later version is right for every request that version 0.5.0 has logged.

1. Let request M ask for margin m, which costs c at n sites. Let request E state the cost c. Version 0.5.0 builds its
   `Admit` from the canonical definitions, which hold c and not m. It sets `site_count` for both, and logs no body.
2. The pending request and the digest of its idempotency key are derived from that entry, and the sites see only the
   definitions. So every stored byte is equal for M and E, and any rule treats them alike.
3. With t > 0, the total's variance grows by n / (n − t), so after a drop M can need a cost c' > c.
4. Charging c' makes E pay more than its analyst stated. Charging c makes M miss its margin. Refusing, or waiting for a
   retry, breaks the promise to both that a pending release finishes without the client, through an upgrade and a drop.

**What is done.** The release keeps c, which spends nothing that was not asked for, and its document states the true
interval. A retry with its key before the drop supplies the body, and then the margin is met. An equal margin that is first
sent after the drop gets that release too, since it may be a retry, and its estimate states the larger margin.

**Test.** The expected failure in `tests/coordinator/test_inherited_releases.py`.
