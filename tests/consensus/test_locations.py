"""A group in three locations loses one under load, in virtual time."""

import pytest

from stickystats.consensus.settings import Settings
from tests.support.raft_cluster import start_group

COMMAND_INTERVAL_MS = 70
MAX_OUTAGE_MS = 1500  # It leaves 500 ms of the documented 2 s for a release's own rounds.


@pytest.mark.parametrize("is_silent", [False, True])
@pytest.mark.parametrize("command_count", [0, 50], ids=["idle", "loaded"])
@pytest.mark.parametrize("round_trip_ms", [2, 20])
@pytest.mark.parametrize("name", "abc")
def test_commits_resume_after_the_loss(name, round_trip_ms, command_count, is_silent):
    for seed in range(5):
        cluster = start_group(seed=seed, settings=Settings())
        cluster.delay_ms = (round_trip_ms / 2, round_trip_ms / 2)
        cluster.run_for(5000)
        for number in range(command_count):
            cluster.propose(cluster.get_leader(), b"%d" % number)
            cluster.run_for(cluster.random.uniform(0, 2 * COMMAND_INTERVAL_MS))
        confirmed_commands, start_ms = [command for command, _ in cluster.history], cluster.now_ms
        cluster.crash(name, closes_connections=not is_silent)
        cluster.commit(b"after the loss")
        assert cluster.now_ms - start_ms < MAX_OUTAGE_MS
        commands = cluster.nodes[cluster.get_leader()].replica.application.get_commands()
        assert commands[: len(confirmed_commands)] == confirmed_commands
