"""Restarts every replica, in random order, with support for the next protocol version."""

from msgspec.structs import replace

from stickystats.coordinator.state.admission.group_versions import get_group_version
from stickystats.versions import BASE_PROTOCOL_VERSION, MAX_PROTOCOL_VERSION
from tests.simulation.fixtures import ADMINISTRATOR, PROBE_QUERIES, create_admit_command
from tests.simulation.scheduler import require, wait_until

NEXT_VERSION = MAX_PROTOCOL_VERSION + 1


def upgrade_replicas(world):
    nodes = world.random.sample(list(world.network.nodes.values()), len(world.network.nodes))
    for node in nodes:
        yield world.random.uniform(0, 1.5 * world.profile.duration_ms / len(nodes))
        yield from _request_next_feature(world)
        _check_versions(world)
        node.max_protocol_version = NEXT_VERSION
        node.crash(world.random.uniform(1, 100))
        world.counters["replica upgraded"] += 1


def wait_for_next_version(world):
    """Without faults, every group logs the next version, and the coordinator records that."""
    yield from wait_until(
        lambda: (
            (state := world.get_coordinator_state())
            and all(get_group_version(state, group.name) == NEXT_VERSION for group in world.groups)
        )
    )
    _check_versions(world)


def _check_versions(world):
    state = world.get_coordinator_state()
    for group in world.groups:
        payloads = [applied.entry.payload for applied in group.history.entries]
        versions = [payload for payload in payloads if isinstance(payload, int)]
        logged_version = max(versions, default=BASE_PROTOCOL_VERSION)
        require(
            all(logged_version <= node.max_protocol_version for node in group.nodes),
            f"P2: {group.name} logged version {logged_version} before every replica supported it",
        )
        if state and not group.rollback_count and not group.history.diverged_names:
            require(
                get_group_version(state, group.name) <= logged_version,
                f"P8: the coordinator recorded a version that {group.name} has not logged",
            )


def _request_next_feature(world):
    """While a coordinator replica has the old version, no request for the next one is admitted."""
    if all(node.max_protocol_version == NEXT_VERSION for node in world.coordinator.nodes):
        return
    command = create_admit_command(ADMINISTRATOR, PROBE_QUERIES[-1:])
    command = replace(command, protocol_version=NEXT_VERSION)
    node = world.random.choice(world.coordinator.nodes)
    outcome = yield node.request(lambda application, resolve: application.submit(command, resolve))
    if outcome is not None:
        require(outcome.refusal, "P4: a request was admitted before the coordinator's upgrade")
        world.counters["upgrade required"] += "must upgrade" in outcome.refusal.detail
