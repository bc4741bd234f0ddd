# The console lost a click if the page changed during it

**Found by** a full CI run: in Firefox, a click on **Add step** added no step.

**Cause.** A browser fires `click` on a button only if the press and the release both hit it. An estimate that arrived between the
two removed an error message above the button, which moved up. A delayed check that adds a message, and a poll that replaces a table's
buttons, do the same. A user's press lasts about 100 ms, and the estimate follows the last key by 200 ms and a round trip.

**Fix.** While a control is pressed, API responses, delays and deferred content wait (`ui/pointer.js`). They continue in the task after
the release. A pointer move without a button, a key, a context menu or a cancelled pointer also ends the wait, in case the page misses
the release.

**What failed.** Two tests had avoided the race: one pressed Enter instead, and one waited for the message to disappear. Both click
at once again. Reserved space for messages was not tried, because it cannot help a replaced button. Nor can pointer capture, which would
also remove the usual way to cancel a click, by releasing elsewhere.

**Test.** `tests/console/test_pointer.py`. Its two clicks were lost in both browsers without the fix.
