# Planning an event request took a minute, and could hold a site's GIL

**Found by** an independent tester (a model). A request with one set of 60,000 codes in 400 criteria took the coordinator
60 s of CPU time. After the planner's rewrite it took 70 s and was accepted, which the reproduction counts as a pass.

**Cause.** The planner merges, hashes and sorts a set for each criterion, and nothing counted that. It also ran four times
per request, and three more for each further statistic, since `encode_form` checked the work. At a site, a worker process
planned, but the draw thread sorted all sets again in `count_patient_segments`.

The limit on work was per patient, so a low `max_events` admitted more work for each event. The reproduction of that no
longer showed it, because a union of equal operands now only doubles weights. Unions of different eras still did.

**Fix.** `bind_statistics` plans once, as its last check. A `CodeCounter` stops the planner at 4 million codes. The
PhenotypeLibrary's definitions count at most 8.2 times the codes of their sets, with 1,000 synthetic descendants per set.
The work per event has its own limit, near the one that the default `max_events` implied. The plan carries the count of
segments.

These limits raise `TooCostly`. The coordinator keeps such a request's identity and accepts it only if the release is
saved, so no limit, old or new, stops a repeat.

**Not fixed.** 40,000 units for each of 500 million events are hours of CPU time, which a cancellation does not end.

**Tests.** `tests/query/events/test_costs.py`, and `test_scan_thread_does_not_sort_the_code_sets`. Two tests that expected
the limit on work from `encode_form` or `decode_form` now expect it from the check that the coordinator and the sites run.
