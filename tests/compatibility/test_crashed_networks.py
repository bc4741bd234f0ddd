"""Networks of version 0.8.0 that crashed with work in progress finish it after the migration.

`crashed_networks.py FILE 1000 440 6` saved them. To check another such file, run
`python -m tests.compatibility.test_crashed_networks FILE`.
"""

import logging
import lzma
import sys
import traceback
from itertools import product
from pathlib import Path

import msgspec
import pytest

from stickystats.coordinator.commit.signatures import Signer
from stickystats.coordinator.state.commands import ConfirmSites
from stickystats.migrations.checkpoints import mark_restored_state
from stickystats.migrations.coordinator.model import CoordinatorState as FrozenState
from stickystats.migrations.entry import encode_migrate
from stickystats.migrations.protocol.state_format import decode_state
from stickystats.migrations.replay import LogMigration
from stickystats.protocol.document import expand_document
from stickystats.protocol.messages import COORDINATOR_GROUP
from stickystats.site.commit.participant import Participant
from stickystats.site.server.workers import compute_noisy_values
from stickystats.site.state.audit import AUDIT_PREFIX, decode_audit_event
from stickystats.site.state.commands import UpdatePolicy
from stickystats.site.state.draws import DRAW_PREFIX, VALUES_PREFIX, decode_draw
from stickystats.site.state.ledger import COMMIT_PREFIX
from stickystats.steward.reconciliation import compare_ledgers
from tests.simulation import fixtures
from tests.simulation.analysts import ANALYST_NAMES
from tests.simulation.direct import COORDINATOR_PEER, HonestSite, MemoryRecords
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_rollback import DirectStewardClient, restore_site, run_network

NETWORKS_PATH = Path(__file__).with_name("crashed-networks-0.8.0.msgpack.xz")
# With a backup, the network first finishes, and one group then returns to its old disks.
SCENARIOS = ("crash", "reboot", "coordinator backup", "site backup")
FEATURE_COUNT = 12


def read_networks(path):
    return msgspec.msgpack.decode(lzma.decompress(path.read_bytes()))


def start_from_old_disks(group, role, disks, is_cold_start):
    state, records, term = disks
    group.flush()
    group.records, group.term, group.protocol_version = MemoryRecords(records), term + 1, 8
    group.application = group._create_application(group)
    migration = LogMigration(group, group.application, role)
    migration.restore(state)
    if is_cold_start:
        migration.apply(group.application.create_cold_start_command())
    del group.protocol_version
    while migration.frozen_rules is not None:
        migration.apply(encode_migrate(migration.frozen_rules.create_migrate_entry()))
    group._start_application(migration.serialize())


class UpgradedSite(HonestSite):
    def __init__(self, name, disks, is_cold_start):
        super().__init__("site-a")
        self.name, self.peer, keys = (
            name,
            self.peer._replace(group=name),
            fixtures.get_site_keys(name),
        )

        def run_job(job):
            true_values = fixtures.Table(job.fingerprint, job.entry.snapshot).evaluate(
                job.statistics
            )
            self.application.finish_job(job, compute_noisy_values(true_values, job, keys.noise_key))

        def start_job(job):
            self.tasks.append(lambda: run_job(job))

        time_ms = msgspec.json.decode(disks[0][1:])["time_ms"]
        self._create_application = lambda group: Participant(
            group, name, keys, (), start_job, lambda: time_ms
        )
        start_from_old_disks(self, "site", disks, is_cold_start)
        self.application.set_connected(COORDINATOR_PEER, True)


class UpgradedCoordinator(RestorableCoordinator):
    def __init__(self, groups, is_cold_start):
        super().__init__()
        self.old_state = decode_state(groups[COORDINATOR_GROUP][0], FrozenState)
        self.unix_time_ms, create_application = self.old_state.time_ms, self._create_application

        def create_with_old_key(group):
            application, quotas = create_application(group), dict.fromkeys(ANALYST_NAMES)
            application.signer = Signer(fixtures.create_coordinator_genesis([], {}, "rho", quotas))
            return application

        self._create_application = create_with_old_key
        start_from_old_disks(self, "coordinator", groups[COORDINATOR_GROUP], is_cold_start)
        self.sites = {
            name: UpgradedSite(name, disks, is_cold_start)
            for name, disks in groups.items()
            if name != COORDINATOR_GROUP
        }

    def finish_work(self):
        """Do what the operator and the stewards are told to."""
        self.flush()
        if self.machine.are_sites_suspended():
            self.submit(ConfirmSites(()))
        run_network(self)
        for site in self.sites.values():
            if not site.application.machine.is_serving:
                restore_site(self, site)
        for _ in range(3):
            run_network(self)


def has_aborted_decided_attempt(old_state, name, disks):
    """The coordinator had yet to log that abort, so `Migrate` charges the site's account."""
    numbers = set(old_state.sites[name].unsettled_attempts)
    numbers.update(item.attempt for item in old_state.requests.values() if item.is_decided)
    events = [value[32:] for key, value in disks[1].items() if key.startswith(AUDIT_PREFIX)]
    return any(
        it.kind == "abort" and it.attempt in numbers for it in map(decode_audit_event, events)
    )


def check_ledgers(coordinator, groups):
    state = coordinator.machine.state
    assert not state.requests and all(dataset.is_open for dataset in state.datasets.values())
    for name, site in coordinator.sites.items():
        with compare_ledgers(DirectStewardClient(coordinator, site, None)) as comparison:
            assert not comparison.sum_differences("site"), "the coordinator lacks a charge"
            if comparison.sum_differences("coordinator"):
                assert has_aborted_decided_attempt(coordinator.old_state, name, groups[name])
                restore_site(coordinator, site)
        for key, value in groups[name][1].items():
            if key.startswith(VALUES_PREFIX):
                assert site.records[key] == value
            elif key.startswith(DRAW_PREFIX) and decode_draw(value).state == "charged":
                assert decode_draw(site.records[key]).state == "charged"
    accounts = coordinator.get_site_accounts()
    assert accounts == dict.fromkeys(accounts, (0, 0)) | coordinator.get_coordinator_accounts()
    assert not any(reserved for _, reserved in accounts.values())
    assert not any(it.reserved for x in state.analysts.values() for it in x.accounts.values())


def check_documents(coordinator, network):
    """`network["documents"]` are those that version 0.8.0 had when its run ended."""
    for release_id, expected in network["documents"].items():
        document = coordinator.read_document(release_id)
        request = coordinator.old_state.requests.get(release_id)
        if document is not None:
            assert expand_document(document) == expand_document(expected)
        elif request and request.is_decided and not (request.withdrawal or network["rolled_back"]):
            # A site votes anew on a successor, and its policy or snapshots can have changed.
            refusal = coordinator.machine.get_release(release_id).refusal
            assert request.supersedes and refusal.is_charged


def check_network(network, scenario):
    groups = network["groups"]
    coordinator = UpgradedCoordinator(groups, is_cold_start=scenario == "reboot")
    coordinator.finish_work()
    check_ledgers(coordinator, groups)
    check_documents(coordinator, network)
    if scenario in ("crash", "reboot") or network["rolled_back"]:
        return
    documents = {key: coordinator.read_document(key) for key in network["documents"]}
    accounts = coordinator.get_site_accounts()
    if scenario == "coordinator backup":
        state, records, _ = groups[COORDINATOR_GROUP]
        disks = (mark_restored_state(state), records, coordinator.term)
        start_from_old_disks(coordinator, "coordinator", disks, is_cold_start=True)
    else:
        name, site = next(iter(coordinator.sites.items()))
        start_from_old_disks(site, "site", (*groups[name][:2], site.term), is_cold_start=True)
    for site in coordinator.sites.values():
        site.application.set_connected(COORDINATOR_PEER, True)
    coordinator.finish_work()
    check_ledgers(coordinator, groups)
    assert coordinator.get_site_accounts() == accounts
    for release_id, document in documents.items():
        if document is not None:
            assert expand_document(coordinator.read_document(release_id)) == expand_document(
                document
            )


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_work_in_progress_finishes_with_the_same_documents_and_charges(scenario):
    for network in read_networks(NETWORKS_PATH):
        print(network["name"])
        check_network(network, scenario)


def test_lost_vote_on_an_attempt_in_doubt_still_binds_a_paused_site():
    def list_published_ids(network, is_paused):
        coordinator = UpgradedCoordinator(network["groups"], is_cold_start=False)
        for site in coordinator.sites.values():
            if any(it.awaited_snapshots for it in site.application.machine.state.datasets.values()):
                site.submit(UpdatePolicy(fixtures.DATASET, is_paused=is_paused))
        coordinator.finish_work()
        requests = coordinator.old_state.requests.values()
        decided_ids = [it.release_id for it in requests if it.is_decided and not it.supersedes]
        return list(filter(coordinator.read_document, decided_ids))

    networks = [item for item in read_networks(NETWORKS_PATH) if "in doubt" in item["name"]]
    expected = [list_published_ids(network, is_paused=False) for network in networks]
    assert any(expected)
    assert [list_published_ids(network, is_paused=True) for network in networks] == expected


def test_site_indexes_its_commits_in_several_entries(monkeypatch):
    groups = read_networks(NETWORKS_PATH)[-1]["groups"]
    name, disks = list(groups.items())[-1]
    expected = UpgradedSite(name, disks, is_cold_start=False).records
    monkeypatch.setattr("stickystats.migrations.site_conversion.EVENTS_PER_ENTRY", 2)
    assert any(key.startswith(COMMIT_PREFIX) for key in expected)
    assert UpgradedSite(name, disks, is_cold_start=False).records == expected


def test_saved_networks_have_every_kind_of_work_in_progress():
    names = [network["name"].partition(": ")[2] for network in read_networks(NETWORKS_PATH)]
    assert len({feature for name in names for feature in name.split(", ")}) == FEATURE_COUNT


if __name__ == "__main__":
    logging.disable(logging.ERROR)
    networks, failure_count = read_networks(Path(sys.argv[1])), 0
    for (index, network), scenario in product(enumerate(networks), SCENARIOS):
        try:
            check_network(network, scenario)
        except Exception as error:
            failure_count += 1
            line = traceback.extract_tb(error.__traceback__)[-1].line
            print(f"{index}, {scenario}, {network['name']}: {line} {error!r:.100}")
    sys.exit(
        f"{failure_count} of {len(networks) * len(SCENARIOS)} runs failed" if failure_count else 0
    )
