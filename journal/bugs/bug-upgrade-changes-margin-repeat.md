# After the upgrade, a repeat with a margin returned another document

**Found by** an independent tester (a model). It is a regression of [the index of earlier rosters](bug-earlier-rosters-are-missed.md).

**Symptom.** Version 0.7.0 saved one body before a site's drop, and again after its return. After the upgrade, a repeat
returned the first document, even with a pin on the second. Nothing was charged.

**Cause.** The upgrade indexes both rosters as equal, and a margin selects the oldest release among the equivalents.

**Fix.** A release on the request's own network snapshot is selected first, if it was saved before `rules_version` 3. Only such
a release lacks a catalogue digest.

**Test.** The last in `tests/coordinator/recovery/repair/test_margins.py`.

**Cost.** Two record reads for a margin's repeat on a returning roster.
