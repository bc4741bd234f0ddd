"""Coordinator and sites compare schemas by content, and transfer them in parts."""

import json
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from stickystats.cli.steward.joining import _print_offer, describe_approval
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.registry import schemas
from stickystats.protocol import schema_transfer
from stickystats.query.schema.model import decode_schema, encode_schema, parse_schema
from stickystats.site.commit.participant import Participant
from stickystats.site.state.model import Dataset
from tests.simulation.fixtures import DATASET, PROBE_QUERIES
from tests.support.repair import finish_repair
from tests.support.rollbacks import RestorableCoordinator

BOOLEAN = 'type = "boolean"'
WEIGHT_COLUMN = 'columns.weight = { type = "integer", min = 0, max = 255 }'


def create_schema(values, extra_lines=""):
    return encode_schema(
        parse_schema(f"""
            dataset = "{DATASET}"
            key = "id"
            columns.age = {{ type = "integer", min = 0, max = 120 }}
            columns.smoker = {{ type = "boolean" }}
            columns.arm = {{ type = "category", values = {json.dumps(list(values))} }}
            {extra_lines}
        """)
    )


@pytest.fixture
def coordinator():
    return RestorableCoordinator()


def extend_schema(coordinator, *versions):
    for schema in versions:
        coordinator.apply_command(commands.ExtendSchema(schema))


@contextmanager
def lose_published_schemas(coordinator, *versions, is_restore=True):
    """Only site-a has `versions`. It is absent until exit, so the repair cannot copy them."""
    with coordinator.roll_back_on_exit(is_restore):
        extend_schema(coordinator, *versions)
        coordinator.approve_offers("site-a")
        coordinator.publish_snapshot("site-a", "s1")
        site = coordinator.sites.pop("site-a")
    finish_repair(coordinator)
    yield
    coordinator.sites[site.name] = site
    finish_repair(coordinator)


def get_current_schema(coordinator):
    if (network_id := coordinator.dataset.network_snapshot_id) is None:
        return None
    version = coordinator.machine.archive.get_network(network_id).record.schema_version
    return coordinator.dataset.schemas[version - 1]


@pytest.mark.parametrize("is_restore", [True, False])
def test_lost_versions_are_recovered_in_order(coordinator, is_restore):
    versions = (create_schema("ab"), create_schema("abc"))
    with lose_published_schemas(coordinator, *versions, is_restore=is_restore):
        assert not coordinator.dataset.is_open
    assert tuple(coordinator.dataset.schemas) == coordinator.sites["site-a"].dataset.schemas
    assert get_current_schema(coordinator) == create_schema("abc")


def test_version_with_the_same_number_and_fewer_values_is_not_used(coordinator):
    extend_schema(coordinator, create_schema("a"))
    with lose_published_schemas(coordinator, create_schema("abc")):
        extend_schema(coordinator, create_schema("ab"), create_schema("abcd"))
    assert get_current_schema(coordinator) == create_schema("abcd")
    assert coordinator.read_document(coordinator.request_release(PROBE_QUERIES[0]))
    offer = coordinator.query_history("site-a", "view").offers[DATASET]
    assert offer.schemas == coordinator.sites["site-a"].dataset.schemas


def test_one_extension_replaces_two_lost_ones(coordinator):
    extend_schema(coordinator, create_schema("a"))
    with lose_published_schemas(coordinator, create_schema("ab"), create_schema("abc")):
        extend_schema(coordinator, create_schema("abc"))
    assert get_current_schema(coordinator) == create_schema("abc")
    assert not coordinator.list_approvals("site-a")
    extend_schema(coordinator, create_schema("abcd"))
    coordinator.approve_offers()
    coordinator.publish_snapshot("site-a", "s2")
    assert get_current_schema(coordinator) == create_schema("abcd")
    assert coordinator.read_document(coordinator.request_release(PROBE_QUERIES[0]))


def test_recovered_version_replaces_a_conflicting_one_that_nobody_approved(coordinator):
    lost_schema = create_schema("ab", WEIGHT_COLUMN)
    with lose_published_schemas(coordinator, lost_schema):
        coordinator.change_roster("site-b", "site-c")
        extend_schema(coordinator, create_schema("ab", WEIGHT_COLUMN.replace("255", "300")))
    coordinator.approve_offers()
    assert {site.dataset.schemas[1:] for site in coordinator.sites.values()} == {(lost_schema,)}


def test_values_that_two_stewards_approved_in_different_orders_are_merged(coordinator):
    extend_schema(coordinator, create_schema("a"))
    coordinator.approve_offers()
    with lose_published_schemas(coordinator, create_schema("ab")):
        extend_schema(coordinator, create_schema("ac"))
        coordinator.approve_offers("site-b")
    [problem] = coordinator.recover_history()
    assert "network extend-schema" in problem
    extend_schema(coordinator, create_schema("acb"))
    assert coordinator.recover_history() == []
    coordinator.approve_offers()
    assert coordinator.sites["site-a"].dataset.schemas[-1] == create_schema("acb")
    assert get_current_schema(coordinator) == create_schema("acb")


def test_new_column_is_refused_while_a_lost_one_may_conflict(coordinator):
    with lose_published_schemas(coordinator, create_schema("ab", WEIGHT_COLUMN)):
        command = commands.ExtendSchema(create_schema("ab", WEIGHT_COLUMN.replace("255", "300")))
        refusal = coordinator.submit(command).refusal
        assert refusal.code == "unavailable" and "site-a" in refusal.detail
    assert get_current_schema(coordinator) == create_schema("ab", WEIGHT_COLUMN)


def test_site_refuses_a_request_whose_schema_lacks_its_values(coordinator, monkeypatch):
    """The coordinator has only the view of version 0.5.0, without digests."""
    get_view = Dataset.get_view
    monkeypatch.setattr(
        Dataset, "get_view", lambda self: replace(get_view(self), schema_digests=())
    )
    extend_schema(coordinator, create_schema("a"))
    with lose_published_schemas(coordinator, create_schema("abc")):
        extend_schema(coordinator, create_schema("ab"))
    refusal = coordinator.machine.get_release(coordinator.request_release(PROBE_QUERIES[0])).refusal
    assert refusal.sites == ("site-a",) and "may lack values" in refusal.detail


def test_no_message_holds_more_than_one_part_of_a_schema(coordinator, monkeypatch):
    sizes, receive = [], Participant.receive

    def record_size(participant, peer, payload):
        sizes.append(len(payload))
        receive(participant, peer, payload)

    monkeypatch.setattr(Participant, "receive", record_size)
    monkeypatch.setattr(schema_transfer, "SCHEMA_PART_BYTES", 2000)
    versions = tuple(create_schema(map(str, range(count))) for count in (1000, 1001, 1002))
    with lose_published_schemas(coordinator, *versions):
        assert len(coordinator.dataset.schemas) == 1
    assert tuple(coordinator.dataset.schemas[1:]) == versions
    assert coordinator.query_history("site-a", "view").offers[DATASET].schemas[1:] == versions
    assert max(sizes) < 3000 < len(versions[0])


@pytest.mark.parametrize(
    ("names", "is_refused"),
    [
        (("diagnosis", "code"), True),
        (("diagnosis", "source_code"), True),
        (("code", "source_code"), False),
    ],
)
def test_extension_keeps_the_column_that_a_code_set_reads(coordinator, names, is_refused):
    lines = ['events.visits.start = { type = "date", min = 1990-01-01, max = 2030-12-31 }']
    lines += [f'events.visits.{name}.type = "code"' for name in names]
    extend_schema(coordinator, create_schema("a", "\n".join(lines[:2])))
    command = commands.ExtendSchema(create_schema("a", "\n".join(lines)))
    refusal = coordinator.submit(command).refusal
    assert bool(refusal and "would no longer read 'diagnosis'" in refusal.detail) == is_refused
    assert len(coordinator.machine.state.datasets[DATASET].schemas) == 3 - is_refused


def create_event_schema(**declarations_by_table):
    lines = []
    for table, declarations in declarations_by_table.items():
        start = {"start": 'type = "date", min = 1990-01-01, max = 2030-12-31'}
        lines += [
            f"events.{table}.{it} = {{ {text} }}" for it, text in (start | declarations).items()
        ]
    return create_schema("a", "\n".join(lines))


def create_labs_schema(*names):
    return create_event_schema(labs=dict.fromkeys(names, BOOLEAN))


@pytest.mark.parametrize(
    ("old_names", "added_name", "expected_rank"),
    [
        (("value",), "analyser", 1),
        (("value",), "Ward", 1),
        (("amount", "value"), "unit", 1),
        (("value",), "ward", 0),
        (("amount",), "analyser", 0),
        ((), "analyser", 0),
    ],
)
def test_extension_keeps_the_order_of_events(coordinator, old_names, added_name, expected_rank):
    extend_schema(coordinator, create_labs_schema(*old_names))
    command = commands.ExtendSchema(create_labs_schema(added_name, *old_names))
    assert [coordinator.submit(command).refusal for _ in range(2)] == [None, None]
    _, _, encoded = coordinator.dataset.schemas
    ranks = {it.name: it.sort_rank for it in decode_schema(encoded).tables[0].columns}
    assert ranks == dict.fromkeys(("start", *old_names), 0) | {added_name: expected_rank}
    assert (encoded == command.schema) == (expected_rank == 0)


@pytest.mark.parametrize(
    ("systems", "other_name", "expected"),
    [
        ((None, None, "icd10", "atc"), "is_inpatient", "must keep equal systems"),
        ((None, None, "icd10", None), "is_inpatient", "must keep equal systems"),
        ((None, None, "icd10", "icd10"), "is_inpatient", None),
        (("icd10", None, "icd10", "atc"), "is_inpatient", None),
        ((None, None, "icd10", "atc"), "admitted", None),
    ],
)
def test_declaration_keeps_the_order_of_a_union(coordinator, systems, other_name, expected):
    tables = [
        {
            "code": 'type = "code"' + (f', system = "{system}"' if system else ""),
            other_name: BOOLEAN,
        }
        for system in systems
    ]
    extend_schema(coordinator, create_event_schema(diagnoses=tables[0], drugs=tables[1]))
    schema = create_event_schema(diagnoses=tables[2], drugs=tables[3])
    refusal = coordinator.submit(commands.ExtendSchema(schema)).refusal
    assert expected in refusal.detail if expected else refusal is None
    assert len(coordinator.dataset.schemas) == (2 if expected else 3)


def test_schema_beyond_the_size_limit_is_refused(coordinator, monkeypatch):
    monkeypatch.setattr(schemas, "MAX_TOTAL_SCHEMA_BYTES", 1000)
    outcome = coordinator.submit(commands.ExtendSchema(create_schema(map(str, range(200)))))
    assert "the limit is 1,000" in outcome.refusal.detail


@pytest.mark.parametrize(
    ("extra_lines", "expected"),
    [
        ('max_row_codes = 50\ncolumns.dx = { type = "codes", pattern = "I.+" }', "none to I.+"),
        ('columns.dx = { type = "codes" }', "max_row_codes changes from 50 to 2,000"),
    ],
)
def test_offer_shows_every_change_of_a_schema(coordinator, capsys, extra_lines, expected):
    extend_schema(coordinator, create_schema("a", 'max_row_codes = 50\ncolumns.dx.type = "codes"'))
    coordinator.approve_offers()
    extend_schema(coordinator, create_schema("a", extra_lines))
    [approval] = coordinator.list_approvals("site-a")
    _print_offer(describe_approval(approval))
    assert expected in capsys.readouterr().out


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a union would lose an order column")
def test_extension_declares_different_systems_for_two_tables(coordinator):
    systems = (None, None, "icd10", "atc")
    test_declaration_keeps_the_order_of_a_union(coordinator, systems, "is_inpatient", None)
