# A drop overcharged margins, and then charged them again

**Found by** independent testers (models): the second charge after a manual drop in 0.7.0, and the rest in unreleased code.

**How it showed.** After the stewards had made a standing drop permanent, the default margin stated a cost of 0.1 and was
charged 0.16. After one site's rotation it resolved to 0.1, so the other site drew and paid again. After a manual drop, a
repeat cost 0.005 in addition to the first 0.0063.

**Cause.** A margin resolved for one site count, which a network snapshot's record froze when it was first written. That count
ignored both the current membership and the sites' draws.

**Fix.** A cost that suffices for more sites suffices for fewer. An activation records the sizes of up to four larger
earlier rosters (`registry/site_counts.py`). The API resolves a per-site margin for each, and for the current membership. It
takes the form to which the key is bound, or the oldest release, or else each statistic's form with the fewest new draws.
No identity changes. The guess that admission needs no new check was wrong; see `bug-margin-is-missed-at-return.md`.

| Rejected by reading | Why |
|---|---|
| Keep one count for the life of a roster | Every new margin would be overcharged until the next roster change, and a manual drop would still charge again. |
| Update the record's count at the approval | The second charge would only come earlier. |
| Use any drawn cost that is sufficient | A margin of 40 would get the draw of a margin of 20, which changes every request. |

**What remains.** A pooled statistic is drawn again after a drop, because its masks and noise depend on the roster; the
tester's script therefore still reports that charge. [No fix is possible](bug-drop-charges-pooled-again.md) for that.
Drops under 0.7.0 and lost ones had [another fix](bug-margin-misses-unrecorded-roster.md).

**Test.** `tests/coordinator/api/test_margins_after_drops.py`. A test in `tests/integration/test_estimates.py` had expected
the lower cost for a repeat; it now expects that for a new statistic, and no cost for the repeat.
