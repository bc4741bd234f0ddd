# A coordinator's rollback revived tokens, sites and invitations

- **Found by** a review (tokens after an override) and an independent tester, a model (the rest).
- **Effect.** After an override, a revoked token bought a release. After a restore, a removed site
  connected again, and a used or replaced invitation admitted other keys.
- **Cause.** Only `backup restore` suspended anything, and only tokens.
- **Fix, for a rollback that the coordinator knows of.** A restore and an override both suspend every
  token and site, and revoke unused invitations. An override shows in the log as a jump of the term, so
  the next leader's first entry does this, and no token is accepted before it. The command's prompt is
  the operator's confirmation of the sites, less each `--removed-site`. It is applied through the log.
  A disk from before an earlier override causes no jump, so that entry also records the override.
- **Fix, for old disks on every replica.** Nothing at the coordinator can tell this from a reboot. So each
  revocation has an id, which the sites log and report if the coordinator ever omits it
  (`coordinator/state/revocations.py`). This also covers an operator who forgets a removal.
- **Options that failed on paper.** A counter at the sites can reach the same value again. A hash chain
  shows only that something was lost, so a late site would suspend the tokens that the operator had just
  confirmed. Refusing the sites that are in no roster would lock out those that hold lost releases.
- **Tests.** `tests/coordinator/test_revocations.py`, `tests/recovery/test_tokens.py`.
- **Cost.** After every override, an administrator confirms each token. Each revocation adds a log entry
  at every site.
- **Until the sites have reported,** a revoked credential worked at first. The coordinator now waits for them:
  see `bug-old-disks-look-like-a-reboot.md`.
