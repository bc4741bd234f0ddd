# A decision is final

## The problem

0.8.0 listed 38 open bugs around drops, restores and lost disks, and 7 of its last 100,200 simulator seeds failed. Eleven of the
bugs had one cause: an attempt on which every site had voted yes could still be refunded, continued under another id, or given
another payer. The coordinator charged at the publication, so everything that can happen between the votes and the document needed
a rule of its own: supersession, settlement, transitional rosters, holds, doubts, earlier payers and signed payers. Each fix added a case.

## The rule

`RecordVotes` charges every site's account and the payer's quota, and nothing undoes that. Every party that has missed the end of an
attempt then has one question, "is there a decision?", and the answer never changes.

| Event | 0.8.0 | Now |
|---|---|---|
| A drop, decided and per site | A successor under a new id, a redirect, and a later settlement with the dropped site | Closed as unpublished. The analyst gets a free request for the remaining sites. |
| A drop, decided and pooled | Held the drop, until `--abandon` | The same |
| A site's restore | Reserved each decided attempt "in doubt", with seven ways to end | Charges it |
| A floor passes a prepared attempt | Refunded, or charged if in doubt | The site asks |
| A coordinator's rollback | Each site's first commit of each draw named its payer | Decisions are sorted, and charged by the ordinary ledger |

The price: a drop now costs an analyst a second request, and a pooled release that a drop closes costs quota, which an abandoned one did not.

## Choices that the rule left open

**Where an unpublished release lives.**

| Option | Why not |
|---|---|
| It stays an open request with a flag | It holds its dataset's floor for as long as the site is gone, so every other site keeps up to 16,384 attempts in each checkpoint. It also blocks the scheduler, which waits for the first request's sites. |
| A new attempt once its sites are back | No second way to seal, but two more audit events per site and release, and a vote that a changed policy or an unpinned roster refuses. |
| **A record in the archive, and the repair's query for sealed values** | Chosen. The repair needed that query anyway, so it now only copies decisions, and one collector serves drops and rollbacks. |

**How a site finds its commit of a release.** By the decision's number, the records would be appended, which is cheaper than a random key. But
a release can have several attempts, and restored commits from before 0.6.0 have none. So each commit writes one record by release id.

**The repair.** The plan was to adapt the old repair and replace it later. Its payer logic rested on the earlier payers that each decision
named, which the new record lacks, so adapting it meant inventing another inference. Copying decisions was shorter. The first draft applied them as each
site reported. That is wrong if the only site with the first of two decisions on one draw reports last. Waiting for all sites in the leader would have
made one dataset's dead member block a site's other datasets, since a repair finishes per site. So the decisions are staged as records that sort
by `(epoch, decision_number, attempt)`, and the sweep that opens the dataset applies them.

Naming in each record the draws that it does not pay for would make the order irrelevant. After one site's rotation that is a list of 999
sites in every commit at each of 1,000 sites, so it was not built.

**Voiding votes.** 0.8.0 discarded a restoring site's votes in the leader's memory. A deposed leader forwards its last proposals, so its
`RecordVotes` could still arrive after the restore had read the decisions. `VoidVotes` is therefore an entry, and `RecordVotes` states the log
position at which its prepare left. The same test rejects the votes of an earlier leader, whose attempt the next one may have aborted.

**Stale reservations.** A floor used to refund in the same entry as the next prepare. Now the reservation stays for a round trip, and that prepare
could be refused for a budget that it fits. The site postpones such a vote, but only for older attempts, or two sites could wait for each other.
An old open attempt can hold the floor below a closed one, so a site also asks about all that it had prepared at a resume, an epoch or a new roster.
Asking about every attempt that has been prepared for a second would be simpler. With sites that vote hours apart, it would put 11 KB into each
status, or a computed 33 MB a second at 1,000 sites.

**The collector does not commit.** Its first draft sent the decision with its query. That query has no fence, so a delayed one could make a site
commit after it had reported to a restored coordinator. The query now only makes the site ask.

**A no vote after a rollback stays.** A delayed prepare can get a no from a site that has not noticed its rollback, on an attempt that is decided.
0.8.0 moved that vote aside. Now the coordinator closes the release as unpublished, and the collector shows the site its signature.

**A restore's cursor.** Every catalogue entry was decided before it was appended, so a ledger that has logged the catalogue's size has a yes vote on
each earlier entry: committed, or prepared and to be asked about. The site logs that size with each acknowledged position, and a restore reads only the rest.
The cursor is void after a rollback of the coordinator, which reuses the numbers.

## What the tests of others found

The simulator's model, the real-process tests and the recovery tests were each ported by somebody who had not written the rule.

| Finding | Cause | Change |
|---|---|---|
| After a rollback of both sides, a site with a total of 8 that had spent 5 had nothing left. | The sweep charged its account for the decisions that the other sites reported, and `site account --spent 5` lowered its total too. I had assumed that charging too much is always safe. | A decision that such a site does not report charges only its reporters. The site's view has the epoch of its lost time. |
| The next epoch charged such a decision everywhere after all, and also one that a dropped site had reported late. | My first fix compared rollback ids, which every epoch changes, and a charge at the reporters left no record. | A decision must be from the epoch in which the dataset last opened, or later. Restoring one backup twice still defeats that for a dropped reporter. |
| A deposed leader aborted a decided attempt, with no rollback at all. This is a hole in the design itself. | A drop lets the floor pass an attempt that the dropped site has yet to commit. The other sites then refuse its prepare, which the old leader took for a no vote. | A read barrier precedes every abort after a no. It costs a refusal one round trip within the coordinator. |
| A restore read its open decisions before a coordinator's rollback, and the catalogue after it, and missed one. | | Every page must have the same rollback id. |
| A site restored at a closed gate lacked its staged decisions; a repair of over a million events never ended; a drop before the sweep selected an older schema. | Staging is a third state, which each reader had to learn. | Each reads or skips the staged records. |
| One site's time of 2^62 broke the catalogue, and any site could ask for any decision's payer. | One reporter now suffices, where 0.8.0 took the minimum of all. | The leader's clock bounds the time, and only a release's sites get its record. |
| The simulator no longer detected a gate that opens early. | The rule for late records makes that look correct. | It now checks the reports directly. |
| A restore omitted a decided release (1 of 5,500 seeds). | The cursor's premise fails if the site lost a vote unnoticed, and the coordinator then recovers that decision from the others. | A site with lost time reads the whole catalogue. |
| 100 copies of an acknowledgement logged 100 entries. | Each message proposed its outcomes. | They are collected, and proposed once per flush. |
| A `Publish` of an undecided attempt failed an assertion, on every replica. | No leader proposes one, so I had asserted it. But a state machine must not stop for any entry. | It is logged as an error and ignored. |
| The 409 named no release, and the 503 no site. | | Both do. |

The first finding had another fix, which the design intends: the site's restore waits for the gate and then charges those decisions itself, so that
its steward states only what no site knows. That needs a stopped site to answer the repair, which still infers the registry from serving sites.

A drop's `request` is absent in one case that a successor used to cover: an older pin, and a later vocabulary that only the dropped site had published. The
remaining sites' network snapshot then has the later version. An explicit schema version in the pin will close that.

## Size

Outside `migrations`, `coordinator` went from 24,677 to 21,900 lines, and `site` from 10,549 to 10,300. Those figures include the move of the older rules.

## What is not built yet

- The record has `contexts` in place of a schema version and a site count, because the repair still infers schemas by digest.
- A stopped site lists no decisions, so a site's restore does not wait for the coordinator's gate. If both are rolled back, the site can lack a
  decision that the others report. That release must be sent again.
- Entries are still dispatched in four places, and the recovery state is still separate fields.
- Each repair run at a closed gate copies every lost decision again, and the collector logs a document as one entry. Both have expected failures.
- A random driver of 4,500 seeds left four untraced, all with a rollback of both sides: two lost a document, and two got no answer to a history query. That was before the fixes above.
- If a skipped site reveals a rollback after the gate has opened, its records pass as timely, and charge all of their sites. An epoch should record whether the gate was open when it started.
- A submission's `ValueError` still becomes `invalid_request`.
