# Three simulator seeds fail

**Found by** the simulator, in seeds 1,230,000 to 1,329,999. Each passes every other check, including the final audit, if
the failing one is skipped. The readings below come from the logs, and nobody has confirmed them. No fix was tried.

| Seed | Failure | What the log shows |
|---|---|---|
| 1290772 | P4: a provisional request started before its sites reported. | A drop merged it with a request from before the reboot, whose analyst pays. The model checks the merged request as provisional. |
| 1305738 | P7: a site asks for an account without cause. | The site's log has one cause and one account. The simulated steward then saw the request for an account a second time, perhaps on a replica with an outdated state. |
| 1306112 | P4: a refused attempt cost a site. | A restored site kept the charge of an attempt whose votes were logged, and the coordinator admitted the request again under a new number. The model checks that as a refusal. |

**Test.** `tests/simulation/test_open_seeds.py`, which is expected to fail. A change of timing can make a seed pass.
