# A drop never draws again

## Problem

In 0.6.0 every request that waited for a dropped site was answered under the new roster. A per-site attempt kept its
draws. A pooled one, one that had not started, and one with no site left were drawn again. That had three effects:

- A committed pooled release was charged twice if the dropped site stayed down for 5 s.
- The new roster can have another schema or site count, so the coordinator stored up to 16 bodies per request, its
  leader canonicalized them again, and one release could become several (`release_split`).
- The wait for committed pooled attempts lived in the leader's memory, with two timeouts and a rule for whose delay
  counted against them (190 lines). Each fix added a case.

## Options

| Option | Result |
|---|---|
| Refund a committed pooled draw | Unsafe. The dropped site can still commit, which opens the first draw, so the coordinator reads two draws for one charge (`tests/simulation/test_pooled_drop.py`). |
| A longer timeout | Moves the second charge, and keeps every special case. |
| Refuse undecided requests in the drop's own entry, and settle all their sites later | Not built. It reuses the settlement of dropped sites, but stores one item per request and site: 8,192 requests at 1,000 sites are 8 million. Admission must also stop until they are settled. |
| **Withdraw** them: log the cause, abort at the sites that stay, then log the refusal | Chosen. It is the ordinary abort round, so it is batched, and the budget is free only when the sites have refunded it. An epoch uses the same mechanism. |

`Request.is_decided` is now a logged fact, and the hold follows from the replicated state alone: a roster does not
activate while a decided attempt would lose a site and can have no successor. There is no timeout and no entry for the
activation; the entry that publishes the last such attempt activates the roster.

## Wrong guesses

- The first plan postponed undecided pooled attempts while a drop was held, as 0.6.0 did. Without a timeout that can
  deadlock: after a change of leader, a postponed heavy attempt can occupy its analyst's only slot while the decided one
  is queued behind it. Those attempts would be refused at the activation anyway, so the entry that logs their votes
  withdraws them. That also closes the race between a drop and votes that are already being replicated, with no check
  in the driver.
- A decided per-site attempt whose sites are all dropped looked like a separate case. Refusing it would leave a refused
  request charged. It has the pooled attempt's property, no successor, so one rule covers both.
- The stored bodies had a second use: the catalogue returns one when the canonical form is too large to be a request.
  An admission therefore still logs its body if its definitions exceed 64 KiB, and otherwise only a digest, which
  selects a target in redirects that 0.6.0 wrote.

## Costs

- The drop of a healthy site now refuses the requests that are undecided at that instant. 0.6.0 answered them without
  the site, which the analyst had not asked for.
- A site that dies between the decision and its commit needs `network roster --abandon`. The decision waits while any
  member is known to be down, so that window is the 3.5 s in which a silent site still counts as up.
- A 0.6.0 redirect that depended on the body answers only the bodies that it recorded. Another spelling gets
  `roster_changed`.

## Old logs

The earlier rules are in `coordinator/state/legacy`, as subclasses that the machine uses until the first entry of a new
leader. The logs of 600 runs of 0.6.0's simulator (80,709 entries) replayed with equal records from every sampled checkpoint.
