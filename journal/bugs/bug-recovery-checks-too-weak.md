# Four checks of a recovery accepted wrong behaviour

**Found by** an independent tester (a model).

| Check | It accepted | It now requires | Test |
|---|---|---|---|
| The simulator's cause of a cancellation | The repair's own entry, so a repair that ignored or invented cancellations passed. | Each recovered one was sent by a client and takes effect, and none that a repaired site holds is omitted. | `test_injected_recovery_bug_is_detected` |
| An estimate of a release that both sides lost | Any response, at any time | "Not saved" or 404, between the loss and the republication. A pooled one can have another id. | `test_exemptions.py` |
| A pooled refusal for a raised threshold | A change during any POST before a rollback or a drop | After a rollback, a poll whose latest POST was lost. After a drop, a successor that had not ended. | `test_pooled_checks.py` |
| A `cancelled` refusal of the revoked analyst's release | Every one | A recorded revocation while that analyst's request was open, or an earlier one with an unanswered copy. | `test_exemptions.py` |

**Wrong guess.** The first simulator check failed on seed 0: an analyst can send a cancelled request again while its abort is in progress.
