# An analyst could read a forbidden event column

**Found by.** Three independent testers (models).

**Symptom.** With `--forbid labs.hiv_result`, two accepted requests counted exactly the 17 positive patients. One equated
the column in an inner `WHERE`. The other gave all events one date with `FROM` and `UNTIL`, and read a later column of
`first`. The same equality on `period_start` read a missing table, and gave a charged 0.

**Cause.** Policies used the definition's `inputs`, which lists only `Field` and `Aggregate` nodes. An equality is a
`Bound`, and the order of events has no node.

**Fix.** `inputs` is part of the identity, so it stays, and no check uses it. `query/events/reads.py` passes the columns
that each node needs down the graph, in a `match` that mypy checks for every operation. The site computes the list from
the definition, under its snapshot's schema, and logs it in the prepare as before. So no entry or rule changed.

**Two parts.** A column that only breaks ties is forbidden like any other, but a snapshot may lack it. With one set,
`first(drug_exposure).visit` would be refused at every site without a `provider` table, since `specialty` sorts first.
The `Admit` entry has one list for both checks, so it carries the needed columns. The site refuses an order, and the
estimate predicts that.

**Rejected.** Taking the list from the planner's vectors: that needs the vocabulary and a worker, and a prepare whose
draws are saved plans nothing. The property test compares the two instead. Ordering without the forbidden column: the
value of one draw would then depend on a policy.

**Cost.** About 0.14 s per MB of graph. The first version ran on the site's event loop, where a request of 4 MiB would
have approached the election timeout. Above 128 KiB it runs in a check worker, and the vote waits for the next prepare.

**Not covered.** Thinning happens at the load, and selects the events of a patient above `max_events` by all columns.

**Test.** `tests/query/events/test_reads.py`: for random forms, replacing any unlisted column leaves every value, and the
planned program reads no unlisted column. `test_forbidden_column_refuses_an_equality_and_an_order` runs on a network.
