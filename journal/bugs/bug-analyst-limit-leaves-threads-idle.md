# The limit per analyst left a site's event threads idle

**Found by** an independent tester (a model), before any release had it.

**Symptom.** On an idle site of 4 cores, one analyst's 24 event releases took 14.1 s on 0.96 cores, instead of 4.9 s on 2.81.
After a cancellation, that analyst's next costly release waited over 40 s for the cancelled scan to stop.

**Cause.** [The limit](bug-one-analyst-stops-event-releases.md) was one thread per lane below 8 cores, and it counted a stopping scan.

**Fix.** An analyst gets all but one thread of each lane. In the last lane, only one of those may run a scan that is still needed.
A scan leaves that count when the site logs its abort, which depends on no row (P9). The lanes without events count nothing.
The study then took 6.4 s on 2.45 cores, and the release after the cancellation 12 s. Each is one run, at a load average above 60.

| Option | Why not |
|---|---|
| A stopping scan counts nowhere | An analyst could fill a lane by cancelling repeatedly. |
| A higher limit only while no other analyst is present | Two analysts' studies would still leave half of the threads idle. |

**Test.** `tests/site/test_event_fairness.py`

**Cost.** One analyst's ordinary releases can again use every core, and two analysts can fill either of the first two lanes.
An analyst with three stopping scans in a lane of four still waits for one of them.
