# A search index of another history survived a quorum override

- **Found by** an independent tester (a model), from reading. A second one reproduced it.
- **Effect.** A replica's catalogue search found 0 of 127 releases.
- **Cause.** The index was accepted if its last entry had the release id of the catalogue's entry with
  that number. Two histories can agree there: both entries may be repaired charges, which have no id,
  and a recovery adds the lost releases again in another order. The check also ran only at the start,
  and not after a state transfer.
- **Fix.** Each segment holds a hash of its release ids. Every segment is verified at the start and
  after each state transfer. Until then a search reads the records.
- **Tests.** The last two in `tests/coordinator/api/test_catalogue.py`.
- **Cost.** One background read of the catalogue per start, and one rebuild after the upgrade.
