# A new category value drew a statistic on events again

**Found by** an independent tester (a model).

**Symptom.** After `stage` gained a value, an unrotated site drew and charged `t.stage >= 'II'` again. So it did for
`sex IN ('female', 'male') OR n > 1`, after `sex` gained one.

**Cause.** Event forms had no restriction, on the assumption that an extension does not change them. But an ordering
comparison lists the declared values, and a filter that the patients' categories decide has no event form at all.

**Fix.** One rule for every statistic: a site draws it in its canonical form under that site's schema.
`query/events/restriction.py` removes the unknown values from a form, and simplifies the conditions above them again.
The first version missed the older id for 5 of 2,091 random statistics whose form changed: the sign of a compared sum
follows its operands' digests. With that factored again, it missed none of 6,870.

**What stays open.** Only lineages that 0.8.0 creates have the rule. An earlier one can hold a draw under the unrestricted
id, so restricting it would charge that draw again, and `bug-extension-redraws-filter.md` shows why a look-up of either id
fails after restores. In any lineage, two axes on defined values can also change their order with their digests, and
the histogram is then drawn again. `cases` axes take their earlier order, but sites accept column axes only sorted, so a
fix needs a site to transpose its saved draw. Nor does a restriction fold a test that becomes constant inside `if`, a window or
a defined boolean. Strict expected failures show all three.

A second tester found that 7 of 12 histograms by one defined comparison were drawn again. The null test of a nullable
comparison has no bound, so its sign was not factored again. It now follows the comparison that it guards.

**Test.** `tests/query/events/test_restriction.py`, and `tests/coordinator/api/test_repeats_across_schemas.py`.

**Cost.** While the sites' schemas differ, a new request that tests a category of events takes one more worker job. In a dataset
that 0.8.0 created, a site that still runs 0.7.0 cannot check such a restriction. The coordinator refuses the request at no
cost, and names the site that must upgrade. Sending that site the unrestricted id was tried and undone: it answered, but its
charge rose from 50 to 100. Version 0.7.0 computes the id itself and accepts no other, so no answer avoids that. Giving such
datasets the earlier lineage would keep the second charge after the upgrade too. A strict expected failure shows the refusal.
