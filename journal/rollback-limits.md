# Which limits of a rollback are necessary

Each argument gives two histories in which a party has the same bytes and receives the same messages, but should act differently.

## Old coordinator disks

**A revoked token reads while every site that knows of the revocation is absent.** In history A the power fails at time t, and the
coordinator returns before its sites. In B the disks are copied at t, a token is revoked, and the copies boot before the sites. A saved
release needs no site, so A must answer that token. B has the same bytes, so it answers too. Refusing both would make every power failure with
one site down an outage of all reads. The token gains only releases that are already published. The same pair shows that a repeat can return
the saved release of an earlier snapshot.

**An administrator's change waits for every member's report, or for `confirm-sites`.** A revocation must work while any sites are down, so any
one site S can be the only one that has logged it. Take A and B above, with an administrator's token and only S absent. A change that B
accepts, such as a new token, outlives the report of S. So A must wait too. A site that has never started is no exception, because disks from before
its first start are the same bytes. Only the operator knows which history it is.

We considered accepting the changes, and undoing them if S reports a revocation. That needs an inverse of every command, and a raised quota
may be spent by then. We also considered confirming a revocation only once a majority of sites has it, so that a majority's reports would suffice. A
leaked token would then stay valid during an outage of half the sites.

**A drop of an absent site waits for `confirm-sites`.** In B the other sites are on old disks too, and S holds the only trace of their charges.
A drop would let them spend those again, which [happened](bugs/bug-drop-ends-cold-start.md). The drop still needs nothing from S.

**A site outside the roster holds the only later position.** In A the power fails, and that site is absent. In B the disks are copies, the lost
entries moved a dataset to that site, and every member is on old disks too or heard nothing since. The coordinator and its members have the same
bytes in both. A must serve, because a drop exists so that an absent site delays nothing. So B serves until that site connects.

## Two documents for one request

A request is decided on sites a, b and c, and a and b have committed. The coordinator reboots while c is absent, and the operator drops c. In
history A the power failed, and c never returns. In B the disks are copies, and the lost entries published the document, which a client has read.
Until c connects, the coordinator, a and b have the same bytes in both. A must end the request (P7), and cannot refuse it, since a and b have paid
(P4). So it publishes the successor without c, and B does too. When c connects, B must return the first document (P2). A power failure after c's
commit has the same bytes again, so it returns that document as well.

This is a trade-off against latency, not an impossibility. The argument holds only for a commit of two rounds, in which no site hears of a publication before a client does. Two other designs avoid the case:

| Design | Why it was not chosen |
|---|---|
| Show a document only once every site has logged a later position. | Then a and b tell A from B. But every release would need a third round, with a sync at each site, and a site that fails after its commit would hold a finished release. |
| Make the operator abandon such a request, as a pooled one. | The analyst is refused after a and b have paid, and the refusal still becomes a document when c returns. |

Both documents have the same draws of a and b, and nothing is charged twice. A rollback that loses the drop itself is
[another case](bugs/bug-repair-publishes-superseded-release.md), and has one document.

## Information that no party holds

| Limit | The two histories |
|---|---|
| A coordinator conceals a site's rollback, or it and every site of a release are on old disks. | A network that was switched off at the time of the copies, and one that ran on. A site hears only the coordinator, and must serve in the first. |
| A saved release is refused after its lost rows are retired. | None: its values are a function of rows that no longer exist. The charges stay, because the site cannot tell whether it had sent its sealed reply. |
| A dropped site pays for a decided attempt that it never committed, after a reboot of both it and the coordinator. | The power fails before the commit arrives. Or both disks are copied then, the release is published, and the copies boot. The other sites have committed in both, and hold no later log position. A refund in the second would let the site spend a published draw's cost again. Like the two documents, this holds only for two rounds. |
| A restored site pays for a decided attempt that every other site has committed, if the coordinator then loses it or the operator abandons it. | The site is rolled back just before the commit arrives, or just after it has sent its sealed reply. The coordinator's leader then fails, so no log has that reply. In the second the values can be opened, so a refund would let them be spent again. |
| A site and the coordinator lose the same interval, and no repair has read that site in between. The steward must state what it spent, the site refuses draws until then, and that interval's settings are lost. | Both fail before the site's commit or its steward's change, or after it. Other members never see its settings, and datasets without those members leave no trace at all. Serving at once would overspend in the second. |
| A request that an epoch aborts pays quota for the draws that some sites had committed for it, while its last site is absent or restored. | The last site's commit is lost with its disk, and the analyst has the document. Or that site never committed. The coordinator sees the same commits. A free first case would let the quota be spent twice. |
| A steward's unconfirmed change is missing after a site's rollback. | One in which it happened, and one in which it did not. The coordinator had not logged it. |
| A restored group trusts a replaced authority. | The backup is the same with and without the later replacement, so the command asks. This holds only until a peer that knows of the replacement connects. |
| A request that was open at the upgrade is refused by a restored site. | The site had voted yes, or a cheating coordinator says so. Version 0.5.0 logged no signature that separates them. |
| A release gets 404 if the backup predates its dataset and the invitation of each of its sites, until one of them is invited again. | The backup is restored after an idle time, or after new sites have published on a new dataset. No site that the backup names has heard of them, and the new sites can be down. In the first history an unknown id must get 404, since a client resends a lost request only then. This covers only the time until such a site tries to connect, so the limit is listed as an open bug. |
| A release is gone if a member never returns, or has lost its draws and its rows. | The document needs that member's values and signature, which no other site receives. |

## Limits without such an argument

These are choices. A design exists that removes each, and was not built. This file had claimed the last five as necessary, until an
independent tester (a model) read the arguments.

| Limit | What would remove it |
|---|---|
| A commit that a site's restore copied has no margin's site count. | Signing the whole decision for a restore, not only each draw's payer. A commit from before 0.7.0 has no such record anywhere. |
| A cheating coordinator can present a setting that the restored site had signed and withdrawn. | A second party that stores the site's position. The site alone cannot tell that history from one without the withdrawal. |
| One site can add a schema version or a dataset in a repair. | Signing each schema and lineage when it is offered. Sites hold unsigned ones from earlier versions. |
| An attempt gets a retryable refusal after a site's rollback, at no cost, although that site would now accept it. | The coordinator starts the next attempt itself. |
| A former coordinator leader's delayed call charges a rolled-back site. | The site waits for an acknowledgement of a fresh nonce before its first call. |
| Refusals and actors are missing from a restored site's audit trail. | Copying the coordinator's logged refusals, and sending it the actors. |
| Later analysts, quotas and idempotency keys are gone after the coordinator's restore. | Storing them at the sites. |
| After a rollback, the analyst of a cheating coordinator's commit pays for a shared draw that another's attempt was the first to decide (`test_unsigned_commits.py`). Quotas hold only under an honest coordinator. | Recording the order in which a site received the signed commits, or decisions that name the payers of charged draws. |

## Arguments that a review refuted

An independent tester (a model) showed that these are no necessity, although this file had claimed so. Each is an
[open bug](../README.md#known-issues), with an expected failure in the named file.

| Bug | Why the argument fails | What a fix needs | Test |
|---|---|---|---|
| Reported charges are too low while a gate is closed. | We argued that a power failure must report its accounts. But 503 is correct in both histories. | Responses that can omit the charges, and clients that accept them. | `tests/recovery/test_cold_start.py` |
| A release that a site and the coordinator both lost gets 404. | We argued that publishing it would break P1 if the site had not committed. But the site can commit now, since other members prove the decision. | A repair that starts a new, charged attempt, after the steward's account, which already includes that cost. | `test_double_rollback_bugs.py` |
| A restored site asks for an account although the coordinator had been repaired from it. | The coordinator then has every charge, and knows that. | A signed statement of the position up to which each repair read the site. The site compares only `rollback_id`. | `test_double_rollback_bugs.py` |
| A site asks for an account if the coordinator is rolled back just after its restore. | We compared a history that was read from the lost log with one from the restored log. The site received different messages in those. | Proof that the log which the site read was not itself on old disks, without a later acknowledgement. | `test_double_rollback_bugs.py` |
| A restored site pays for a lost attempt that another site never committed. | The argument assumes that every other site committed. Otherwise nothing can have been opened. | That site's signed denial, sent to the restored one, as after a drop. | `test_in_doubt_floors.py` |
| A request that an epoch aborts pays quota for a draw that sites committed only for another release, or although a site denies its commit. | The argument covers only its own commits, with an absent last site. | A repair that chooses payers among the releases with commits. Today each signed decision names the first decided one. | `test_shared_draws.py` |

We tried 503 on the five reads that report charges: `/v1/me`, and the lists and items of analysts and datasets. The expected failure then passed,
and 1 of 3 other tests of a rollback failed, because it checks its token with `/v1/me`. The same responses hold the roles, token states and schemas. So from
the code, the console could not sign in, and `analyst list` and `analyst confirm --all` would fail, after every reboot with one site down. That
would break the promise that saved releases are served and tokens can be revoked, so we did not keep it.

The others were not attempted: each changes who pays, or what a site believes about its own spending, and so needs a large run of the simulator.

## Tests that assert the limits

| Limit | Asserted in |
|---|---|
| A site spends lost charges again if the coordinator conceals its rollback or a lost commit, or if the coordinator and every site that had heard from it since return to old disks at once. | `tests/site/test_site_restore.py`, `tests/coordinator/recovery/test_epoch.py` |
| If only a site outside the roster on those disks holds a later log position, the same applies until it connects. One that joined after the disks were copied cannot connect. | `tests/coordinator/recovery/test_nonmember_check.py` |
| On old coordinator disks, a revoked token works until a site that has logged the revocation connects. It can read and, if an administrator's, revoke tokens. It can spend only on datasets without such a site. | `tests/recovery/test_cold_start.py` |
| Until a site connects after a rollback, an unpinned repeat can return the saved release of its earlier snapshot, which the document names. | `tests/coordinator/recovery/test_outdated_views.py` |
| A restored site cannot tell whether it had committed a decided attempt. If every other site has, and the coordinator then loses that attempt too or the operator abandons it, the site keeps the charge. A repair can publish it, and each site is charged once. | `tests/coordinator/recovery/test_in_doubt_floors.py`, `test_undecided_restores.py` |
| If a site and the coordinator both reboot while a decided attempt is pending, the site cannot tell either. If a drop then ends the attempt, the site pays unless another site shows that it cannot have opened. | `tests/coordinator/recovery/test_dropped_doubts.py` |
