# A repeat that raced a site's return published a second release

**Found by** an independent tester (a model), on real processes: 11, 1 and 1 of 1,200 repeats in three runs.

**Symptom.** A repeat was parsed while a site was dropped, and admitted after its return. It got a new id, with the same draws and no charge.

**Cause.** The API searches the equivalents of the current network snapshot, and the smaller roster's had none. The entry resolved to the
returning roster's. It recorded where the API had searched only if the API had selected an equivalent.

**Fix.** Every `Admit` without a pin has `lookup_network_id`. If it resolves to another network snapshot that has equivalents, the API searches again.

**Test.** `test_repeat_that_races_a_return_gets_the_saved_release`

**Cost.** Each such entry has one more id of 32 bytes. The time was not measured.
