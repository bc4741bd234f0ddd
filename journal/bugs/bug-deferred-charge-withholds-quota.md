# Open: a deferred charge withholds quota

**Found by** the simulator, in seeds 1407337 and 1434869: `quota_exceeded`, although the analyst's charges leave enough.

**Cause.** In both, a pooled release is pending at the backup, and a site commits it in the lost time. After the rollback, the
other site is dropped before it reports on that attempt. The commit then counts against its analyst's quota, as
`bug-quota-exceeded-after-rollback.md` describes.

**Why it stays.** The backup and the remaining site are the same whether or not the dropped site committed and a lost entry published
the release. If it did, the analyst has read it, and admitting the request overspends the quota. So until the dropped site
connects, the request can only be refused or wait for that site, which may never return.

**Not tried.** Releasing the amount once every site has returned and a repair has found that the release was never published.

**Test.** `tests/simulation/test_open_seeds.py` is an expected failure.
