# A reboot counted a recorded rollback again

**Found by** the simulator: default seeds 1033169 and 1033366 at b080998, "asks for an account without cause".
No released version had it.

**Cause.** The coordinator rebooted after an override, before it had logged a site's current view. The site's confirmed
event number then looked like a second rollback, and a site that had rebooted too asked for `site account` twice.

**Fix.** That number is no sign of a rollback while the site's view is already marked as outdated.

**Test.** `test_reboot_after_a_restore_does_not_count_its_lost_event_again`. It was not shown on real processes.

**Cost.** A second rollback into that interval is detected only by its other signs. The view is refreshed either way.
