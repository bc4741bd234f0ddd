# Three exemptions of the simulator's model

The model of 0.8.0 gained these after failing seeds. [Its successor](simulator-model.md) has one payer per draw, and keeps only the late report of drift.

## Who pays when the first decided attempt ends (seed 3010426)

The model accepted up to three payers of a shared draw: the ended attempt's, the next decided one's and the published one's. It now computes
the payer from the order of the log, for each draw that a `Publish` entry charges in a run without a coordinator's rollback:

1. the first decided attempt that was open when the published one was decided, and still is;
2. otherwise the published one. The ended attempt's analyst still pays if it has another open, decided attempt that is the first for any draw of that statistic,
   since a decision names an analyst (seed 1 of `conflicts`). The model tests only that such an attempt is open and decided, not that it is a first
   one, so it then accepts either payer.

`docs/accounts.md` states that rule, with this case. Making the next decided attempt pay instead is not possible after the fact: each commit's signed decision
is already at the sites, and names only the first attempt. A repair could then derive another payer than the log had. Every such attempt has reserved the
draw, so no quota is exceeded.

The first exact model failed 1 of 1,410 seeds (8344095 of `two_sites_pooled_drops`), by its own error: it took a superseded attempt's late entry, which the log
ignores, for the end of that attempt's successor. It also failed seed 70 of `conflicts`, since it ordered attempts by a cheating coordinator's commits instead of by their
decisions. The first guess, a repair of such a commit, was wrong.

## An abandoned attempt as a payer

Removed. The model accepted an abandoned attempt's analyst whenever any other attempt published the draw. By the rule above, that analyst
pays only if the publication came first. The product needed no change.

The check is still a range for a draw that only a settlement, a refusal or a repair charged, and after a coordinator's rollback. There the payer depends on which
commits and entries survive, and `docs/guarantees.md` counts any of them.

## A late report of drift (seed 3017598)

Kept, and now stated in `docs/drift.md`. A slow machine sees a changed file, the steward restores it, a request arrives, and that machine's report is
logged before the vote. The request gets `data_drift` at no cost.

The site cannot tell this from a history in which that machine has its own copy, which is still changed: the messages are equal until its next
check ends. Ignoring the report would release on drifted data there. Waiting for the next check would stop refusals, and so block every request, while the machine hangs, which is
why it was skipped. The model allows the refusal only if the source has changed since the site's last yes vote.

## Saved releases can be requested again

Two seeded properties cover that, each through the original body and that of `/request`:

| Test in `tests/coordinator/api/` | Requests | Histories |
|---|---|---|
| `test_repeats.py` | Tables of 2 or 3 `cases` axes, in any order | Extensions, rotations, drops and returns |
| `test_margin_histories.py` | 1 to 3 counts with margins or costs | Rotations, drops and returns |

The second is new, and [found two faults](bugs/bug-key-conflicts-with-mixed-margins.md). Neither generates means, events or pooled output.
