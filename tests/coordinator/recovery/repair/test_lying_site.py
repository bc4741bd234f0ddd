"""A site's false report changes only that site's own account."""

import pytest
from msgspec.structs import replace

from stickystats.protocol import messages
from stickystats.protocol import repair_messages as recovery
from stickystats.protocol.messages import DecisionRecord, StoredDecision
from stickystats.protocol.schema_transfer import get_schema_digest, read_schema_part
from stickystats.query.schema.model import encode_schema
from stickystats.site.commit.repair_queries import HistoryReader
from stickystats.site.state.commands import PinRoster
from tests.coordinator.recovery.repair.test_restored_sites import lose_values_and_documents
from tests.simulation import fixtures
from tests.simulation.attempt_calls import Commit
from tests.simulation.direct import ROSTER, SITE_NAMES, create_prepare
from tests.simulation.fixtures import ADMINISTRATOR, DATASET, PROBE_QUERIES
from tests.support.repair import (
    admit_count,
    assert_recovered,
    create_analysts,
    create_pooled_coordinator,
    finish_repair,
    get_quota_charges,
    request_as,
    request_repair,
)
from tests.support.rollbacks import RestorableCoordinator

FIRST, SECOND = PROBE_QUERIES[:2]
LYING_SITE = "site-a"


@pytest.fixture
def coordinator():
    coordinator = RestorableCoordinator()
    create_analysts(coordinator, "1", "ada", "ben")
    return coordinator


@pytest.mark.parametrize("is_alone", [False, True])
@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_invented_commit_gets_no_document_and_costs_no_quota(coordinator, is_alone, is_rolled_back):
    site, disks = coordinator.sites[LYING_SITE], coordinator.copy_disks()
    roster = fixtures.create_roster([LYING_SITE], version=2) if is_alone else ROSTER
    site.submit(PinRoster(DATASET, roster))
    prepare = replace(create_prepare(1 << 50, [FIRST], roster), analyst="ada")
    site.send_calls(prepare)
    site.send_calls(Commit(DATASET, prepare.attempt))
    if is_rolled_back:
        coordinator.boot_from_disks(disks, is_restore=True)
    assert len(request_repair(coordinator).problems) == is_alone
    assert coordinator.machine.get_release(prepare.release_id) is None
    assert coordinator.machine.archive.get_roster(coordinator.dataset.roster_id) == ROSTER
    assert coordinator.dataset.accounts[LYING_SITE].charged == site.dataset.charged > 0
    assert get_quota_charges(coordinator, "ada") == ["0"]


@pytest.mark.parametrize(
    "changes",
    [
        {"decision": DecisionRecord(0, 1, 1, bytes(32), bytes(32), (), "ben")},
        {"decision": None, "stored_decision": StoredDecision("ben")},
        {"decision": None, "analyst": "ben"},
        {"analyst": "ben"},
        {"attempt": 1},
        {"definitions": (SECOND.definition,)},
        {"definitions": (b"invalid",)},
        {"definitions": ()},
        {"restricted_ids": (bytes(32),) * 2},
        {"snapshot": "other"},
        {"dataset": "other"},
        {"sequence": -1},
    ],
)
def test_changed_record_affects_no_other_account(coordinator, monkeypatch, changes):
    read_commits = HistoryReader._read_commits

    def read_changed_commits(reader, query):
        is_lying = reader._machine.name == LYING_SITE
        return [
            replace(item, **changes) if is_lying else item for item in read_commits(reader, query)
        ]

    monkeypatch.setattr(HistoryReader, "_read_commits", read_changed_commits)
    with coordinator.roll_back_on_exit():
        release_id = request_as(coordinator, "ada", FIRST)
        document, accounts = coordinator.read_document(release_id), coordinator.dataset.accounts
    finish_repair(coordinator)
    if "sequence" in changes:  # The site's answer does not decode, so it keeps the gate closed.
        coordinator.drop_site(LYING_SITE)
    assert coordinator.read_document(release_id) in (None, document)
    assert get_quota_charges(coordinator, "ada", "ben") == ["0.1", "0"]
    for name in ("site-b", "site-c"):
        assert coordinator.dataset.accounts[name] == accounts[name]
        assert coordinator.machine.state.is_site_recovered(name)


def change_answers(monkeypatch, site, query_type, change_answer):
    answer_query = HistoryReader.answer_query

    def answer_falsely(reader, query):
        answer = answer_query(reader, query)
        is_changed = reader._machine.name == site and isinstance(query, query_type)
        return change_answer(answer, query) if is_changed else answer

    monkeypatch.setattr(HistoryReader, "answer_query", answer_falsely)


def test_endless_pages_of_a_nonmember_keep_no_dataset_closed(coordinator, monkeypatch):
    coordinator.change_roster(*SITE_NAMES[:2])
    site, queued_messages = coordinator.sites["site-c"], []
    change_answers(
        monkeypatch,
        "site-c",
        recovery.ListCommits,
        lambda _, query: recovery.CommitPage((), query.start_sequence + 1),
    )
    receive_message, flush = site.application.receive, site.flush

    def flush_with_latency(elapsed_ms=0):
        while elapsed_ms and queued_messages:
            receive_message(*queued_messages.pop(0))
        return flush(elapsed_ms)

    site.application.receive = lambda *arguments: queued_messages.append(arguments)
    site.flush = flush_with_latency
    coordinator.boot_from_disks(coordinator.copy_disks(), is_restore=True)
    for _ in range(20):
        finish_repair(coordinator)
    assert coordinator.dataset.is_open


def test_false_record_names_no_payer_of_another_release(coordinator, monkeypatch):
    def change_first(records, _):
        changes = {"decision": None, "analyst": "ben", "definitions": (SECOND.definition,)}
        return [replace(records[0], **changes), *records[1:]]

    change_answers(monkeypatch, "site-a", recovery.ReadCommits, change_first)
    with coordinator.roll_back_on_exit():
        request_as(coordinator, "ada", FIRST)
        request_as(coordinator, "ada", SECOND)
    finish_repair(coordinator)
    assert get_quota_charges(coordinator, "ada", "ben") == ["0.2", "0"]


def test_two_sites_charge_no_quota_without_a_signature_or_a_rollback(coordinator):
    prepare = replace(create_prepare(1 << 50, [FIRST]), analyst="ben")
    for name in SITE_NAMES[:2]:
        coordinator.sites[name].send_calls(prepare)
        coordinator.sites[name].send_calls(Commit(DATASET, prepare.attempt))
    coordinator.recover_history("site-a")
    assert coordinator.machine.state.epoch == 0
    assert get_quota_charges(coordinator, "ben") == ["0"]


def test_omitted_commit_refunds_no_quota_of_a_published_pooled_release(monkeypatch):
    coordinator = create_pooled_coordinator()
    change_answers(
        monkeypatch, LYING_SITE, recovery.ListCommits, lambda page, _: replace(page, events=())
    )
    with coordinator.roll_back_on_exit():
        release_id = admit_count(coordinator, "pooled")
        coordinator.settle_messages()
    finish_repair(coordinator)
    assert coordinator.read_document(release_id)
    assert get_quota_charges(coordinator, ADMINISTRATOR) == ["0.005"]
    coordinator.assert_charged_everywhere("0.005")


@pytest.mark.parametrize(
    "definitions", [(SECOND.definition,), (FIRST.definition, SECOND.definition)]
)
def test_authentic_decision_charges_no_other_site_for_changed_definitions(
    coordinator, monkeypatch, definitions
):
    def change_definitions(records, _):
        return [replace(record, definitions=definitions) for record in records]

    change_answers(monkeypatch, LYING_SITE, recovery.ReadCommits, change_definitions)
    withheld_calls = coordinator.withhold_calls(messages.Commit, *SITE_NAMES[1:])
    with coordinator.roll_back_on_exit(), withheld_calls:
        request_as(coordinator, "ada", FIRST)
    finish_repair(coordinator)
    for name in SITE_NAMES[1:]:
        assert coordinator.dataset.accounts[name].charged == 0
        assert coordinator.sites[name].get_account() == ("0", "0")
    assert get_quota_charges(coordinator, "ada") == ["0"]


def test_invented_schema_version_is_only_offered(coordinator, monkeypatch):
    """A stated limit: the lost entries can have added both that site and that version."""
    coordinator.change_roster(*SITE_NAMES[:2])
    schema = encode_schema(fixtures.SCHEMAS[DATASET][1])

    def add_digest(datasets, _):
        digests = (*datasets[DATASET].schema_digests, get_schema_digest(schema))
        return {DATASET: replace(datasets[DATASET], schema_digests=digests)}

    change_answers(monkeypatch, "site-c", recovery.ListDatasets, add_digest)
    change_answers(
        monkeypatch,
        "site-c",
        recovery.ReadSchema,
        lambda _, query: read_schema_part(schema, query.range),
    )
    coordinator.boot_from_disks(coordinator.copy_disks(), is_restore=True)
    finish_repair(coordinator)
    assert len(coordinator.dataset.schemas) == 2
    assert len(coordinator.sites["site-a"].dataset.schemas) == 1
    assert coordinator.read_document(request_as(coordinator, "ada", FIRST))


def test_unsigned_record_that_a_restored_site_contradicts_names_no_payer(coordinator, monkeypatch):
    def change_analyst(records, _):
        return [replace(record, decision=None, analyst="ben") for record in records]

    change_answers(monkeypatch, LYING_SITE, recovery.ReadCommits, change_analyst)
    other_sites = [site for name, site in coordinator.sites.items() if name != LYING_SITE]
    with lose_values_and_documents(coordinator, *other_sites) as documents:
        pass
    assert_recovered(coordinator, documents)
    assert get_quota_charges(coordinator, "ben") == ["0"]
