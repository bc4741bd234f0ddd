# A split release stopped the coordinators

**Found by** an independent tester (a model). No released version had it.

**How it showed.** A drop separated two requests that shared a release. At the next pass over the records, each leader
in turn exited with a `TypeError`, until the quorum was lost. After a restart they exited again within 4 s.

**Cause.** That redirect holds a dict with `bytes` keys. Replicas compared records as sorted JSON, whose encoder accepts
only `str` keys. Splits had been tested in one process, where nothing is compared.

**Fix.** Records are compared in MessagePack, the format that stores them, so every stored value is accepted. The keys
in the state's description are converted to text before they are sorted.

**Test.** `test_dicts_are_compared_whatever_the_type_of_their_keys` in `tests/consensus/test_comparison.py`.

**Cost.** The order of a record's dict counts. It follows from the log alone.
