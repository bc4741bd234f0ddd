# After `cluster replace`, the source was checked on the wrong machine

**Found by** an independent tester (a model), on running clusters with a mount namespace per machine.

**How it showed.** A site moved two replicas off the machine with its source file. A change of that file was then served with new
noise. With different volume ids, every release waited instead, and the status advised `site unwatch`.

**Cause.** A replica computed each peer's host once, at boot. The leader asked a moved replica to check its former host, and labelled
the answer with that host. So the file counted as deleted.

**Fix.** `AddressBook.hosts` follows the dialled addresses, and the routes and the drift confirmation read it. A watch is updated in
place: a new one would forget the reports that are proposed and not yet applied. The replica that checks also names its own host in
the report. A forwarded report from another host is discarded, since the leader or the forwarder can have missed the move.

No other code keeps a peer's host: commands read `group.toml` on each run.

**Tests.** `tests/site/test_source_routes.py`, and the tests of moved replicas in `tests/site/test_drift_confirmation.py`.
