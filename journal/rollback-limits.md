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

**Reported charges can be too low while a gate is closed.** After a reboot, A is a power failure, in which the accounts are right, and B has
lost charges that only the absent sites hold. Once an epoch has started, the coordinator knows that it is in B, and could refuse these reads
instead. That part is a choice, not a necessity: the operator needs the same pages to end the outage, and no request is admitted on them.

## Two documents for one request

A request is decided on sites a, b and c, and a and b have committed. The coordinator reboots while c is absent, and the operator drops c. In
history A the power failed, and c never returns. In B the disks are copies, and the lost entries published the document, which a client has read.
Until c connects, the coordinator, a and b have the same bytes in both. A must end the request (P7), and cannot refuse it, since a and b have paid
(P4). So it publishes the successor without c, and B does too. When c connects, B must return the first document (P2). A power failure after c's
commit has the same bytes again, so it returns that document as well.

The argument holds for a commit of two rounds, in which no site hears of a publication before a client does. Two other designs avoid the case:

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
| A dropped site pays for a decided attempt that it never committed, after a reboot of both it and the coordinator. | The power fails before the commit arrives. Or both disks are copied then, the release is published, and the copies boot. The other sites have committed in both, and hold no later log position. A refund in the second would let the site spend a published draw's cost again. |
| A restored site pays for a decided attempt that the coordinator then loses, or that the operator abandons. | The site is rolled back just before the commit arrives, or just after it has sent its sealed reply. The coordinator's leader then fails, so no log has that reply, and every other site has committed in both. In the second the values can be opened, so a refund would let them be spent again. |
| A site and the coordinator lose the same interval. The steward must state what it spent, the site refuses draws until then, and that interval's releases and settings are lost. | Both fail before the site's commit or its steward's change, or after it. Other members can show that an attempt was decided, but not that this site committed, and they never see its settings. Datasets without those members leave no trace at all. Serving at once would overspend in the second, and publishing would break P1 in the first. |
| That site is asked again if the coordinator is rolled back during its restore. | The site read its history from the restored log, or from the lost one, which had further charges. Its ledger after the restore is complete only in one of them. |
| An attempt gets a retryable refusal after a site's rollback, although that site would now accept it. | The site had voted no, and the others have aborted. Or the prepare never reached it. Its disk is the same, and an abort is final at the others, so only a new attempt can succeed. It costs nothing. |
| A request that an epoch aborts pays quota for the draws that some sites had committed. | The last site's commit is lost with its disk, and the analyst has the document. Or that site never committed. While that site is absent or restored, the coordinator sees the same commits. A free first case would let the quota be spent twice. Where the site can deny the commit, the charge is a choice: the other sites' budgets have paid, and sending the request again charges those draws no second time. |
| A steward's unconfirmed change, refusals and actors are missing after a site's rollback. | One in which they happened, and one in which they did not. The coordinator had logged neither. |
| A restored group trusts a replaced authority. | The backup is the same with and without the later replacement, so the command asks. |
| A request that was open at the upgrade is refused by a restored site. | The site had voted yes, or a cheating coordinator says so. Version 0.5.0 logged no signature that separates them. |
| A former coordinator leader's delayed call charges a rolled-back site. | The site rebooted and receives the messages that were sent then, or it was rolled back and receives the same ones late. The restore records the charge. |
| Later analysts, quotas and idempotency keys are gone after the coordinator's restore. | Sites never receive them, so every surviving byte is the same without them. |
| A release gets 404 if the backup predates its dataset and the invitation of each of its sites, until one of them is invited again. | The backup is restored after an idle time, or after new sites have published on a new dataset. No site that the backup names has heard of them. The new sites' certificates are as unknown as a stranger's, and those sites can be down. In the first history an unknown id must get 404, since a client resends a lost request only then. |
| A release is gone if a member never returns, or has lost its draws and its rows. | The document needs that member's values and signature, which no other site receives. |

## Limits without such an argument

These are choices. A design exists that removes each, and was not built.

| Limit | What would remove it |
|---|---|
| A commit that a site's restore copied has no margin's site count. | Signing the whole decision for a restore, not only each draw's payer. A commit from before 0.7.0 has no such record anywhere. |
| A cheating coordinator can present a setting that the restored site had signed and withdrawn. | A second party that stores the site's position. The site alone cannot tell that history from one without the withdrawal. |
| One site can add a schema version or a dataset in a repair. | Signing each schema and lineage when it is offered. Sites hold unsigned ones from earlier versions. |

## Tests that assert the limits

| Limit | Asserted in |
|---|---|
| A site spends lost charges again if the coordinator conceals its rollback or a lost commit, or if the coordinator and every site that had heard from it since return to old disks at once. | `tests/site/test_site_restore.py`, `tests/coordinator/recovery/test_epoch.py` |
| If only a site outside the roster on those disks holds a later log position, the same applies until it connects. One that joined after the disks were copied cannot connect. | `tests/coordinator/recovery/test_nonmember_check.py` |
| On old coordinator disks, a revoked token works until a site that has logged the revocation connects. It can read and, if an administrator's, revoke tokens. It can spend only on datasets without such a site. | `tests/recovery/test_cold_start.py` |
| Until a site connects after a rollback, an unpinned repeat can return the saved release of its earlier snapshot, which the document names. | `tests/coordinator/recovery/test_outdated_views.py` |
| A restored site cannot tell whether it had committed a decided attempt. If the coordinator then loses that attempt too, or the operator abandons it, the site keeps the charge. A repair can publish it, and each site is charged once. | `tests/coordinator/recovery/test_in_doubt_floors.py`, `test_undecided_restores.py` |
| If a site and the coordinator both reboot while a decided attempt is pending, the site cannot tell either. If a drop then ends the attempt, the site pays unless another site shows that it cannot have opened. | `tests/coordinator/recovery/test_dropped_doubts.py` |
