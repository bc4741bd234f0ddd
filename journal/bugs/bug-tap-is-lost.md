# A tap was lost when the console deferred an update

Found by an independent tester (a model). With touch emulation in Chromium, 6 and 11 of 12 taps on "Add step" during a pending check were lost.

**Cause.** The [fix for clicks](bug-console-loses-click.md) resumed updates one task after `pointerup`. A tap's `click` can come in a later task.

**Fix.** After the release of a touch or a pen, updates resume after `click`, or after 1 s without one.

**Test.** `test_updates_wait_for_the_click_of_a_tap_until_a_timeout`. It dispatches the events itself, since a real tap loses the race only sometimes.
