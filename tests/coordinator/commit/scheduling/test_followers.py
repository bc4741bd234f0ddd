from collections import Counter
from types import SimpleNamespace

from stickystats.coordinator.commit.scheduling.followers import Followers


def test_repeated_failures_leave_the_work_to_the_leader():
    group = SimpleNamespace(peer_names=list("abcdefgh"), is_replica_slow=lambda name: False)
    followers = Followers(group)
    for now_ms in range(0, 8000, 1000):
        (name,) = followers.select_names(200, 40, Counter(), now_ms)
        followers.record_failure(name, now_ms + 1000)
    assert followers.select_names(200, 40, Counter(), 8000) == ()
    assert followers.select_names(200, 40, Counter(), 13_000) != ()
