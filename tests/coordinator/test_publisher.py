from stickystats.coordinator import commands, publisher
from stickystats.coordinator.archive import Saved
from stickystats.protocol.document import expand_document, verify_document
from tests.simulation import fixtures
from tests.simulation.direct import ROSTER, HonestCoordinator


def test_new_leader_publishes_its_own_parts_and_erases_those_of_the_old_one(monkeypatch):
    monkeypatch.setattr(publisher, "PART_BYTES", 100)
    monkeypatch.setattr(publisher, "MAX_PUBLISHED_BYTES", 200)
    coordinator = HonestCoordinator()
    release_id = coordinator.admit_request(next(iter(fixtures.QUERIES.values()))).release_id
    # The first leader stops after one part.
    coordinator.application.driver.publisher.on_part_applied = lambda part: None
    coordinator.exchange_messages(1000)
    (old_key,) = coordinator.application.machine.get_release(release_id).document_part_keys
    coordinator.term += 1
    coordinator.restart()
    coordinator.exchange_messages(1000)

    machine = coordinator.application.machine
    saved = machine.get_release(release_id)
    assert isinstance(saved, Saved)
    assert len(saved.part_keys) > 1
    verify_document(expand_document(machine.archive.get_document(saved)), ROSTER)
    assert coordinator.records[b"p" + old_key] == b""
    assert len(commands.decode_entry(coordinator.log[-1]).document) <= 200
