"""Attempts that version 0.3.0 left open finish under their old numbers."""

from pathlib import Path

import msgspec

from stickystats.migrations.entry import encode_migrate
from stickystats.migrations.replay import LogMigration
from stickystats.protocol.document import expand_document
from stickystats.protocol.document_verification import verify_document
from stickystats.versions import MAX_PROTOCOL_VERSION
from tests.compatibility.open_attempts import SITE_COUNTS
from tests.simulation.direct import COORDINATOR_PEER, ROSTER, HonestCoordinator

LOGS_PATH = Path(__file__).with_name("open-attempts-0.3.0.msgpack")


def replay_log(group, commands):
    group.application.set_leadership(False)
    group.records.clear()
    role = "coordinator" if isinstance(group, HonestCoordinator) else "site"
    migration, group.protocol_version = LogMigration(group, group.application, role), 7
    migration.restore(None)
    for command in commands:
        migration.apply(command)
    group.protocol_version = MAX_PROTOCOL_VERSION
    migration.apply(encode_migrate(migration.frozen_rules.create_migrate_entry()))
    group.restart()


def test_attempts_in_every_phase_are_published_and_charged_once():
    coordinator, logs = HonestCoordinator(), msgspec.msgpack.decode(LOGS_PATH.read_bytes())
    replay_log(coordinator, logs["coordinator"])
    for name, site in coordinator.sites.items():
        replay_log(site, logs[name])
        site.application.set_connected(COORDINATOR_PEER, True)
    machine = coordinator.application.machine
    requests = list(machine.state.requests.values())
    numbers = [request.attempt for request in requests]
    assert len(requests) == len(SITE_COUNTS)
    assert list(coordinator.sites["site-a"].dataset.attempts) == numbers[1:]

    for _ in range(2):  # An attempt that a site has not prepared is retried after a delay.
        coordinator.exchange_messages(1000)
    for request in requests:
        stored = machine.archive.get_document(machine.get_release(request.release_id))
        verify_document(expand_document(stored), ROSTER)
    assert {site.get_account() for site in coordinator.sites.values()} == {("0.5", "0")}
    assert machine.state.last_attempt > max(numbers)
