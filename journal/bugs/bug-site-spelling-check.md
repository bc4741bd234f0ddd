# The sites' check of code spelling blocked, refused too much and was skipped

**Found by** an independent tester (a model), on running clusters with mixed schemas. No released version was affected.

| Symptom | Cause | Fix |
|---|---|---|
| 96 requests with 2,000 codes each took 25 s and caused 3 to 4 elections. | The check ran on the event loop, with up to 10 matches per code. | Beyond 16 codes it runs in a worker process, and the vote is postponed. The same requests took 8.7 s with no election, and other counts at most 1 s. |
| A request with over 2,000 ICD-like codes was refused. | That limit protected the event loop. | It is deleted. |
| A new statistic was refused for the code of one that was already charged. | The check read the whole request. | It reads the statistics that add a charge. |
| After a coordinator's repair, `E119` counted nobody. | The site compared version numbers, and a recovered schema has the number of the version that it is an alias of. | A prepare names the request's schema by digest. |
| A release that was pending on 0.5.0 was refused after the upgrade. | The check applied to every prepare. | The coordinator sends no digest for such a release, so it finishes as 0.5.0 would have finished it. |

**Tests.** `tests/coordinator/test_older_code_spelling.py`.

**Rejected.** Removing the repeated matches, which is also done, only divides the work by a constant: a batch has up to
256 requests.

**Cost.** A postponed vote adds at least 250 ms. A release of 0.5.0 that finishes can have the wrong count that 0.5.0
would have given it.
