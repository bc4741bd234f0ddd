# An overlap test read the previous patient's events

**Found by** an independent tester (a model), with a fuzzer of plans. No released version had it.

**How it showed.** One patient with a drug among 2,000 gave a count of hundreds, with noise for a sensitivity of 1. The window was an overlap
within the period, and its events came from `first` or `last`, with a start even for a patient without the event.

**Cause.** The running maximum of the ends was reset where the rank of the event's period changed. Periods are scanned only for patients
with an inner event, so any other patient had the previous patient's rank, and inherited that maximum. **Wrong guess:** that such a patient
has no element in any range.

**Fix.** `Window.test_overlap` always groups by patient, and adds the ranks to that.

**The same mistake elsewhere.** None was found. The running maxima of `rank_limits` are over keys that start with the patient. The first
event from a lower limit can be the next patient's, but then the range is empty. A single limit is reduced per patient.

**Test.** `tests/store/events/test_patient_isolation.py` compares each patient's results with those of a store of that patient alone.
