# An independent review of recovery

A model that wrote none of the code read the changes since 0.6.0 to the epoch, the repair, drops, a site's restore, copied
states, resync and learned addresses. It then read the changes to the fault tests. Each find had a failing in-process
test, unless it is marked otherwise. It read commit 2c39de2c. A second such model updated the states at 917087fb.

## Finds in the repair

All are fixed but one: a site outside the roster still appends a schema version, which a test now asserts as a limit.
`repaired_sites` is now searched by bisection, and was not timed again. Of 22 test cases of the first review, 19 pass.
One is that limit, and two use a constant that was removed and a signature that changed.

| Find | Cause |
|---|---|
| **On old disks, the dataset opens with published releases missing and their quota uncharged.** | The new leader raises `last_attempt` before `StartEpoch`. So the repair starts above every lost attempt, and sites list only their last index range. |
| The same follows a restore of an older backup and then of a newer one. | Attempt numbers do not order two histories. Listing from attempt 0 fixes both, and so does `network repair`. |
| A dropped site keeps a dataset closed with endless pages of commits. | One run covers members and other sites, with no limit on pages. |
| One site charges any analyst's quota. | A draw's first payer can come from an unsigned record that its release id contradicts. |
| Two sites charge any analyst's quota, with no rollback. | Two unsigned reports count as a signature. |
| One site makes a published pooled release cost no quota. | Its unsigned abort counts as an abandonment. |
| A site outside the roster appends a schema version. | Each site is trusted once per epoch. Version 0.6.0 did so too, on a steward's command. |
| Every repair reports a problem if a restored site has since retired the snapshot. | A cause that nobody can remove is not a notice. This is what remains of a known issue of 0.6.0. |
| After one failed assembly, the document is missing until a requested repair. | The run does not retry it. |
| A connected site whose status is late fails a repair. | It has 5 s to become ready. The test of that case was deleted. |
| After any epoch, checking 1,000 sites for a call takes 5.0 ms instead of 0.03 ms. Measured, with no test. | `repaired_sites` is a list. |

The simulator missed the first two. It always requested a repair, which reads all history, before it checked the
documents. It now waits for the automatic one, and the index ranges are gone. The reviewer expected only
the second find, and saw the first because the control case of that test failed too.

## Other finds

| Find | State |
|---|---|
| An abandoned pooled release cost quota, against the documentation. | Fixed |
| Five commits by a cheating coordinator grew a site's checkpoint to 70 MB. | Fixed |
| A published release that awaited the repair got 404. Found by reading. | Fixed: 503 |
| A client behind a tunnel learned the server's loopback URL, and would have sent its token there. | Fixed |
| A site that never returned made each admission quadratic in the sites. Found by reading. | Fixed |
| An aborted attempt costs quota if a lost release committed a draw that it had decided first. | Intended, and now tested |
| A cheating coordinator can return a withdrawn policy setting in a restore, or make a site dial any address. Found by reading. | Documented limits |
| Branches that only replay 0.6.0 remain in current files, and `reopened_attempts` is never pruned. | Open |

Reading found no fault in copied states' votes, resync or the upgrade of 0.6.0's states. The signing key depends only on
the genesis, which replicas share and backups include. Sites receive only a hash of the token hash from which it is
derived. Whoever has held the first administrator's first token has the key, and it cannot be replaced.

The reviewer found no known issue of 0.6.0 that became a limit although it was fixable.

## Fault tests

No timeout or duration was raised, and no range of seeds was reduced. These changes had weakened a check:

| Change | State |
|---|---|
| No test ran the presets with two rollbacks. | Restored |
| The check that no attempt starts during a cold start was deleted. | Restored |
| No planted bug exercised the new checks. | Added |
| The fault run still excused a second pooled charge after a slow drop. | Removed |
| The model accepted either quota charge for an abandoned pooled release. | Exact, unless there was a rollback |
| The model excused a lost release although the site's backup had its commit. | Removed |
| One lock kept sites' rollbacks and reboots from overlapping each other. | Restored |
| The fault checker excuses a 404 throughout a repair. | Only before the epoch's first 503, or if a site was added. Removed since the [gate](gate.md). |
| Two planted bugs for void attempts, and `incarnation_reused`, were deleted, although that code remains. | Open for void attempts; `fence_ignored` replaces the third |
| Three cases were deleted with no replacement: a saved release's key after a rollback, the schema of a dropped site, and the drop of a site that holds a drop. | The first two are restored; the third passes, but was not found in the suite |

The simulator's quota check is now a range instead of an equality, because an unpublished attempt may have paid.

Between 2c39de2c and 917087fb, no timeout was raised and no range of seeds was reduced. These checks were relaxed:

| Change | Verdict |
|---|---|
| A dropped site's charge need not be paid if both it and the coordinator lost it. | Follows from the design |
| A published attempt binds its payer only at the sites in its document. | Follows from the design |
| A refused account of lost time, and a stale commit that a site refused, do not count. | Corrections |
| An abandoned pooled attempt may pay for a draw that another attempt published. | [Removed](model-exemptions.md) |
| `lost_attempt_stays_reserved` has another preset and target. It and one more planted bug expect another violation. | Follows the new code |
| The test of a repair while a pending release has reserved the draw was deleted. | A closed dataset now admits no such release |

## Protocol versions

A review of a few minutes found no stored value of 0.1.0 to 0.6.0 that strict decoding refuses, and no divergence or
hang in the negotiation. It read the code and compared the structs' field names, but not their types or positions.
States of formats 1 and 2 lose their obsolete fields before they are decoded. The 32 tests in `tests/compatibility`
passed at b81182ff.
