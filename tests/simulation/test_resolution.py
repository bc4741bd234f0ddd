"""Requests that stay unresolved after a roster change keep every promise, under faults."""

import pytest
from msgspec.structs import replace

from stickystats.coordinator.state.commands import ResolveRequest
from stickystats.coordinator.state.supersession import get_source_digest
from stickystats.query.pricing import get_definition_cost
from tests.simulation import analysts, fixtures
from tests.simulation.groups import ObservedCoordinator
from tests.simulation.test_simulation import run_passing_seeds


def create_margin_command(analyst, queries, *arguments):
    """Each pooled request stands for a margin that has the same cost on every roster."""
    command = fixtures.create_admit_command(analyst, queries, *arguments)
    return replace(command, source=b"source", has_margin=bool(queries[0].statistic.pooled))


@pytest.fixture
def resolutions(monkeypatch):
    """Make each leader resolve requests. Return the commands of all leaders."""
    submitted, flush = set(), ObservedCoordinator.flush

    def resolve_and_flush(self):
        admission = self.machine.admission
        for request in admission.queue.unresolved.values() if self.driver else ():
            network_id = request.target_network_id
            definitions = admission.mechanisms.rebind_definitions(request.definitions, network_id)
            costs = tuple(get_definition_cost(item, "rho") for item in definitions)
            digests = tuple(map(get_source_digest, request.sources))
            command = ResolveRequest(request.release_id, network_id, digests, definitions, costs)
            if command not in (pending := vars(self).setdefault("pending_resolutions", set())):
                pending.add(command)
                submitted.add(command)
                self.submit(command, lambda _, item=command: self.pending_resolutions.remove(item))
        return flush(self)

    monkeypatch.setattr(analysts, "create_admit_command", create_margin_command)
    monkeypatch.setattr(ObservedCoordinator, "flush", resolve_and_flush)
    return submitted


def test_simulation_resolves_pooled_requests_again(resolutions):
    assert run_passing_seeds(range(20), "pooled_rosters")["release redirected"]
    assert len(resolutions) > 20
