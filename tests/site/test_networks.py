from msgspec.structs import replace

from stickystats.protocol.messages import UsedNetwork
from stickystats.protocol.roster import get_roster_id
from stickystats.query.identity import get_network_snapshot_id
from stickystats.site.state import commands, networks
from tests.simulation.direct import SITE_NAMES, HonestSite, create_prepare
from tests.simulation.fixtures import DATASET, LINEAGE, PROBE_QUERIES, create_roster
from tests.support.rollbacks import RestorableCoordinator


def test_each_network_is_logged_once_and_read_in_pages(monkeypatch):
    site = HonestSite("site-a")
    for attempt, name in enumerate(["s0", "s1", "s0", "s2", "s2"], 1):
        site.send_calls(create_prepare(attempt, PROBE_QUERIES[:1], snapshots=("s0", "s0", name)))
    batches = map(commands.decode_entry, site.log)
    entries = [entry for batch in batches for entry in getattr(batch, "entries", ())]
    assert sum(bool(entry.network_snapshot) for entry in entries) == 3

    monkeypatch.setattr(networks, "PAGE_NETWORK_COUNT", 2)
    first_page, cursor = site.application.machine.networks.read_page(b"")
    last_page, cursor = site.application.machine.networks.read_page(cursor)
    assert (len(first_page), cursor) == (2, None)
    assert sorted(used.snapshots["site-c"] for used in first_page + last_page) == ["s0", "s1", "s2"]


def test_coordinator_logs_only_unknown_networks_of_the_sender_with_bound_snapshots():
    coordinator = RestorableCoordinator()
    for sites in (SITE_NAMES, (*SITE_NAMES, "site-z")):
        coordinator.sites["site-a"].submit(commands.PinRoster(DATASET, create_roster(sites, 2)))
    coordinator.recover_history("site-a")
    site_networks = coordinator.sites["site-a"].application.machine.networks

    def report_networks(*reported):
        page = [
            replace(
                used, roster_id=get_roster_id(create_roster(used.snapshots, used.roster_version))
            )
            for used in reported
        ]
        site_networks.read_page = lambda start: (page, None)
        coordinator.recover_history("site-a")
        return get_network_snapshot_id(page[-1].roster_id, LINEAGE, ["s0"] * len(SITE_NAMES))

    snapshots, log_length = dict.fromkeys(SITE_NAMES, "s0"), len(coordinator.log)
    ignored = (
        UsedNetwork(DATASET, 1, snapshots),
        UsedNetwork("unknown", 2, snapshots),
        UsedNetwork(DATASET, 2, {"site-b": "s0"}),
        UsedNetwork(DATASET, 2, snapshots | {"site-b": "unbound"}),
        UsedNetwork(DATASET, 2, snapshots | {"site-z": "s0"}),
    )
    report_networks(*ignored)
    assert len(coordinator.log) == log_length

    lost, machine = UsedNetwork(DATASET, 2, snapshots), coordinator.application.machine
    dataset = machine.state.datasets[DATASET]
    current_ids = (dataset.roster_id, dataset.network_snapshot_id)
    assert machine.archive.find_network(report_networks(*ignored, lost))
    assert (dataset.roster_id, dataset.network_snapshot_id) == current_ids
