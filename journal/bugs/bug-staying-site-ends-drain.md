# A drop charged a pooled release twice if a site that stays was down

**Found by** an independent tester (a model).

**How it showed.** A site approved the drop of a healthy site, voted on a pooled release, and failed. The last approval
arrived while it was down. After 5 s the release started afresh, and a third site had charged 2 for one document.

**Cause.** The drain timed out whichever site was late. The proof in `bug-pooled-release-charged-twice.md` covers only a
late site that is dropped. The successor needs a site that stays anyway, so here the timeout gained no answer.

**Fix.** The timeout restarts while a site that stays is down, and pauses while any such site has yet to answer. The
last approval is still logged within 5 s, since a longer delay would block every change at the approving site. An entry
now lists the rosters that the leader has drained, and activates no other that would supersede a pooled attempt. So
each dataset drains by itself, and a proposal that overtakes an approval is drained too.

**Found on the way.** During a drain, each flush of the leader and each site event scanned all pending requests. Both
now use an index by roster, since a drain can last as long as an outage.

**Test.** `tests/coordinator/test_pooled_drain.py`, which now runs the real driver and sites. On a cluster of 40 sites under
load, with a site that stays down for over 12 s, the drop waited for it. A site then had 28,946 charges for 28,946 releases.

**Cost.** A site that stays, and withholds its commit of a pooled release, postpones a drop until it answers or is
dropped too. That release's `waiting_for` names it.

**Later fixes.** See `bug-drain-needs-logged-votes.md` and `bug-stale-postponement-blocks-drop.md`.

**What failed.** At first the timeout paused only while no dropped site was late too. A restored site postpones its vote,
so the prepare repeats, and each round trip to the dropped site counted. An independent tester (a model) added up to
100 ms of latency: the drain ended after 28 s, and the committed release was refused.
