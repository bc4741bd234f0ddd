# Followers call a slice of the sites each

## Problem

In 0.4.0 the coordinator's leader sent 2,000 calls per round to 1,000 sites, and received as many replies. p50
was 905 ms at 2 releases a second, and 13.7 s at 50 ([wide-network.md](wide-network.md)).

## Choices

These were decided by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| What a follower does | It sends a slice's calls, drops duplicate replies and joins the rest. The leader counts the answers and resends, to under 3% of the sites. | Followers that resend and count. The leader needs each site's position anyway, and a follower would resend with an old one. |
| A paused follower, across a site's rollback | Each site leader has a random nonce. A relayed reply counts only if the leader knew that nonce before the round. | The site's term, which a rollback repeats. A time limit, since safety would then depend on timing. |
| Many late sites | At most 128 resends per timeout | Resending through the follower, which never ends if its paths are broken; a test showed that. |
| Sharing the assembly | Sites seal a batch in parts, and each follower opens some. | Sending every ciphertext to every follower: half as much traffic again. |
| Shares that are linear in the sites | Not built | Threshold BLS needs new roster keys, and 1,000 pairings per batch at the coordinator. |

The nonce has a price. While followers send the calls, a site's change of leader costs one more round trip,
because the new leader's answer to the call that a replica kept does not count.

## Measurements

1,000 sites of three replicas and 2 billion rows, on 39 machines of 8 cores, with the reference round trips and
failing calls. The requests were light, over plain HTTP, and not checked. Each cell is one run of about 10 s,
and gives p50 / p99 in ms. All commits also contain other changes, such as the one that keeps a loaded leader.

| Commit | Coordinator machines | 2 a second | 50 a second | 100 a second |
|---|---|---|---|---|
| 0.4.0 | 5 | 905 / 1,353 | 13,696 / overloaded | Not run |
| `636f0d2`: slices | 5 | 454 / 653 | 991 / 1,811 | 2,292 / 5,916 |
| `4319cfb`: the order leaves with the commit | 5 | | 999 / 1,562 | 3,289 / 6,331 |
| `78fe007`: digests and parts | 4; one was lost | | 1,307 / 2,419 | 1,886 / 3,475 |

These are the leader's medians, in ms:

| Commit, rate | Wait for a batch | Prepare | Commit | Assembly | Publication | Prepare call, bytes |
|---|---|---|---|---|---|---|
| `4319cfb`, 50 | 122 | 266 | 225 | 272 | 11 | 7,670 |
| `4319cfb`, 100 | 214 | 944 | 600 | 923 | 11 | 9,674 |
| `78fe007`, 50 | 134 | 368 | 397 | 171 | 51 | 2,439 |
| `78fe007`, 100 | 157 | 483 | 447 | 322 | 53 | 4,321 |

- **Wrong guess:** that definitions fill a prepare. They take 145 bytes per release; the 1,000 snapshot ids took
  5 to 6 KB. A network snapshot that every site has recorded now travels as its digest.
- A release has about 100 ms of signatures to verify, and one follower verified a whole batch. Hence the parts.
- **A fault found by reading:** a collector kept replies for 3 s before their order. One late site then made
  each follower fail in turn, and left all the work to the leader. The order now leaves with the commit.

## Three replicas and few sites

With one core per coordinator replica and 24 sites, a drain gave 342 to 354 releases a second, against 380 to 437
in 0.4.0. The two followers were saturated, and the leader was a third idle. So the leader was given the prepares
of such a network again. Of three alternating pairs of runs at 32 sites, two ran on a contended host: one run
without the change timed out, and both runs with it were slower at 700 a second. The quiet pair gave 293 releases
a second without the change and 317 with it. That is too little evidence, and the change was not kept.

## What bounds 100 a second

The target, a p99 of 1 s, is missed.

| Resource | Load at 100 a second |
|---|---|
| Site machines, with 77 replicas each | 56 to 80% busy on the two sampled; about half of that does not depend on the rate |
| Each follower's link | 200 Mbit/s in both directions together, with 1,000 to 2,700 retransmissions a second (`4319cfb`). Shares alone are 115 Mbit/s. |
| The leader's link | 430 Mbit/s: documents of 96 KB, to four followers. Signatures are two thirds of a document. |
| Verification | 10 cores, of the followers' 32 |

A round waits for the slowest of 1,000 sites, and the median site answered in half of a round's time. More followers
divide the shares and the verification, but each adds 77 Mbit/s to the leader's link. Doubling the coordinator
machines was not measured.
