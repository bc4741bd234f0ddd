# A drop ends an attempt that lost entries had published

In 23 of 80,000 swarm seeds, old coordinator disks held an attempt as open that lost entries had closed.

| Cause | Example seed | Fix |
|---|---|---|
| Only an epoch recorded `reopened_attempts`. After `confirm-sites`, a drop ended the attempt before the dropped site revealed the rollback, so the repair skipped it. | 3018756 | A cold start records them too, and prunes the earlier ones. |
| The disks lacked only the `Publish`, whose position no site holds, so no epoch and no repair started. | 3011663 | A dropped site that settles a reopened attempt as charged is repaired. |
| The repair left the charge of a superseded attempt to its open successor, which the site had forgotten. | 3022499 | It reads the predecessors of a reopened attempt. |

The second case has the same disks and messages as a power failure just before the `Publish`. So after a plain reboot too,
a redirect or an abandoned release becomes a document if every site had committed it. No site is charged again.
