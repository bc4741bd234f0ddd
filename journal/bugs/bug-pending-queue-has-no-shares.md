# A few analysts could take the whole pending queue

**Found by** independent testers (models).

**How it showed.** During an outage, 17 analysts took all 8,192 slots, one took all 64 MiB, or three took all 1,024
slots for waiting requests. After 4,096 retries every repeat of a release got 429, and a repeat of a redirected
release was shed.

**Cause.** Those limits applied in order of arrival. A fair share that falls as analysts arrive does not help,
because a pending release cannot be evicted.

**Fix.** A quarter of the slots and a fifth of the bytes are divided equally among all registered analysts. The
limits on waiting requests and on keys are gone, since neither costs work per entry any more.

**Test.** `tests/coordinator/test_requesters.py`.

**Cost.** The queue can hold 80 MiB, and one analyst at most 48 MiB. A first limit of 32 MiB rejected the
backlog of `tests/integration/test_large_backlog.py`, because bodies now count too.
