# A reopened request hid old coordinator disks

**Found by** the simulator, with provisional requests: a quota charge was missing because no rollback had been recorded.

**Cause.** A rebooted coordinator detects old disks by each site's highest attempt number. It also continued at once the
requests that its old log showed as open. If their new attempt number or floor reached the sites before those had reported,
the sites reported that number instead of the lost one. The coordinator then took its disks for current.

**Fix.** A site gets no call and no sparse floor until its report is in the coordinator's log, or the operator has confirmed it.

**Test.** `tests/coordinator/test_unchecked_calls.py`. It was not shown on real processes.

**Cost.** After a reboot of most coordinator machines, pending releases wait for their sites' reports, as new ones do.
