"""Event tables and vocabularies after a rollback of the coordinator."""

from types import SimpleNamespace

import pytest

from stickystats.coordinator.state.commands import ExtendSchema
from stickystats.protocol.messages import Prepare, Refusal, ReleaseRequest
from stickystats.query.events.vocabulary import VocabularyUnavailable
from stickystats.query.statistics.binding import BoundRelease
from stickystats.site.commit.jobs import DrawJob
from stickystats.site.commit.votes.requests import select_vocabularies
from tests.coordinator.state.registry.test_schemas import (
    create_schema,
    extend_schema,
    get_current_schema,
    lose_published_schemas,
)
from tests.query.test_event_requests import define_body, encode_body
from tests.simulation.fixtures import DATASET
from tests.support.events.fixtures import SCHEMA, VOCABULARY, MemoryVocabulary
from tests.support.repair import finish_repair
from tests.support.rollbacks import RestorableCoordinator

FIRST_DIGEST, SECOND_DIGEST = "a" * 64, "b" * 64
EVENT_TABLE = 'events.labs.start = { type = "date", min = 1970-01-01, max = 2030-12-31 }'
LATER_VOCABULARY = MemoryVocabulary("omop", VOCABULARY.domains, {"10": ["11"]}, {})


def pin_vocabulary(digest):
    return create_schema("a", f'vocabulary = "{digest}"\n{EVENT_TABLE}')


@pytest.fixture
def coordinator():
    return RestorableCoordinator()


def test_return_to_an_earlier_vocabulary_keeps_every_version(coordinator):
    extend_schema(coordinator, pin_vocabulary(FIRST_DIGEST))
    coordinator.approve_offers()
    with coordinator.roll_back_on_exit():
        extend_schema(coordinator, pin_vocabulary(SECOND_DIGEST))
        coordinator.approve_offers()
        coordinator.publish_snapshot("site-a", "next")
        extend_schema(coordinator, pin_vocabulary(FIRST_DIGEST))
        coordinator.approve_offers()
        expected_versions = coordinator.dataset.schemas
    finish_repair(coordinator)
    assert get_current_schema(coordinator) == pin_vocabulary(SECOND_DIGEST)
    assert coordinator.dataset.schemas == expected_versions


def test_vocabulary_of_a_dropped_site_does_not_supersede_a_newer_one(coordinator):
    extend_schema(coordinator, pin_vocabulary(FIRST_DIGEST))
    with lose_published_schemas(coordinator, pin_vocabulary(SECOND_DIGEST)):
        coordinator.change_roster("site-b", "site-c")
        extend_schema(coordinator, newest := pin_vocabulary("c" * 64))
    assert coordinator.dataset.schemas[-2:] == [pin_vocabulary(SECOND_DIGEST), newest]


@pytest.mark.parametrize("is_restore", [False, True])
@pytest.mark.parametrize("change", ["table", "vocabulary"])
def test_event_extension_waits_for_every_member(coordinator, change, is_restore):
    first = pin_vocabulary(FIRST_DIGEST) if change == "vocabulary" else create_schema("a")
    extend_schema(coordinator, first)
    coordinator.boot_from_disks(coordinator.copy_disks(), is_restore, silent_site="site-c")
    second = pin_vocabulary(SECOND_DIGEST) if change == "vocabulary" else None
    command = ExtendSchema(second or create_schema("a", EVENT_TABLE))
    assert coordinator.submit(command).refusal.code == "unavailable"
    finish_repair(coordinator)
    assert coordinator.submit(command).refusal is None


@pytest.mark.parametrize(
    ("first_vocabulary", "expected_type"),
    [(VOCABULARY, BoundRelease), (None, str), (LATER_VOCABULARY, Refusal)],
)
def test_repeat_uses_the_vocabulary_of_its_release(first_vocabulary, expected_type):
    def get_vocabulary(digest):
        if digest == FIRST_DIGEST and first_vocabulary is None:
            raise VocabularyUnavailable(digest)
        return first_vocabulary if digest == FIRST_DIGEST else LATER_VOCABULARY

    dataset = SimpleNamespace(schemas=tuple(map(pin_vocabulary, (FIRST_DIGEST, SECOND_DIGEST))))
    request = ReleaseRequest(0, bytes(32), b"", (), "ada", "")
    statistics = define_body(encode_body({"kind": "count", "where": "exists(drugs[metformin])"}))
    job = DrawJob(None, b"", [], [item.statistic for item in statistics], SCHEMA)
    job.vocabularies = select_vocabularies(dataset, Prepare(DATASET, 0, (request,)), request)
    assert isinstance(job.create_binder(get_vocabulary)(), expected_type)
