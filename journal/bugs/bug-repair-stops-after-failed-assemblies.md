# A repair gave up after three failed assemblies

**Found by** the simulator: seed 61021815 of `reboots_with_drops_and_rollback` at ab58379a.

**Symptom.** After a coordinator's rollback, a published release read as aborted until somebody ran `network repair`. The status
blamed the sites for an invalid reply. The drop and the reboots in that seed, which were the first suspects, played no part.

**Cause.** A failed worker and an invalid reply both give an empty document. After three in a row, the repair logged a failure, which
starts no further run.

**Fix.** Those sites stay in `awaited_sites`, so the repair runs again, after a delay that doubles from 1 s to 5 minutes. The datasets
open meanwhile, and the status names both possible causes.

| Option, not built | Why not |
|---|---|
| Repeat within the run | A faulty site would keep every dataset closed. |
| Report the two causes apart, and repeat only after a worker's failure | A reply can also crash a worker, and a site's next leader can send a valid one. |

**Test.** `test_failed_assemblies_are_repeated_with_a_growing_delay`.

**Cost.** While a site keeps sending invalid replies, there is one run and one log entry every 5 minutes, and an unknown id gets 503.
