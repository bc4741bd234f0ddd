# A rollback made a demoted administrator an administrator again

**Found by** an independent tester (a model), with a real identity provider.

**How it showed.** A sign-in without a group demoted an administrator who also had a token. After the coordinator returned to old
disks or a backup, the token listed all analysts and had no quota. No operator had made the change, so nobody knew to repeat it.

**Cause.** Sites log the id of each revoked credential, and report those that the coordinator lacks. The role had no id.

**Fix.** Under rules version 3, each administrator's role has an id, which a demotion revokes (`registry/revocations.py`). It hashes
the token and the session of the latest promotion. If a lost demotion names the last administrator, the lost entries had promoted
another one. That account is then revoked, and the operator can reset its token.

**Options that failed on paper.**

- *One id per account.* A second demotion would count as already recorded.
- *A promotion counter.* It rolls back, so a later promotion would reuse an id that the sites hold as revoked.
- *An id from the identity.* The link can be lost with the demotion.
- *Revoke the id whenever it changes, as for a token.* A lost replacement of a token would then demote its administrator.

**A lost replacement hid the demotion.** The id hashed the token, so after a lost replacement the sites' id matched nothing, and the revoked account kept
its role for its next token. The id now hashes one secret per promotion, which a replacement or a revocation keeps. The upgrade gives one to an
administrator that is already revoked. The last administrator's id is discarded when a lost demotion revokes it, or every report would revoke its next
token too.

**What remains.** A demotion is lost if the disks roll back before any site has logged its id. The secret of an administrator that 0.7.0 had revoked
derives from the other tokens at the upgrade, so it changes if a rollback loses both the upgrade and an earlier change of a token.

**Tests.** The last five of `tests/coordinator/state/registry/test_sign_on.py`.
