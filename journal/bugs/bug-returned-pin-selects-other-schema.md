# A returned network snapshot id selected another schema version

**Found by** an independent tester (a model), in a review of [the pin's version](bug-pin-and-vocabulary.md).

**Symptom.** A site was dropped, returned with a new vocabulary, and was dropped again. With the first outage's pin,
`show FILE`, the console's Refine and the body from `/request` counted other codes, and were charged. One request with that
pin also gave a later pin the old vocabulary.

**Cause.** A release with an old pin is admitted on the active roster's equivalent, whose id can select a later version. The
estimate, `earlier` and `/request` returned that id. An equivalent also took the version of the first pin that used it.

**Fix.** The coordinator returns an id that selects the version that was used, so no client changes.

- An estimate returns the request's pin, if the versions differ.
- `earlier` and `/request` use `find_release_pin`: an equivalent with the release's version, or the pin that a supersession
  recorded. `/request` prefers the release's own id if that gives the same definitions, and refuses if no id does.
- A new equivalent gets the highest version of the recorded ones. A pin never moves to a lower version, which a restore can
  make current; its new release gets `snapshot_retired`.

Rejected by reading: to admit a later version on an older equivalent. That id's own pins would inherit the later form.

**Test.** `test_each_returned_pin_selects_the_release` and the next in `tests/coordinator/api/test_repeats_across_schemas.py`,
and `test_saved_request_repeats_a_superseded_pin`.

**Cost.** One record per release that a drop moves to a later version. A repair does not recover it, so `/request` can then refuse.

**What stays open.** The document, and so the catalogue, names the equivalent. Verifiers compute that id from the roster and
the site snapshots, so it cannot include a version. One body can have two releases on it, and the id can select only one. The
remaining option is to refuse every old pin's new release after an extension, and to refuse decided attempts at a drop, which
atomicity forbids. A strict expected failure shows it.

## A restore loses an old pin

A second independent tester (a model) restored a backup from before the pin's roster. Sites had seen only the pin's equivalent, so the repair did
not record the pin. The original request got 404, and `earlier` fell back to the equivalent, which counted 200 for 100.

`earlier` now omits a release that no pin selects (`test_release_whose_pin_was_lost_is_not_offered_as_earlier`). The 404 stays
(`test_old_pin_survives_a_restore`). A repair could record an equivalent for each roster that the sites have pinned, but no decision names that
id's schema version, and a wrong guess would make a pin count other codes. That was not tried.
