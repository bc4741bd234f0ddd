# Raising a site's floor iterated over every open attempt

**Found by** an audit of the loops in `site/state`, after the coordinator's freezes under a backlog.

**Cause.** Each entry that raised the floor tested every attempt that the site remembered, up to 50,000.

**Fix.** It iterates over the numbers between the old and the new floor, or over the attempts if they are fewer.
That changes the order of the audit events of abandoned attempts, so old entries replay by the old loop.

The other loops: a draw's holders are a counter; the period cap sums at most 732 days; `--retire-previous` and
a restore visit each snapshot once, and list those that they change. Outside `apply`, a status and its
acknowledgement each pass over the attempts, about once a second, and an event lists every snapshot.

**Test.** `test_raising_the_floor_does_not_iterate_over_the_backlog` in `tests/site/test_spending.py`.

**Cost.** None found.
