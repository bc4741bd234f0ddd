# A restore forgets that a site is missing

Found by an independent tester (a model). The backup predated the dataset, and a site was out under standing approvals. Releases then lacked
`Missing-Sites`, and a margin was priced for the smaller roster, so the return charged every site again.

**Cause.** A site counted as missing only if the coordinator remembered it as a member. That keeps out a site whose approved addition never became active.

**Fix.** The sites of an approved roster also count if its version lies between the active one and the new one, which only a rollback can cause.

**Test.** `test_lost_dataset_keeps_the_site_that_a_standing_approval_dropped`
