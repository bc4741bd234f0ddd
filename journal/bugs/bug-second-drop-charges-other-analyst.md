# A split at a second drop charged one analyst for another's release

**Found by** an independent tester (a model). No released version had it.

**How it showed.** Two analysts' requests shared a pending release. One drop kept them equal, and a second separated
them. The first analyst's quota paid for both releases, both polls got `release_split`, and a refusal of either release
would have released the keys of both.

**Cause.** A successor copied its predecessor's sources without their senders. Every requester then counted as a sender
of every source.

**Fix.** A successor starts with no senders, and gets exactly those of its predecessors.

**Test.** The cases with `has_earlier_drop` in `tests/coordinator/test_split_requests.py`.
