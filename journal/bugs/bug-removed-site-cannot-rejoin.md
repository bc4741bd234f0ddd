# A removed site that had replaced its keys could not rejoin

- **Found by** an independent tester (a model).
- **Effect.** `site init` refused the new keys, and `network update-site` refused the removed site.
- **Cause.** A name with a history accepted only its registered keys, and a join sent only the newest.
- **Fix.** A join also lists the public keys that the site has replaced. They are no proof of identity,
  and need not be: the invitation authorizes the join, and the check only stops a join from the wrong
  directory. A roster that still lists the old keys is proposed again, for every steward to approve.
- **Test.** `test_removed_site_joins_again_with_replaced_keys`. No cost.
