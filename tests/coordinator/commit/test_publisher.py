from stickystats.coordinator.commit import publisher
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.archive import Saved
from stickystats.protocol.document import expand_document
from stickystats.protocol.document_verification import verify_document
from tests.simulation import fixtures
from tests.simulation.direct import ROSTER, HonestCoordinator


def test_new_leader_publishes_its_own_parts_and_erases_those_of_the_old_one(monkeypatch):
    monkeypatch.setattr(publisher, "PART_BYTES", 100)
    monkeypatch.setattr(publisher, "MAX_PUBLISHED_BYTES", 200)
    coordinator = HonestCoordinator()
    release_id = coordinator.admit_request(next(iter(fixtures.QUERIES.values()))).release_id
    # The first leader stops after its first parts.
    coordinator.application.driver.publisher.on_part_applied = lambda part: None
    coordinator.exchange_messages(1000)
    old_keys = coordinator.application.machine.get_release(release_id).document_part_keys.copy()
    coordinator.term += 1
    coordinator.restart()
    coordinator.exchange_messages(1000)

    machine = coordinator.application.machine
    saved = machine.get_release(release_id)
    assert isinstance(saved, Saved)
    assert len(saved.part_keys) > 1
    verify_document(expand_document(machine.archive.get_document(saved)), ROSTER)
    assert {coordinator.records[b"p" + key] for key in old_keys} == {b""}
    assert len(commands.decode_entry(coordinator.log[-1]).document) <= 200


def test_pending_parts_are_bounded_and_publish_waits_for_all_of_them(monkeypatch):
    monkeypatch.setattr(publisher, "PART_BYTES", 10)
    monkeypatch.setattr(publisher, "MAX_PUBLISHED_BYTES", 20)
    documents = {1: bytes(range(95)), 2: bytes(range(100, 131))}
    proposals, contents, published, pending_counts = [], {}, {}, []

    def propose(entry):
        if isinstance(entry, commands.SaveDocumentPart):
            proposals.append(entry)
            pending_counts.append(len(proposals))
        else:
            parts = [contents[key] for key in entry.part_keys]
            published[entry.attempt] = b"".join(parts) + entry.document

    instance = publisher.Publisher(1, propose)
    for attempt, document in documents.items():
        instance.log_outcomes([commands.Publish(bytes(32), attempt, {}, document)], {})
    while proposals:
        part = proposals.pop(0)
        contents[part.key] = part.content
        instance.on_part_applied(part)
    assert published == documents
    assert max(pending_counts) == publisher.MAX_PENDING_PARTS
