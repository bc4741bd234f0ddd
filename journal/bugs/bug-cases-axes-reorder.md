# A new category value reordered two `cases` axes, and an unrotated site paid again

**Found by.** An independent tester (a model).

**Symptom.** After `sex` gained a value, a site on its old snapshot returned fresh noise for the same four cells,
transposed, and charged 0.002 for 0.001.

**Cause.** `cases` axes are sorted by their encoding under the request's schema. The restriction to the older schema
rewrites each axis, but keeps the new order, so its id was not the saved one.

**Fix.** Sites accept any order of these axes, so the coordinator selects it (`coordinator/api/axis_orders.py`). A new
statistic gets the order under the first schema version, which no extension changes. Version 0.7.0 drew under the
request's version, so each version's order is a candidate: an admitted release wins, and otherwise the order that the
fewest sites have yet to pay for. Until the group has rules version 3, a tie goes to the request's order, which is the
only one that a 0.7.0 replica finds.

**Rejected.** Sorting in the restriction: the site would have to transpose its values, and restricted draws of 0.7.0
would get other ids. A new form version: existing datasets would keep the bug. The ledger alone, without a stable
order: after the only site with the new schema is dropped, the later order cannot be derived from the older form.

**Second fix.** That last case cost a second draw if 0.7.0 had made the first one. The worker now also canonicalizes the body under each
later version that adds a category value, and those orders are candidates too. Trying every permutation would take factorial time.
That costs one canonicalization per such version, for a request with two `cases` axes, while no site uses that version.

**Left.** During the rolling upgrade, a replica of 0.7.0 still has its own bug, and draws in the request's order.

**Cost.** A worker job for each request with a category and two `cases` axes in an extended dataset, and one more per
order if they differ.

**Test.** `tests/coordinator/api/test_repeats.py`. Its seeded histories extend, rotate, drop and return; without the
stable order, 3 of its 16 seeds fail.
