# A drop ends an attempt that lost entries had published

In 23 of 80,000 swarm seeds, old coordinator disks held an attempt as open that lost entries had closed.

| Cause | Example seed | Fix |
|---|---|---|
| Only an epoch recorded `reopened_attempts`. After `confirm-sites`, a drop ended the attempt before the dropped site revealed the rollback, so the repair skipped it. | 3018756 | A cold start records them too, and prunes the earlier ones. |
| The disks lacked only the `Publish`, whose position no site holds, so no epoch and no repair started. | 3011663 | A dropped site that settles a reopened attempt as charged is repaired. |
| The repair left the charge of a superseded attempt to its open successor, which the site had forgotten. | 3022499 | It reads the predecessors of a reopened attempt. |

The second case has the same disks and messages as a power failure just before the `Publish`. So after a plain reboot too,
a redirect or an abandoned release becomes a document if every site had committed it. No site is charged again.

## Why one request can still get two documents

Take two histories in which every site has committed. In the first, the `Publish` is logged, an analyst reads the document, and the disks
lose that entry. In the second, the power fails just before it. No site has logged a later position, so every disk is equal. After a drop and the
return, the first must give the document that was read, and the second must not. Only a record outside the coordinator can separate them.
So a fix is possible, by the first design below. The bug stays as a trade-off against the latency of every first-time release, which was not measured.

| Design, each by reading | Why not |
|---|---|
| Sites log the position of each `Publish` before any analyst reads it | It is correct, but adds a third round and a replicated write to every first-time release, which has two. One site is not enough, since it can be the dropped one. |
| Keep the redirect | It loses a document that an analyst has read, which is worse than a second one with the same draws and one charge. |
| Hold the drop, as for a pooled release | Every drop after a reboot could need `--abandon`. The analyst then sends the request again, and the return still adds the first document. |

`test_request_has_one_document_after_a_reboot_and_a_drop` in `tests/coordinator/recovery/test_lost_publication.py` is expected to fail.
