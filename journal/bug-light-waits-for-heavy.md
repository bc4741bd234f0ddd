# Open: light releases come to wait for a queue of heavy ones

**Found by** an independent tester (a model). Behind 500 queued heavy releases, light ones slow to the
heavy rate after 16,384 of them.

**Cause.** A site remembers every attempt since the oldest open one, so the scheduler bounds overtaking.
A queued attempt already has its number.

**Fix.** None yet. Two designs were worked through, and neither was built. Aborting and readmitting old
queued attempts gives up their reservations, and a change of leader between the two steps looks like a
rollback, which refuses the request. Renumbering them in the log leaves no tombstone at the sites, so a
restored coordinator could publish a request that was refused under its new number. A fix should number
an attempt only when it starts, or let sites store closed attempts as ranges.

**Test.** `test_light_attempts_never_wait_for_a_queue_of_heavy_ones`, expected to fail.

**Cost.** The stall remains. No answer is wrong.
