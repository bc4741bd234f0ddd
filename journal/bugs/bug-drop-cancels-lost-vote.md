# A drop cancelled a restored site's lost vote

**Found by** the simulator, in seed 1306112: "P4: the refused attempt cost site-a".

**Cause.** A site lost its yes vote in a rollback, and its restore put the attempt in doubt. The signed prepare was still in
progress when a drop unpinned its roster, so the site logged a no. `has_lost_vote` took any logged vote as proof that the attempt
had ended. The successor then lost the binding vote, and the site's current policy or total could refuse a saved release.

**Fix.** The signature of a superseded attempt binds as long as exactly its draws are in doubt. Those are reserved already, so
this lets a coordinator spend nothing more. An independent tester (a model) showed that the first version also revived a yes vote
whose abort was logged, against a pause or a retirement. The logged vote must now be a no or absent.

**Test.** `test_prepare_on_a_dropped_roster_does_not_cancel_a_lost_vote` in `tests/site/test_delayed_prepare.py`.

**Wrong guess.** We first took it for a gap in the model, because that seed's request was admitted again and passed the audit.
