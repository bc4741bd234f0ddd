# A repair copies facts, and runs in every epoch

**Problem.** In 0.6.0 each steward started the repair, and the coordinator served meanwhile. So it estimated the lost
quota, withheld new columns and refused margins. The repair then inferred first payers, margins' site counts, lost drops
and redirects. Most of the README's known issues about restores came from those rules.

**Design.** The leader repairs by itself, and a dataset opens only once each member is repaired or dropped. Payers and
site counts come from the signed decision in each commit. A commit without one, as from 0.6.0, charges its analyst for
the draws that it committed first. A release that every member committed gets its document, unless the log has its whole
life and a drop ended it. Rosters and redirects are only listed, by `network repair`. The steward's own report of
charges is gone, since the leader reads them too.

**Cost.** The operator must repeat a lost roster change. Until then the old roster is active, and sites refuse new
releases at no cost.

## What failed

- **An index by attempt number,** so that a repair could skip the history before the backup (commit 1d825936). A review
  (a model) and the simulator both lost releases with it. A new leader raises the numbers before it detects old disks,
  and numbers do not order two branches of the log. It was removed, and [sampled positions](repair-speed.md#skipping-the-archived-prefix)
  replaced it later.
- **Taking a payer when a record is read.** One site could then name the payer of another release. Records are now
  checked against their release id first.
- **One run for all connected sites.** A dropped site with endless pages kept every dataset closed. A run now restarts
  without the sites outside every roster once they have delayed it for 5 s.
- **Proposing a repeated roster as the next version.** After two lost changes it had a lower version than the sites'
  newest, and a restored site could not allow pooled output for it. It now takes the version that its members have.
- **The guess that deleting the inference would shrink the code.** Checking signatures, bounding what a site can cause,
  and scheduling replaced nearly all of it. The goal of 1,000 fewer lines was missed.

| Lines, by whole files | 0.6.0 | 0.7.0 |
|---|---|---|
| The coordinator's repair | 1,393 | 1,317 |
| Rollback detection and payers | 384 | 588 |
| Drops | 913 | 392 |
| History queries, the site's restore, the steward's commands | 1,864 | 1,917 |
| Sum | 4,554 | 4,214 |
| Replay of old log entries | 22 | 1,181 |

The first column omits what 0.6.0 had inside `admission.py`, `ledger.py`, `machine.py` and `registry.py`.

## Time

Three sites and a coordinator of one replica each, on one busy machine, one run per row. The time is from the start on old
disks until a new release is answered.

| Lost releases | Releases per seal | Time | A further `network repair` |
|---|---|---|---|
| 10 | 32 | 1.2 s | 0.5 s |
| 5,000 | 32 | 13.4 s | 0.7 s |
| 5,000 | 128, adopted | 10.9 s | 0.6 s |

Version 0.6.0, larger networks and longer histories were not timed.
