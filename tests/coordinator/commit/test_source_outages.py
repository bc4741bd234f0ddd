"""Requests that wait for a site's source delay no other request."""

import asyncio
from unittest.mock import Mock

from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.state.commands import RecordVotes
from stickystats.protocol.messages import encode
from tests.simulation.direct import HonestCoordinator
from tests.simulation.fixtures import DATASET, WORKLOAD_QUERIES


def test_new_leader_prepares_decided_attempts_in_their_own_batch():
    coordinator = HonestCoordinator("rho")
    ids = [coordinator.admit_request(query).release_id for query in WORKLOAD_QUERIES[:2]]
    decided, undecided = (coordinator.application.machine.get_release(key).attempt for key in ids)
    sequence, votes = coordinator.application.machine.state.log_sequence, ((ids[0], decided, b""),)
    coordinator.propose(encode(RecordVotes(b"call", sequence, 0, {}, votes)))
    coordinator.flush()
    coordinator.application.set_leadership(True)
    coordinator.flush()
    rounds = coordinator.application.driver.caller.rounds.values()
    assert sorted(tuple(item.body.attempts) for item in rounds) == [(decided,), (undecided,)]


def test_blocked_dataset_counts_as_an_outage_for_load_shedding():
    coordinator = HonestCoordinator().application
    network_id = coordinator.machine.state.datasets[DATASET].network_snapshot_id

    async def is_network_up(blocked_dataset):
        coordinator.get_link("site-a").blocked_datasets = {blocked_dataset: "source"}
        return Backend("r1", Mock(application=coordinator)).is_network_up(network_id)

    assert asyncio.run(is_network_up("other"))
    assert not asyncio.run(is_network_up(DATASET))
