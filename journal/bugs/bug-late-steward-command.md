# A late copy of a steward's command undid a later one

**Found by** an independent tester (a model). A proxy held one connection for over 4 s, so the command was sent again.
The first copy arrived after the next command. It raised a lowered budget, resumed a paused dataset, or made an
earlier snapshot current.

**Cause.** The client repeated commands as if they were idempotent. The fix of the
[same mistake at the coordinator](bug-late-copies-of-a-call.md) had not looked at sites.

**Fix.** Each command has an id, and names the site's latest command. The log applies it only if it is new and that
one is still the latest. An id alone would not stop the only copy of a command that had timed out.

**Tests.** `tests/site/test_steward_calls.py`.

**Cost.** One more read, and one small record, per command.
