# Opening the state of 0.8.0 and earlier under new rules

**Problem.** Final decisions replace most of the commit's state: supersession, settlement and doubts. Version 0.8.0 kept every earlier
version's rules as branches on `rules_version` in the active code, because a replica replays its log from its own checkpoint, and must get
each entry's first result. A fifth set of rules in that form would have kept all that the new design deletes.

## Options

| Option | Result |
|---|---|
| Convert the checkpoint at boot | Rejected on paper. Replicas stop at different indexes, so one would convert before an entry that another applied under the old rules. |
| Require a clean stop, with no open request and a final checkpoint | Rejected. A crash, a backup and a dropped site all leave open work. |
| Convert at the entry that logs protocol version 9 | Rejected. That entry cannot write records, and the indexing needs many entries. |
| Frozen rules until a `Migrate` entry | Built. The package has 14,100 lines, and a new group imports under 200 of them. |

The frozen rules are a copy of both state machines, pruned of every name that applying an entry does not reach. I first meant to share the small
message types, such as `Refusal` and `Policy`. Both gained a field within the hour, so every message is copied. Only rosters, keys, `query`
and `privacy` are shared, and a test pins each reachable struct at its layout of 0.8.0.

## What the entry has to handle

- **Which rules an entry has.** The group's protocol version tells: below 9, the frozen ones. A leader's cold start is the exception, since it
  is created before the leader knows its applied state. So it keeps its layout, and is skipped before a genesis, where it never had an effect.
- **A dead replica.** The negotiation waited for every replica, which would have stopped a group with a failed machine. No replica below
  version 9 can connect, so a majority logs that one.
- **A restored site.** Its leader recognizes a backup by the head of the audit chain, which `Migrate` moves. So the entry carries the result of that test.
- **Signed settings.** A site's signature covers its encoded policy. It omits trailing defaults, so it survives a new field.

## Decided attempts

`Migrate` charges with the frozen ledger, so each payer is the one that 0.8.0 would have charged at the publication. It then stores a decision for every
decided attempt that has ended, since a site that still has one prepared now asks about it.

I saved 1,524 crash states from 1,760 seeds of 0.8.0's simulator, and ran each to completion under the new rules: after a crash, after a reboot, and
after a later return of the coordinator or of a site to its old disks. All 6,096 runs pass. The table has the failures after a crash when one rule is left out, and for the index also after the coordinator's return.

| Rule | Failures without it |
|---|---:|
| An unsettled attempt that was never decided is not charged | 416 |
| A decision is stored for each ended attempt | 270 |
| That includes the predecessors of an open successor, at the sites that stayed | 45 |
| A site indexes its old commits by release id | 13 |
| A superseded attempt is charged even if it is *void* | 8 |
| A site charges its attempts in doubt | 5 |

The plan was to charge only the attempts that are not void. But a superseded attempt also became void when a remaining site's vote showed that it could not
open, and the dropped site can have committed it all the same. Two more rules failed no saved state, and have their own tests: a drop's
unfinished sweep continues, and a lost yes vote still binds a paused site.

Two differences from 0.8.0 remain, since each would need a branch in active code:

- A site that had not yet received a successor votes on it like on any request. If its steward has changed the policy or retired the snapshot since the drop, the release is
  charged and gets no document. 25 of the states had that, in a sample that favours drops. A drop under the new rules has the same result.
- A site can have aborted a decided attempt whose end the coordinator had yet to log. The coordinator's account of it is then the higher one, until `site restore`.
  Two states had that. The same applies if a site refuses a request that was open under 0.5.0 or earlier, which logged no votes.

Version 0.6.0 superseded undecided attempts too. Once the successor has ended, no record tells them apart, so an unsettled one is charged at its dropped site.

## Wrong guesses

- 12 states ended with charges that the coordinator lacked. My harness had derived another signing key, so no site's position revealed the rollback.
- With 9 as the default version of a site, the coordinator logged fewer entries at its start. That shifted every simulator seed, and one then found a quota that
  a repair charges too little after a cheating coordinator's unsigned commit. Version 0.8.0 has 1 such seed in 1,800. The default is 7 again, which also shows the sites that have yet to upgrade.
- `omit_defaults` does not omit an empty `frozenset`, so `Hello` gained a field that 0.7.0 rejects, in place of the message about versions. It is a tuple now.

## Measurements

One run each, on a shared 32-core machine with a load average near 30.

| Check | Result |
|---|---|
| `cluster up` of 0.8.0's directory with 100,000 releases, 1 site, 3 replicas per group | 5.4 s, against 3.9 s for the next start. The site indexed 200,000 audit events in about 50 entries. |
| `python -m tests.compatibility.old_installation`, with builds of 0.1.0 to 0.8.0 | Disks and backups gave equal documents and charges. |
