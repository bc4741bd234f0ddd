# A request was refused for closed attempt numbers

**Found by** the simulator, in seed 1464976: `site_policy` with "sites refused every attempt number as closed".

**Cause.** The leader admits a request again at most 4 times if sites refuse only its attempt number. It counted by release id,
and kept the count when the request was refused for another cause. A repeat has the same id, so it got fewer readmissions. In
the seed, a cheating coordinator's aborts closed the numbers: one of the first request, and four of the repeat.

**Fix.** The count is removed with the entry that ends its request.

**Test.** `test_repeat_of_a_refused_request_does_not_inherit_its_readmission_count`. It was not shown on real processes, where
it needs a cheating party, or five closed numbers of one release id in one term.
