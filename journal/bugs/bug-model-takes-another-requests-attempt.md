# The simulator's model looked for a lost no vote in another request's attempt

**Found by** the simulator, in seed 1721483: "a request was refused without cause".

**Cause.** The refusal was right: a site had voted no, another had aborted the attempt, and the first had then been
rolled back. The model took the last but one attempt with equal definitions for the request's earlier attempt. Here that
was another analyst's request on a newer snapshot.

**Fix.** The model uses the last attempt that the log readmitted for this request. The conditions on the vote are
unchanged.

**Test.** `test_lost_no_vote_is_found_beside_an_equal_request_on_another_snapshot` in
`tests/simulation/test_refusal_checks.py`.
