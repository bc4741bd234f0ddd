# A withdrawn addition used up a standing approval

**Found by** a trial of 0.8.0 (a model). With K = 1 on {a, b, c}, a's steward approved {a, b, c, d}, which the operator
withdrew. The drop of c then needed that steward, since {a, b} omits two sites of the latest manual approval.

| Option | Result |
|---|---|
| Move the baseline back when the coordinator reports a withdrawal | The coordinator could also undo an approved removal or key replacement. |
| Move it forward only when the new roster's version is the oldest in use | A withdrawn proposal and its successor have one version, so the drop would activate the addition. |
| Keep each manually approved roster that the latest only adds sites to, while a pinned roster has none of them | Chosen. A cheating coordinator could already have had those rosters pinned before it proposed the addition. |

The earlier rosters are not a signed setting, so a restore can lose them. The steward then approves the drop manually.

**Test.** `tests/site/test_standing_approval.py`.
