# Checks that excused a broken promise

Independent testers (models) listed the places where a checker accepted too much. Each is now removed or narrowed.

| Excuse | What it accepts now |
|---|---|
| Any refusal, charge or old snapshot between a coordinator's rollback and its repair | The backup's settings, until a site confirms a change; a snapshot, schema, roster or reservation that the lost entries held; an attempt that they had ended, or whose number is below theirs |
| A repair charged whomever the product named | An analyst of a commit that the model saw. No analyst only for an aborted attempt, or at a restored site. |
| Simulated analysts built their own commands, and could end with `stale_schema` | Bodies pass through `BodyParser` and the resolution job. `stale_schema` is never an outcome. |
| Any change of a total excused `budget_exceeded` | The lowest total must be exceeded, with every draw that was sent to the site. |
| Any conflicting call excused `site_policy` | Only the two refusals for closed attempt numbers, and only while the request whose attempts the calls closed is open. The same holds for an ending that a rollback lost. |
| Any past drift, if one replica alone sees the source | Only until the site's next yes vote |
| Any retirement excused `snapshot_retired` in a fault run | Only that of a snapshot which the request can have used |
| Refunded draws counted as spent in a fault run | Charges and reservations; overlapping refused requests only while the total changes |
| Any fault at the coordinator excused unreadable releases, and 429 never counted | A fault of its majority, or paused front ends |
| A conflicting call excused every charge of a refused attempt | Only at a site that was sent a commit, or is in doubt |
| A conflicted attempt could be published after a rollback without a request | Only by a recovery, if every site was sent its commit |
| A report of an aborted commit cost no quota for good | Only until a lost release with that draw is recovered |
| A site's rollback ended the checks of its budget and outcomes | They resume after its restore. |
| Any personal policy excused a redacted refusal in a fault run | Only one that applied to another analyst's overlapping request |
| The default seeds had no restricted draws or provisional requests | They have both. |
| The default seeds had no packed replies or document parts | They have both. |

Six new planted bugs show that the first three rows can fail, and doctored records do so for the fault runs.

The stricter checks and the new seeds found four bugs: [a second pooled draw](bugs/bug-pooled-repeat-changes-release.md),
[a replaced redirect](bugs/bug-repair-replaces-new-redirect.md),
[a low quota](bugs/bug-quota-omits-dropped-sites-report.md) and [a false rollback](bugs/bug-reboot-taken-for-rollback.md).
Later ones found [a delayed prepare](bugs/bug-delayed-prepare-refuses-saved-release.md),
[wrong deferred quotas](bugs/bug-deferred-quota-after-old-disks.md) and [hidden old disks](bugs/bug-call-hides-old-coordinator-disks.md).
Most other failures were free refusals with a cause that the model lacked.

## What remains

- Until its repair, a rolled-back coordinator can admit more than fits. A site then refuses a request that would have
  waited for a refund. The coordinator cannot wait for a reservation that it does not know.
- A simulated margin has the same cost on every roster.
- The seal check uses the product's packing. The check of the document compares the values independently.
- A lost release can stay lost if a cheating coordinator has aborted its commit. It may withhold a release anyway.
- A site that is rolled back and dropped may have spent up to any total that it ever had, since a restore never raises one.
- If the only holder of a changed source fails, drift lasts until it returns. No other machine can see that the file is restored.
- Simulated analysts have no tokens, and `api.py` repeats the API's rule for marking a request as provisional.
- Ledger samples are up to 5 s apart.

A fixed seed for a rare case was a mistake, since each new log field changes the schedules. That test now searches
for its seed.
