"""The coordinator dies with exactly 39 of 40 sites prepared, and with exactly 39 committed."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from decimal import Decimal

import pytest

from stickystats.cluster.monitoring.status import get_cluster_status
from tests.faults.relay import route_through_relays
from tests.support import ages
from tests.support.api import check_pending, wait_until_ready
from tests.support.network import start_network, wait_until

SITE_COUNT = 40
MAX_SETUP_COUNT = 5
LAST_SITE, SECOND_LAST_SITE = "site-40", "site-39"


def get_row_count(site):
    return 10 + int(site.rpartition("-")[2])


def map_sites(network, function):
    with ThreadPoolExecutor(4) as executor:
        return dict(zip(network.sites, executor.map(function, network.sites), strict=True))


@pytest.fixture(scope="module")
def gated_network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("network")
    options = {"schema_path": ages.write_schema(directory), "replica_count": 1}
    with ExitStack() as cleanup:
        network = cleanup.enter_context(
            start_network(directory, SITE_COUNT, ages.BUDGET, **options)
        )
        gates = {site: threading.Event() for site in (SECOND_LAST_SITE, LAST_SITE)}
        for site, is_open in gates.items():
            is_open.set()
            route_through_relays(network, network.get_names(site)[0], is_open, cleanup)
        network.start_all()
        map_sites(network, lambda site: ages.publish_rows(network, site, "s1", get_row_count(site)))
        yield network, gates


def get_draw_states(network, statistic):
    """Return the state of the statistic's draw in each site's own ledger. Its cost is unique."""

    def get_state(site):
        states = [x.state for x in network.get_ledger(site) if x.cost == statistic["epsilon"]]
        assert len(states) <= 1
        return states[0] if states else None

    return map_sites(network, get_state)


def wait_for_states(network, statistic, state, exceptions):
    expected = dict.fromkeys(network.sites, state) | exceptions
    wait_until(lambda: get_draw_states(network, statistic) == expected, description=str(expected))
    return expected


def get_coordinator_term(network):
    statuses = get_cluster_status(network.directory / "coordinator")
    return max(status.details.get("term", 0) for status in statuses)


def stop_one_site_short(network, gates, phase):
    """Return a new statistic, its release id and its draws' states, or None after an election.

    Only the leader's memory has the last site's vote, and a successor cannot ask through its gate.
    """
    statistic, term = ages.create_new_count(), get_coordinator_term(network)
    first_site = LAST_SITE if phase == "prepared" else SECOND_LAST_SITE
    gates[first_site].clear()
    release_id = check_pending(network.request_release([statistic], wait_s=0))["id"]
    expected = wait_for_states(network, statistic, "reserved", {first_site: None})
    if phase == "committed":
        # The last site has voted, and will not get the commit that the final vote starts.
        gates[LAST_SITE].clear()
        gates[SECOND_LAST_SITE].set()
        expected = dict.fromkeys(network.sites, "charged") | {LAST_SITE: "reserved"}
        wait_until(
            lambda: (
                get_draw_states(network, statistic) == expected
                or get_coordinator_term(network) != term
            ),
            description=f"39 sites have committed in term {term}",
        )
        if get_draw_states(network, statistic) != expected:
            gates[LAST_SITE].set()
            wait_for_states(network, statistic, "charged", {})
            return None
    return statistic, release_id, expected


@pytest.mark.parametrize("victims", ["leader", "every_replica"])
@pytest.mark.parametrize("phase", ["prepared", "committed"])
def test_coordinator_dies_one_site_short(gated_network, phase, victims):
    network, gates = gated_network
    coordinators = network.get_names("coordinator")
    for _ in range(MAX_SETUP_COUNT):
        ages.request_new_counts(network)  # Every site is connected.
        charged_before = Decimal(ages.get_settled_budgets(network)[LAST_SITE]["charged"])
        if setup := stop_one_site_short(network, gates, phase):
            break
    assert setup, f"an election interrupted each of {MAX_SETUP_COUNT} setups"
    statistic, release_id, expected = setup
    for name in coordinators:
        check_pending(network.get_release(release_id, wait_s=0, node=name))

    killed = [network.get_leader("coordinator")] if victims == "leader" else coordinators
    network.kill_node(*killed)
    assert get_draw_states(network, statistic) == expected
    # A restart discards the held call, so that only the next leader can finish the release.
    network.kill_node(*network.get_names(LAST_SITE))
    gates[LAST_SITE].set()
    network.start_node(*network.get_names(LAST_SITE), *(killed if len(killed) > 1 else ()))

    wait_for_states(network, statistic, "charged", {})  # No client has asked again.
    network.start_all()
    wait_until_ready(network, *coordinators)
    responses = [network.get_release(release_id, node=name) for name in coordinators]
    counts = ages.get_counts(responses[0])
    assert counts == {site: ("s1", get_row_count(site)) for site in network.sites}
    assert {response.body for response in responses} == {network.request_release([statistic]).body}
    charges = {Decimal(x["charged"]) for x in ages.get_settled_budgets(network).values()}
    assert charges == {charged_before + Decimal(statistic["epsilon"])}
