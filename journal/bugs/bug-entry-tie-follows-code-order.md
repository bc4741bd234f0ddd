# Of two entry drugs on one day, the code that sorts first decided the group

**Found by** a trial with data that are symmetric in two drugs (a model).

**Cause.** A criterion on the entry record read `first(…)`, which orders the records of one day by their values.

**Fix.** Any entry record on that day meets the criterion. A criterion on `start` keeps its statistic, and so do the
steps of a design that tests each record in turn. Stating the old rule was rejected: it would keep every saved answer,
but a comparison of two drugs would still depend on their spelling.

**Test.** `test_each_record_on_the_day_of_entry_meets_a_criterion`.
