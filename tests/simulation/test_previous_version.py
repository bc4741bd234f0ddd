"""Groups with protocol version 7, which can have replicas of 0.7.0, get nothing newer."""

from collections import Counter
from contextlib import suppress

import msgspec
import pytest

from stickystats.consensus.replica import Replica
from stickystats.coordinator.commit import coordinator
from stickystats.coordinator.commit.scheduling.activation import AttemptQueue
from stickystats.coordinator.recovery.repair.run import RepairRun
from stickystats.coordinator.state import commands as coordinator_commands
from stickystats.protocol import messages
from stickystats.protocol.added_fields import has_added_content
from stickystats.protocol.repair_messages import CommitRecord
from stickystats.protocol.state_format import LAST_LEGACY_STATE_FORMAT
from stickystats.site.state import commands as site_commands
from tests.coordinator.recovery.test_gate import ABSENT_SITE, SECOND, add_pending_request
from tests.simulation import hosts, upgrades
from tests.simulation.direct import COORDINATOR_PEER, DirectGroup
from tests.simulation.fixtures import ADMINISTRATOR, DATASET
from tests.simulation.profile import PRESETS
from tests.simulation.scheduler import require
from tests.simulation.test_simulation import run_passing_seeds
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_rollback import restore_site, roll_back_site, save_site


def check_version_7_format(value):
    require(not has_added_content(value), f"version 0.7.0 cannot decode {value!r:.300}")


@pytest.fixture
def checked_counts(monkeypatch):
    """Check every input of a replica that supports only version 7, and count them by type."""
    counts, initialize = Counter(), Replica.__init__

    def check_value(value):
        check_version_7_format(value)
        counts[type(value).__name__] += 1
        if isinstance(value, messages.Call):
            check_value(messages.decode_body(value.body))

    def add_checks(application):
        apply, receive, serialize = application.apply, application.receive, application.serialize
        is_coordinator = isinstance(application, coordinator.Coordinator)
        commands = coordinator_commands if is_coordinator else site_commands
        decode_message = (
            messages.decode_site_message if is_coordinator else messages.decode_coordinator_message
        )

        def apply_checked(command):
            check_value(commands.decode_entry(command))
            apply(command)
            check_value(application.machine.state)
            require(serialize()[0] == LAST_LEGACY_STATE_FORMAT, "the state has a new format")

        def receive_checked(peer, payload):
            check_value(decode_message(payload))
            receive(peer, payload)

        application.apply, application.receive = apply_checked, receive_checked

    def initialize_with_checks(self, *arguments, settings, **options):
        initialize(self, *arguments, settings=settings, **options)
        if settings.max_protocol_version == 7:
            add_checks(self.application)

    monkeypatch.setattr(Replica, "__init__", initialize_with_checks)
    monkeypatch.setattr(hosts, "MAX_PROTOCOL_VERSION", 7)
    monkeypatch.setattr(upgrades, "NEXT_VERSION", 8)
    return counts


@pytest.mark.parametrize("preset", ["swarm", "drops", "cancellations"])
def test_upgrade_from_version_7_keeps_every_promise(monkeypatch, checked_counts, preset):
    monkeypatch.setitem(PRESETS, preset, PRESETS[preset] | {"upgrades_replicas": True})
    assert run_passing_seeds(range(10), preset)["replica upgraded"]
    assert {"Acknowledgement", "Reply", "Abort", "SiteState"} <= checked_counts.keys()


def test_restore_under_version_7_keeps_every_promise(checked_counts):
    run_passing_seeds(range(10), "doubts")
    assert {"HistoryQuery", "HistoryPage"} <= checked_counts.keys()


def cancel_pending_request(network):
    release_id = add_pending_request(network)
    with network.withhold_calls(messages.Prepare, ABSENT_SITE):
        network.apply_command(coordinator_commands.CancelRelease(ADMINISTRATOR, release_id))
    network.settle_messages()


def submit_standing_approval(network):
    """The site's event stays unacknowledged until the next exchange of messages."""
    network.sites[ABSENT_SITE].submit(site_commands.UpdatePolicy(DATASET, max_dropped_sites=1))


@pytest.mark.parametrize("use_feature", [cancel_pending_request, submit_standing_approval])
def test_coordinator_image_of_version_7_repairs_from_upgraded_sites(monkeypatch, use_feature):
    with monkeypatch.context() as patch:
        patch.setattr(DirectGroup, "protocol_version", 7)
        network = RestorableCoordinator()
        disks = network.copy_disks()
    network.settle_messages()
    release_id = network.request_release(SECOND)
    expected_document, receive = network.read_document(release_id), coordinator.Coordinator.receive
    use_feature(network)

    def receive_checked(self, peer, payload):
        check_version_7_format(messages.decode_site_message(payload))
        receive(self, peer, payload)

    monkeypatch.setattr(coordinator.Coordinator, "receive", receive_checked)
    network.protocol_version = 7
    network.boot_from_disks(disks)
    assert expected_document and network.read_document(release_id) == expected_document


def test_status_on_a_new_connection_loses_no_field_and_repeats_no_cancellation():
    network = RestorableCoordinator()
    cancel_pending_request(network)
    submit_standing_approval(network)
    network.boot_from_disks(network.copy_disks(), is_cold_start=False)
    assert network.machine.registry.get_view(ABSENT_SITE, DATASET).policy.max_dropped_sites == 1
    entry_types = [
        type(site_commands.decode_entry(entry)) for entry in network.sites[ABSENT_SITE].log
    ]
    assert entry_types.count(site_commands.SaveCancellations) == 1


@pytest.mark.parametrize("follower_version", [7, 8])
def test_follower_gets_cancellation_ids_only_with_version_8(follower_version):
    network = RestorableCoordinator()
    cancel_pending_request(network)
    network.application.set_leadership(False)
    network.protocol_version = follower_version
    for site in network.sites.values():
        site.application.set_connected(COORDINATOR_PEER, True)
    network.settle_messages()
    log_sequence = network.machine.state.log_sequence
    is_logged = network.application.is_sequence_logged(network.sites, log_sequence)
    assert is_logged == (follower_version == 8)
    assert network.flush() == []


def test_pending_prepare_is_encoded_again_for_a_site_that_returns_to_version_7(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(DirectGroup, "protocol_version", 7)
        network = RestorableCoordinator()
        backup = save_site(site := network.sites[ABSENT_SITE])
    network.settle_messages()
    monkeypatch.setattr(AttemptQueue, "list_aborting_attempts", lambda _: (1,))
    with network.withhold_calls(messages.Prepare, ABSENT_SITE) as calls:
        release_id = network.admit_request(SECOND).release_id
        network.settle_messages()
    [(lost_call_id, lost_body)] = {(call.call_id, call.body) for _, call in calls}
    assert has_added_content(messages.decode_body(lost_body))
    site.protocol_version = 7
    roll_back_site(site, backup)
    with network.withhold_calls(messages.Prepare, ABSENT_SITE) as calls:
        restore_site(network, site)
    _, last_call = calls[-1]
    check_version_7_format(messages.decode_body(last_call.body))
    assert last_call.call_id != lost_call_id
    network.settle_messages()
    assert network.read_document(release_id)
    assert network.get_site_accounts() == network.get_coordinator_accounts()


@pytest.fixture
def restored_records(monkeypatch):
    """Those that a site with a restore under version 8 sends to a repair under version 7."""
    with monkeypatch.context() as patch:
        patch.setattr(DirectGroup, "protocol_version", 7)
        network = RestorableCoordinator()
        disks, backup = network.copy_disks(), save_site(site := network.sites[ABSENT_SITE])
    network.settle_messages()
    network.request_release(SECOND)
    roll_back_site(site, backup)
    restore_site(network, site)
    records, add_answer = [], RepairRun.add_answer

    def record_answer(self, name, answer):
        with suppress(msgspec.ValidationError):  # The answer to another query.
            records.extend(msgspec.msgpack.decode(answer.body, type=list[CommitRecord]))
        add_answer(self, name, answer)

    monkeypatch.setattr(RepairRun, "add_answer", record_answer)
    network.protocol_version = 7
    network.boot_from_disks(disks, is_restore=True)
    assert network.recover_history() == []
    return [record for record in records if record.is_restored]


def test_coordinator_with_version_7_still_gets_the_signed_payers(restored_records):
    """A backup of 0.7.0 has that version under 0.8.0 too, until every replica is connected."""
    payers = {payer.analyst for item in restored_records for payer in item.payers.values()}
    assert payers == {ADMINISTRATOR}


@pytest.mark.xfail(strict=True, reason="the format of 0.7.0 cannot name a restored draw's payer")
def test_coordinator_of_0_7_0_can_decode_the_records_of_a_restored_site(restored_records):
    assert not any(map(has_added_content, restored_records))
