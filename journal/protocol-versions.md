# One protocol version, logged by consensus

Versions 0.4.0, 0.5.0 and 0.6.0 each needed every organisation to stop at once, because a connection accepted
one wire version. Relaxing that check was unsafe: msgspec drops unknown trailing fields, so 0.5.0's decoder would
have dropped `requires_charged_draws`.

## Options

| Question | Chosen | Rejected, by reasoning; none was built |
|---|---|---|
| How many numbers | One, with a table | A flag per feature: their combinations cannot all be tested |
| Who logs a group's version | Consensus, as an integer entry and a checkpoint field | Each application, like `RULES_VERSION`: written twice, and old code would decode the state before learning that it cannot |
| How a leader learns what peers support | Two header bytes on each Raft message | `Hello`: the simulator does not run it, and it cannot tell an open connection that the version rose |
| Old code in an upgraded group | Ignores its messages and reports why; exits only on its own disk's evidence | Exit on a message: one bad byte would end a replica |
| New fields | A new tagged type; `UNSET` in the state | `omit_defaults`: it compares by identity, so equal states could encode differently |
| Removed fields in old states | Pruned by type, for formats 1 and 2 only | A list of names: the releases' sources show at least seven, and each later removal would have to extend it |
| Refusal code | `site_policy` | A new code, which existing clients do not know |
| The next interpreter | A file beside `node.toml` | A path in the restart call: a certificate could then run any program remotely |

## Cost

Microseconds, the minimum of 15 repeats, in three alternating runs on a busy machine. The third run before the
change was disturbed.

| Operation | Before | After |
|---|---|---|
| Decode a prepare of 40 requests | 7.11, 7.42, 14.31 | 7.33, 7.46, 8.32 |
| Decode an append | 0.41, 0.42, 0.78 | 0.39, 0.38, 0.37 |
| Encode an append | 0.17, 0.17, 0.31 | 0.25, 0.22, 0.23 |

Strict decoding costs nothing above the noise, and the header about 0.06 µs. Whole releases were not timed.

## Runs of `tests.faults.rolling_upgrade`

| Seed | Sites | Replicas upgraded | Other faults | Documents | Python client calls | Failed | Violations |
|---|---|---|---|---|---|---|---|
| 1 | 2 | 9 | 12 | 163 | 70 | 0 | 0 |
| 2 | 3 | 12 | 16 | 431 | 188 | 0 | 0 |

A failure is a call of the Python client without an answer, or a refusal that the load did not provoke. Plain HTTP
calls to a stopped replica get no response, and do not count. The new message and entry run under load. The new
statistic is refused under load, but first succeeds after it, because the checker's oracle lacks it.

## What failed

- The test build first logged its new entry for every new message. Each entry causes a status, whose
  acknowledgement carried the next message, so the log never became idle. It now logs one per term.
- Wrong guess: old code always exits on an upgraded disk. The commit index is stored only with the next batch, so
  just after the upgrade the disk holds the version as uncommitted. The replica then ignores its group, as with an
  empty disk.
