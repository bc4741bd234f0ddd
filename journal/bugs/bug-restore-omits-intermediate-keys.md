# A release from between two key replacements could not be recovered

**Found by** an independent tester (a model), on running clusters.

**How it showed.** A site was restored from a backup before both replacements, and later the coordinator was restored. Every repair exited 1, and the release got 404.

**Cause.** The site logged only the keys of the rosters that it pinned. So it silently rejected the replaced roster with the intermediate keys, although it had them.

**Fix.** It also logs the keys of a replaced roster, if its keys file has them.

**Test.** `tests/site/test_restored_rosters.py`.
