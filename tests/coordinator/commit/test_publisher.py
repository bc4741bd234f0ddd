import pytest

from stickystats.coordinator.commit import publisher
from stickystats.coordinator.commit.scheduling import followers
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


@pytest.mark.parametrize("is_assembly_faster_than_log", [False, True])
def test_large_roster_logs_positions_once_and_before_the_documents(
    monkeypatch, is_assembly_faster_than_log
):
    monkeypatch.setattr(followers, "SITES_PER_SLICE", 1)
    coordinator = HonestCoordinator()
    application, finish_assembly = coordinator.application, coordinator.application.finish_assembly
    documents = []

    def deliver_documents():
        while documents:
            finish_assembly(*documents.pop())

    def split_documents(call_id, batch):
        documents.extend((call_id, {index: document}) for index, document in batch.items())
        if is_assembly_faster_than_log:
            deliver_documents()

    application.finish_assembly = split_documents
    for query in fixtures.PROBE_QUERIES[:3]:
        application.submit(fixtures.create_admit_command(fixtures.ADMINISTRATOR, [query]), id)
    coordinator.exchange_messages(1000)
    deliver_documents()
    coordinator.flush()

    entries = map(commands.decode_entry, coordinator.log)
    first, *others = [entry for entry in entries if isinstance(entry, commands.CloseBatch)]
    assert not first.entries and first.positions == {
        name: site.application.machine.audit.get_position()
        for name, site in coordinator.sites.items()
    }
    expected_counts = [3] if is_assembly_faster_than_log else [1, 1, 1]
    assert [len(entry.entries) for entry in others] == expected_counts
    assert not any(entry.positions for entry in others)
    assert application.machine.state.catalogue_size == 3
