"""A site refuses a code that its snapshot's schema may spell in another way."""

from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from stickystats.query import code_patterns
from stickystats.query.schema import Column, decode_schema
from stickystats.query.statistic_codec import encode_statistic
from stickystats.site.commit import code_spelling, planning
from tests.coordinator.test_schemas import create_schema, extend_schema
from tests.simulation import fixtures
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_checks import defer_checks, finish_checks

DOTTED, UNDOTTED = "[A-Z][0-9]{2}([.][0-9]+)?", "[0-9A-Z]+"


@pytest.fixture(autouse=True)
def evaluate_any_count(monkeypatch):
    monkeypatch.setattr(
        fixtures.Table, "evaluate", lambda _, items: [np.zeros(1, np.int64) for _ in items]
    )


def create_network(old_pattern, new_pattern, approving_sites=()):
    """Only site-a publishes under `new_pattern`. By default, every site approves it."""
    coordinator = RestorableCoordinator()
    for snapshot, pattern in (("s1", old_pattern), ("s2", new_pattern)):
        field = pattern and f", pattern = {pattern!r}"
        extend_schema(coordinator, create_schema("a", f'columns.dx = {{ type = "codes"{field} }}'))
        coordinator.approve_offers(*(approving_sites if snapshot == "s2" else ()))
        for site in ["site-a"] if snapshot == "s2" else coordinator.sites:
            coordinator.publish_snapshot(site, snapshot)
    return coordinator


def create_query(coordinator, codes):
    fields = {"kind": "count", "where": f"has_code(dx, {codes})", "epsilon": "0.1"}
    statistic = fixtures.canonicalize_statistic(
        fields, decode_schema(coordinator.dataset.schemas[-1])
    )
    query = fixtures.PROBE_QUERIES[0]
    return query._replace(statistic=statistic, definition=encode_statistic(statistic))


def request_codes(coordinator, *code_lists, source=b"{}"):
    """Version 0.5.0 logged no `source`."""
    queries = [create_query(coordinator, codes) for codes in code_lists]
    command = fixtures.create_admit_command(fixtures.ADMINISTRATOR, queries)
    version = len(coordinator.dataset.schemas)
    command = replace(command, schema_version=version, source_digest=source)
    return coordinator.apply_command(command).release_id


@pytest.mark.parametrize("approving_sites", [(), ("site-a",)])
@pytest.mark.parametrize(
    ("old_pattern", "new_pattern", "codes"),
    [
        ("", UNDOTTED, "'E119'"),
        ("", "[0-9A-Za-z.]+", "'e11.9'"),
        ("", UNDOTTED, "'E119*'"),
        (DOTTED, f"{DOTTED}|[a-z][0-9.]+", "'e11.9'"),
    ],
)
def test_ambiguous_code_is_refused_at_no_cost(old_pattern, new_pattern, codes, approving_sites):
    coordinator = create_network(old_pattern, new_pattern, approving_sites)
    accounts = coordinator.get_site_accounts()
    refusal = coordinator.machine.get_release(request_codes(coordinator, codes)).refusal
    assert "site-a" not in refusal.sites and "another spelling" in refusal.detail
    assert coordinator.get_site_accounts() == accounts
    assert coordinator.read_document(request_codes(coordinator, "'E11*', 'I10'"))
    coordinator.approve_offers()
    for site in coordinator.sites:
        coordinator.publish_snapshot(site, "s3")
    assert coordinator.read_document(request_codes(coordinator, codes))


@pytest.mark.parametrize("is_ambiguous", [False, True])
def test_long_lists_are_checked_off_the_event_loop(monkeypatch, is_ambiguous):
    coordinator = create_network("", "[0-9A-Za-z.]+")
    jobs = defer_checks(coordinator)
    lists = [", ".join(f"'{it}{n // 10:02}.{n % 10}'" for n in range(800)) for it in "ABC"]
    with monkeypatch.context() as patch:
        patch.setattr(code_spelling, "find_ambiguous_pattern", Mock(side_effect=AssertionError))
        release_id = request_codes(coordinator, *lists, "'e11.9'" if is_ambiguous else "'E11.9'")
    assert coordinator.read_document(request_codes(coordinator, "'E119', 'E11.9'"))
    assert list(coordinator.machine.state.requests) == [release_id]
    finish_checks(coordinator, jobs)
    assert not coordinator.machine.state.requests
    assert (coordinator.read_document(release_id) is None) == is_ambiguous


def test_release_that_an_earlier_version_admitted_finishes():
    coordinator = create_network("", UNDOTTED)
    assert coordinator.read_document(request_codes(coordinator, "'99213'", source=b""))


def test_charged_draw_is_still_served(monkeypatch):
    coordinator = create_network("", UNDOTTED)
    with monkeypatch.context() as patch:
        patch.setattr(planning, "check_code_spelling", lambda *_: None)
        request_codes(coordinator, "'E119'")
    coordinator.publish_snapshot("site-a", "s3")
    assert coordinator.read_document(request_codes(coordinator, "'E119'"))


def test_charged_draw_is_served_with_a_new_one(monkeypatch):
    coordinator = create_network("", UNDOTTED)
    with monkeypatch.context() as patch:
        patch.setattr(planning, "check_code_spelling", lambda *_: None)
        request_codes(coordinator, "'E119'")
    assert coordinator.read_document(request_codes(coordinator, "'E119'", "'I10'"))
    assert not coordinator.read_document(request_codes(coordinator, "'E119'", "'E118'"))


def test_ambiguous_code_is_refused_under_a_recovered_schema():
    coordinator = RestorableCoordinator()
    with coordinator.roll_back_on_exit():
        extend_schema(coordinator, create_schema("a", 'columns.dx = { type = "codes" }'))
        coordinator.approve_offers()
        for site in coordinator.sites:
            coordinator.publish_snapshot(site, "s1")
    column = f'columns.dx = {{ type = "codes", pattern = {UNDOTTED!r} }}'
    extend_schema(coordinator, create_schema("a", column))
    coordinator.recover_history()
    assert not coordinator.read_document(request_codes(coordinator, "'E119'"))


def test_each_spelling_of_a_code_is_checked_once(monkeypatch):
    checked_texts = []
    describe_code_error = code_patterns.describe_code_error

    def record_check(column, text, **options):
        checked_texts.append(text)
        return describe_code_error(column, text, **options)

    monkeypatch.setattr(code_patterns, "describe_code_error", record_check)
    code_patterns.find_ambiguous_pattern(Column("dx", "codes", pattern=DOTTED), {"250.1"}, set())
    assert len(checked_texts) == len(set(checked_texts))
