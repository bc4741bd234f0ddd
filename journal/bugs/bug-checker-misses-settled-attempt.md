# The simulator's checker missed an attempt that a drop had ended

**Found by** the simulator: seed 900042 of `coordinator_restores`, at 15f3127, with "refused after every yes".

**Cause.** The roster's only site voted yes and was then replaced. As documented, the release started afresh, and that site logged the
abort and refunded it. The coordinator was rolled back to before the drop, reopened the attempt, and the site refused its number as closed.
That is required, since an aborted attempt must never commit. The checker permits it for attempts that the lost entries had ended, but knew
of a supersession only from a pooled mechanism or from the successor's `supersedes`, which is empty if no site stays.

**Fix.** The checker also counts an attempt whose abort was sent to a dropped site before the rollback. The product is unchanged.
