# A restore lost the redirects of a drop, or ran an ended request again

**Found by** two independent testers (models).

**How it showed.** Requests were pending at the coordinator's backup, and the restore lost a drop.

- If the dropped site ran, the old ids answered `site_policy`, also after every repair. The refusal released the keys, so
  a retry after a rotation was a new, charged release.
- If it was down, the recovered drop superseded the requests again. A pooled release was then charged a second time if it
  had been published before the drop, or if t or the roster had changed since. A refused request was published.

**Cause.** The restored coordinator treated such a request as still open. The sites had unpinned its roster.

**Fix.** A site unpins a roster only once no request uses it, so its view proves that the request ended in the lost entries.

1. A request from before a rollback does not start while a site's view lacks the active roster, or is not yet logged.
2. If every site had committed it, the repair recovers its document.
3. Otherwise the recovered drop redirects it to its recovered successor. That is looked for on each recovered network
   snapshot with the same snapshots at the sites that stayed, and under each t that was used there.
4. Without one, it continues with `requires_charged_draws`, and so is refused at no cost unless its draws are paid for.

**Test.** `tests/coordinator/test_lost_rosters.py`. It replaces an expected failure that logged the refusal itself, which
the leader no longer does.

**Cost.** Until the repair, such a request waits, and so do the dataset's releases that are queued behind it. The sites
would refuse those anyway. `cluster status` names the remedy.

**What failed.** With steps 1, 2 and 4 alone, the tester's script passed, but its output showed that a later drop or
change of t still released the key. The waiting requests also made a recovered replacement ask for a transitional roster
that the sites had unpinned, so the roster never became active, and a site's return hid its drop. Runs on a real cluster showed both.
The tester's random histories then showed that a site which had returned, and repaired first, knew no successor. Its repair now
also reads the other sites' releases from the rosters that lacked it.
Storing the refused request, and matching it at the repair, was rejected: a
retry before the repair would already have a new release.

**What remains.** No site unpins the roster if every site was dropped, or if the coordinator failed before the drop's
last release had finished on a transitional roster. The old id can then be refused, which releases its keys. An
approval of a later roster cannot stand in as proof, since the request would then wait for good after a withdrawn proposal.

**If every site was dropped,** the outcome depends on when a dropped site connects again. `test_old_id_redirects_if_every_site_was_dropped`
has each case.

- *Never, or after the repair.* The recovered drop started the request afresh, which after a rotation gave other bytes and a second
  charge. This is fixed: a recovered release on the new roster proves the drop, so steps 3 and 4 apply.
- *Before the restore.* The site has settled the attempt, so it refuses it. This is an expected failure.
- *Between the restore and the repair.* The site answers the request, so the id has its own document, and that site is charged.
  This is an expected failure too.

**A failed attempt.** The archive kept each refused request from before a rollback, and a repair turned the refusal into a redirect
if it recovered a release with the same sources on a later roster. Of 12 cases (three times of connection, two outputs, with and without a
rotation), 10 had failed, and it fixed 4: all refusals. But it also turned a real refusal, by a paused site, into a redirect to a release
that was requested after a later drop. And each `FinishRecovery` read every kept request, so the entry's size did not bound its work.
It was withdrawn. Holding the request until the repair was not built: the new site may have joined after the backup, so nothing tells
the coordinator that it should wait, or for whom.
