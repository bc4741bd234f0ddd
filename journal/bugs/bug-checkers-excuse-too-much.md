# Two checkers excused more than the limits that they stand for

**Found by** a review of the checks of P4 against `docs/guarantees.md` (a model).

| Check | It excused | It now requires |
|---|---|---|
| The simulator's `check_refuse` | The refusal of a saved release, if one of its sites had ever been rolled back | That the attempt started before that site's restore |
| The same, for withdrawn rows | Any charge | That each charged site was sent a commit, or is in doubt |
| `charges_match_documents` of a fault run | A second charge of any pooled request that a drop interrupted | That the drop lasted as long as the drain's timeout, or that an earlier version made it |

**Test.** The doctored record `charge_request_that_a_drop_has_drained`. The record that the checker accepts now has a drop of 6 s.

**What failed.** Narrowing the excuse for attempts without logged votes in the same way: 3 of 120 seeds of
`unrecorded_dropped_doubts` failed. It applies only to the presets that treat every attempt as one from before an upgrade, and stays.
