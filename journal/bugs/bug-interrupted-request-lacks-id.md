# Small faults of the analyst's commands

**Found by** independent testers (models).

| Effect | Cause | Fix |
|---|---|---|
| After Ctrl-C, the request could not be cancelled, and was charged later (`study/interrupted_request_lacks_id`). | The progress line has 12 digits of the id, and only a timeout printed all of them. | An interrupt prints the same advice. Within the first second the id is not yet known, so repeat the command to get it. |
| `derive attrition` asked for an option that it lacked (`study/derive_attrition_lacks_axis`). | The command did not pass `axis`. | `--axis` |
| `--plot` into a missing directory failed after the charge. | Only the suffix was checked before the request. | The directory is too. |

**Tests.** `tests/cli/test_interrupted_requests.py`
