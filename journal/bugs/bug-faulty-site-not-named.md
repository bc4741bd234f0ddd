# A faulty site stalls a release and is not named, or shifts a pooled total

**Found by** reading the code and the journal (a model). **Open.**

**A reply that does not decrypt** leaves the release pending after the sites have charged, and `InvalidReply` names
every site. A site's key is the XOR of all other sites' shares. So a flipped bit in any one of them gives the same wrong key,
and each share is pseudorandom to the coordinator. No code at the coordinator can attribute the fault from these replies.

A fix is possible, but it is a new protocol. A hash of each expected share in the reply would narrow the fault to two
sites, and double the part of the traffic that is quadratic in the sites. To decide between those two, one must prove its
X25519 secret for the pair, from which the masks of their published pooled releases also derive. It was not attempted.

**A shifted pooled total** cannot be detected. A site that adds d to its mask sends the same bytes as an honest site whose
noisy count is d higher. Only the site knows its rows, so any check that rejects the first also rejects the second.
A range proof could limit d, but not make it 0.

**Tests.** `test_invalid_share_names_only_its_sender` and `test_limit_wrong_mask_shifts_a_verified_total` in
`tests/protocol/test_trust_limits.py`. The first is expected to fail.
