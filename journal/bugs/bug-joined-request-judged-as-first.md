# A request that joined a pending one was judged as its first requester's

**Found by** three independent testers (models).

**How it showed.** Ada got "the steward has blocked analyst mallory", and anyone could read that, or an analyst's
remaining quota, under the release id. A blocked analyst could join. A drop that merged two requests lost one's
requesters.

**Cause.** A reserved request kept only its payer, and one refusal was stored for all readers.

**Fix.** A request keeps every requester, and each is checked when it joins. If a site refuses the payer's name
or purpose, the next requester gets a new attempt. Such refusals, and those for a quota, are stored per analyst.
Other readers get the code with a neutral detail, also for refusals that earlier versions stored.

**Test.** `tests/coordinator/test_requesters.py`.

**Cost.** One more attempt per refused requester. A site's audit trail still names only the payer. A repeat from
an analyst whose share of the queue's bytes is full is answered, but not recorded.
