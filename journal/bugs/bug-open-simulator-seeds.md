# Seeds that fail with epochs (open)

Seeds 3,000,000 to 3,054,999 ran on 4c7a9f4c, and 28 failed. None has been traced. Each can be a bug, a documented limit
that the model does not know, or an error of the model. Replay one with
`python -m tests.simulation --first SEED --count 1`.

| Violation | Seeds | Common to their profiles |
|---|---|---|
| A lost release stays a redirect | 3022487, 3026415, 3038174, 3039938 | A coordinator's rollback, and a drop |
| A lost release stays refused | 3011663, 3018756, 3025940, 3026703, 3030687, 3031699, 3052042, 3053633, 3054903 | Old coordinator disks, and a drop |
| A site can spend a lost charge again | 3004648, 3017422, 3047966 | Old disks at the coordinator and at a site |
| A quota is charged too little | 3012421, 3031385, 3052443 | Rollbacks of the coordinator and of a site |
| A quota is charged too much | 3010426 | Conflicting calls, and no rollback |
| The model finds no request for a release | 3014227, 3039672, 3044607, 3047639 | Conflicting calls, a site's rollback, and a drop |
| A site and the coordinator disagree on a charge | 3022499 | Conflicting calls, and both rollbacks |
| A request that fits is refused for its budget | 3013566 | Old coordinator disks, and a drop |
| A site serves a replaced snapshot | 3012390 | Two rollbacks of the coordinator |
| `data_drift` has no cause in the model | 3017598 | No rollback |

The first two rows resemble one traced bug, which `tests/simulation/test_open_seeds.py` shows. Old disks lose only a
publication, so no site holds a later log position and no epoch starts. A drop then supersedes the attempt. A possible
fix: when a dropped site settles as charged an attempt that was open at a cold start, repair that site. After a plain
reboot, a redirect could then become a document.

The quota model also accepts an abandoned pooled attempt as a draw's payer if it was abandoned before the publishing
attempt was decided. That is looser than the rule, and could hide a quota charge that is too low.
