# A site that loses its epoch keeps the reservations of lost attempts

Found by the simulator, in seed 13 of `coordinator_and_site_pooled_drops`, once the gate had changed its timing. A request that fitted got
`budget_exceeded`.

**Cause.** A site refunds the attempts that the coordinator lost when it logs the epoch, by the acknowledgement's list of open attempts. Its own
rollback undid that, unnoticed. The coordinator already had its report, and so omitted the list. An older decided attempt held the floor back.

**Fix.** The list is sent whenever the site's status has another fence.

**Test.** `test_site_that_loses_its_epoch_refunds_the_lost_attempts_again`
