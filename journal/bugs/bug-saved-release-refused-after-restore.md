# A restored site refused a release that every site had saved

**Found by** the simulator and the fault runs, whose checkers were then given exceptions. An independent
tester (a model) reproduced it: two sites voted yes, one charged, and the other was restored from a backup
and voted no for lack of rows. The first stayed charged for a refusal. Restored charges also exceeded the total.

**Cause.** A vote existed only in the site's own log. The site cannot take the coordinator's word for one,
since that would bypass its policy.

**Fix.** A yes vote carries a 16-byte MAC of its attempt number and draw ids. The coordinator logs these, with
the sites' positions, before it sends a commit, and includes them in any later prepare of that attempt or its
successor. A site that finds its own MAC on an attempt that it has lost votes yes without further checks. If
it lacks the rows it postpones, until the steward publishes or retires the snapshot. A MAC is void for an
attempt that the site knows to be aborted or closed, or a coordinator could collect votes and revive them.

The logged votes also show whether a commit can have been sent. Before, a restore put every inherited attempt
in doubt, which gave it a reservation beyond the budget, and charged it if no other site could disprove a commit.
Now that applies only to attempts from before an upgrade or a rollback of the coordinator. The simulator's two
presets for doubts then reached no refusal in doubt in 200 seeds, so they now treat every attempt as one of those.

Two holes in the first version, found by reading: a delayed prepare could get a no from the site before it
noticed the rollback, and that no hid the signature; and a former coordinator leader that was elected again
could present a position that it had never logged, which stopped the restored site a second time.

The site also signs its total. A restore raises the total to what is spent, if a signed total covers that,
and no further: the coordinator could replay a total that the steward has since lowered.

| Rejected | Why |
|---|---|
| Keep the MACs in the leader's memory, or log them when a commit stalls | A failover between the commit and that entry loses them after a site has charged. |
| Return them during `site restore` | A site can be restored while the round still waits for another site. Its old yes is then counted later. |

**What cannot be fixed.** If the rows are gone or withdrawn, the draws cannot be computed, and the other sites'
values have left. A refund is unsafe too: the site's state is the same whether or not it had committed before the
rollback, and in one case the coordinator has opened the values. So the release is refused and the sites stay charged.
`site retire` and `site publish --retire-previous` now say so and ask first, and a test of that question replaces the
expected failure. A vote that is lost before the coordinator has
logged it is cast again, and may be no, but no site has charged by then.

**Tests.** `tests/site/test_site_restore.py`, from `test_saved_release_waits_for_the_rows_of_a_restored_site`
to `test_signature_revives_only_a_lost_vote`, and the first test of `tests/recovery/test_site_backups.py`.
The tester's scripts expect the document before the rows are back, which no site can produce. The last test
follows their steps, and publishes the rows first.

**Cost.** One more replicated write per batch at the coordinator, on the path of every new release, with
16 bytes per site and release. A saved release can wait for a steward.
