# A repair took one payer for two attempts of a release

**Found by** reading, after seed 7407227, and reproduced by a directed test. The budgets were right, but one analyst's quota was
charged nothing, and the other's too much at some sites.

**Cause.** A rollback loses ada's attempt, which only one site has committed. The repair charges her for that site. Ben sends the
same request, and pays for the other sites. A second rollback loses both attempts. They have one release id, so the repair kept each
site's last commit, and took the decision of one site for all. The first guess was that this needs three rollbacks. Two restores of
one backup suffice.

**Fix.** The repair also keeps each site's first signed decision. If that is of another attempt than the release's record, it names the
payers at that site. A pooled attempt that was abandoned there still costs no quota. A lying site can select among the signed decisions
of that release, and only for its own account.

| Option, not built | Why not |
|---|---|
| Keep the first commit as the site's record | The sites' first commits can be of different attempts, so one decision would still be wrong for some. |
| Use each site's own decision always | Two copies of one attempt's commit can name different earlier payers. That would change the common case, which has no known error. |

**Tests.** `test_two_lost_attempts_of_one_release_keep_their_own_payers` and
`test_second_attempt_of_an_abandoned_release_pays_only_where_it_was_first`.
