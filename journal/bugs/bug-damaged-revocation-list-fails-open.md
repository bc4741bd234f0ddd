# A replica without its revocation list accepted revoked certificates

**Found by** a reviewer (a model).

**How it showed.** With a truncated or unreadable `GROUP.crl`, a replica accepted a revoked `admin` certificate until a
peer sent the list again. A persistent `EACCES` on a site's list instead restarted a coordinator replica in a loop.

**Cause.** A damaged list counted as an empty one, and any other read error escaped from an event loop's callback.

**Fix.** The replica refuses every certificate of that group. It reads the file again four times a second, and asks its own
group's other replicas. Any one of them may be an impostor with a revoked certificate, so those that answer must be a majority
of the group. Until then, no received list overwrites the file. The file now starts with a checksum, because a flipped bit and
an intact list of a dropped authority both fail the signature. A command fails if the list in its own directory is damaged.

**Rejected.** Refusing to start: a replica with a damaged disk must recover by itself. Trusting the copy in the group's directory:
on a machine that only runs a replica, it is outdated. Trusting the other group's copy: a site does not trust the coordinator.

**Tests.** The three tests of damaged and unreadable lists in `tests/recovery/test_certificates.py`, two of them on running
clusters, and `tests/cluster/test_revocation_cutoffs.py`.

**Cost.** In a group of three, recovery needs both peers. A group of one needs the operator.

**Files of version 0.5.0** have no checksum, and at first a flipped bit in one went undetected. Each authority's subject is unique, so such a
list now counts as damaged if it is malformed, names a trusted issuer, or verifies once its issuer is corrected. A test flips every bit.
Damage to both the issuer and another field that leaves the list well-formed still looks like a dropped authority.

A tester (a model) then saw `cluster restart` pass such a damaged file, and the restarted replica refuse its peers. The check before a
restart or a backup verified checksums only. It now calls the same function as a start, with the group's authority. A coordinator's
copy of a site's list is checked by its checksum, which the first start adds. The test is `tests/recovery/test_damaged_legacy_list.py`.
