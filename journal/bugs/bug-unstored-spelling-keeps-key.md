# The key of a 17th spelling followed another request

**Found by** an independent tester (a model). No released version had the fault.

**How it showed.** A pending release stores 16 spellings. If a drop gave a further one its own release, the refusal of
that did not release its key. Conversely, the refusal of the first successor released it, although its own release was saved.

**Cause.** The drop cannot resolve a spelling that it lacks, so it put the key into the first successor's group. The
retry that supplied the spelling was then admitted without a key.

**Fix.** That admission moves the key to its own request, or releases it if it is refused.

**Tests.** The last two in `tests/coordinator/test_split_requests.py`.

**Cost.** One optional field in `Admit`.
