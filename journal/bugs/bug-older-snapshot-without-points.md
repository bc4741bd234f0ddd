# `E11.9` counts nobody in a snapshot that an earlier version loaded without points

**Found by** an independent tester (a model). **Open in 0.6.0,** because every fix weakens another promise.
Version 0.7.0 takes case 1 below: see [code-systems.md](../code-systems.md).

**Cause.** Versions up to 0.4.0 loaded `E119` into a column with no declared spelling, and 0.5.0 did so unless most
codes had that shape. The load now refuses it, but stored snapshots keep their rows.

**Proof.** Take two sites that an earlier version loaded under the reference schema, with equal snapshot ids and ledgers.
D has `E11.9` in its rows, and U has `E119`. Only the rows differ. After the upgrade, each gets
`has_code(diagnoses, 'E11.9')`, which the earlier version may have drawn before a restore lost that draw. U can do four things:

1. **Refuse, while D answers.** The refusal is then a function of the rows with no noise. Change D into U one row at a
   time: some single row turns the answer into a refusal, whatever threshold decides it. That breaks P9.
2. **Refuse, as D does.** Then every network with correct data loses each filter with a point at the upgrade, until all
   its stewards publish again. That rotation draws and charges every statistic again. A program that follows the
   released documents must keep working.
3. **Count `E119` under the same identity.** The noise is the same, so the difference from the earlier document is the
   exact count of `E119`, and a recovered release has other bytes. That breaks P2 and the privacy of the rows.
4. **Count `E119` under another identity.** The identity is public, so by case 1, D must use it too. D then draws fresh
   noise for a value that it has released. That breaks P3. A look-up in the ledger does not help, since a restore can
   have lost the draw (`bug-distributed-filter.md`).

Case 2 is the only one that costs no privacy. It cannot be narrowed to the snapshots at most risk, those of 0.4.0
and before: neither the ledger nor a store that 0.5.0 has rewritten records the version that loaded it.

**Failed attempt.** The proof covers only fixes that need no steward, so case 2 was built with a confirmation. A snapshot had
the flag `is_spelling_checked`, false for those of earlier versions. Without it, a site refused a new statistic with a dotted
ICD code, unless the filter listed both spellings. Publishing the same id again set the flag if the current rules accepted the
source. No rotation was needed. It ran on four upgraded clusters, each with 100 rows:

| Loaded by | Rows | `E11.9` before the upgrade | A new such statistic | After publishing again |
|---|---|---|---|---|
| 0.4.0 | `E119` | 0, wrong | 409 | 409 |
| 0.4.0 | `E11.9` | 100 | 409 | 100 |
| 0.5.0 | `E11.9` | 100 | 409 | 100 |
| 0.5.0, source since deleted | `E11.9` | 100 | 409 | The command fails, and 409 remains. |

It removed the wrong count, and saved releases still repeated. But it refused all three correct sites, as it would every
network that uses the reference schema, until its last steward has acted. An upgrade promises to need no such step. The
filter with both spellings, which an analyst would use meanwhile, drew and charged the same count of 100 a second time at
each of them. The patch was not kept.

The same gap lets `N02A` miss `N02.A` in an older snapshot, in a column whose name does not mark it as diagnoses.

**Remedy.** The steward, who may read the rows, runs `site validate` on the source, which names such a code, and
publishes a corrected snapshot. Until then, `has_code(diagnoses, 'E11.9', 'E119')` is right for both sites.
