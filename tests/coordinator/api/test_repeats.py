"""A saved release can be requested again, with its draws and the meaning of its axes."""

import json

import numpy as np
import pytest

from stickystats.coordinator.api.axis_orders import AxisOrderSelector
from stickystats.coordinator.api.endpoints.saved_releases import create_request_job
from stickystats.coordinator.state.archive import Saved
from stickystats.coordinator.state.model import Refused
from stickystats.coordinator.state.redirects import follow_source
from stickystats.protocol.document import expand_document
from stickystats.query.errors import InvalidRequest
from stickystats.query.events.vocabulary import get_unavailable_vocabulary
from tests.coordinator.state.accounting import test_restrictions
from tests.coordinator.state.accounting.test_restriction_histories import History
from tests.coordinator.state.accounting.test_restrictions import assert_draw_counts, publish_values
from tests.coordinator.state.registry.test_schemas import create_schema, extend_schema
from tests.simulation.fixtures import DATASET
from tests.support.coordinator_log import parse_request

coordinator, lineage = test_restrictions.coordinator, test_restrictions.lineage

# Each is a distinct condition under every schema. A new value of `arm` can change their order.
CASES = [
    "age >= 65",
    "smoker AND arm IN ('a', 'b')",
    "age < 20 AND arm IN ('a', 'b', 'c')",
    "age = 30 OR arm NOT IN ('a', 'b')",
    "age > 90 AND arm <> 'a'",
]


def create_body(cases, **fields):
    statistic = {"kind": "histogram", "by": [{"cases": [text]} for text in cases]}
    return {"dataset": DATASET, "statistics": [statistic | {"epsilon": "0.001"}]} | fields


def read_tables(coordinator, release_id, parsed):
    """Return each site's values by its name and snapshot, with the axes in the request's order."""
    document = json.loads(expand_document(coordinator.read_document(release_id)))
    (order,), (statistic,) = parsed.canonical.axis_indexes, document["statistics"]
    return {
        (site["name"], site["snapshot"]): np.reshape(
            statistic["sites"][site["name"]]["values"], [2] * len(order)
        )
        .transpose(np.argsort(order))
        .tolist()
        for site in document["sites"]
    }


def request_tables(coordinator, body):
    command, parsed = parse_request(coordinator, body)
    return read_tables(coordinator, coordinator.apply_command(command).release_id, parsed)


def test_new_value_keeps_the_draws_of_unrotated_sites(coordinator):
    first = request_tables(coordinator, create_body(CASES[:2]))
    publish_values(coordinator, "abc", "site-a")
    second = request_tables(coordinator, create_body(CASES[:2]))
    assert first["site-b", "ab"] == second["site-b", "ab"]
    assert_draw_counts(coordinator, 2, 1, 1)


def request_tables_as_version_0_7_0(coordinator, body):
    async def list_own_form(self, analyst, parsed):
        return [parsed]

    new_definitions = parse_request(coordinator, body)[0].definitions
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(AxisOrderSelector, "list_forms", list_own_form)
        assert parse_request(coordinator, body)[0].definitions != new_definitions
        return request_tables(coordinator, body)


def test_draws_of_version_0_7_0_are_found_after_the_drop_of_their_schema(coordinator):
    publish_values(coordinator, "abc", "site-c")
    first = request_tables_as_version_0_7_0(coordinator, body := create_body(CASES[:2]))
    accounts = coordinator.get_site_accounts()
    coordinator.change_roster("site-a", "site-b")
    del first["site-c", "abc"]
    assert request_tables(coordinator, body) == first
    assert coordinator.get_site_accounts() == accounts


def test_draws_in_the_order_of_version_0_7_0_are_found(coordinator):
    publish_values(coordinator, "abc", "site-a")
    first = request_tables_as_version_0_7_0(coordinator, body := create_body(CASES[:2]))
    assert request_tables(coordinator, body) == first
    publish_values(coordinator, "abcd", "site-b")
    second = request_tables(coordinator, body)
    assert second["site-a", "abc"] == first["site-a", "abc"]
    assert_draw_counts(coordinator, 1, 2, 1)


@pytest.mark.parametrize(
    ("other_column", "message"),
    [("", "needs one column of type code"), ('cause = { type = "code" }', "only code column")],
)
def test_code_declaration_keeps_a_saved_request_valid(coordinator, other_column, message):
    def create_version(declaration):
        start = 'start = { type = "date", min = 2000-01-01, max = 2030-12-31 }'
        start += f"\n{other_column}"
        return create_schema(
            "ab",
            f'[events.diagnoses]\n{start}\ncode = {{ type = "code"{declaration} }}\n'
            f'[events.drugs]\n{start}\ncode = {{ type = "code" }}',
        )

    extend_schema(coordinator, create_version(""))
    coordinator.approve_offers(*coordinator.sites)
    for site in coordinator.sites:
        coordinator.publish_snapshot(site, "events")
    body = create_body(
        ["exists(union(diagnoses, drugs)[some])"], code_sets={"some": {"codes": ["E11*"]}}
    )
    first = request_tables(coordinator, body)
    extend_schema(coordinator, create_version(', system = "icd10"'))
    assert request_tables(coordinator, body) == first
    with pytest.raises(InvalidRequest, match=message):
        parse_request(coordinator, body | {"code_sets": {"some": {"codes": ["I10"]}}})


class RepeatHistory(History):
    """Requests a few tables many times, through extensions, rotations, drops and returns."""

    def __init__(self, coordinator, seed):
        super().__init__(coordinator, seed)
        self.questions = [self.random.sample(CASES, self.random.randint(2, 3)) for _ in range(3)]
        self.requests = []

    def send_request(self):
        cases = self.random.choice(self.questions)
        cases = self.random.sample(cases, len(cases))
        try:
            command, parsed = parse_request(self.coordinator, create_body(cases))
        except (InvalidRequest, Refused):  # No snapshot may have the value "c".
            return
        if (outcome := self.coordinator.submit(command)).refusal is None:
            self.requests.append((cases, outcome.release_id, command.source_digest, parsed))


@pytest.mark.parametrize("seed", range(16))
def test_each_table_is_drawn_once_and_can_be_requested_again(coordinator, seed):
    history, machine = RepeatHistory(coordinator, seed), lambda: coordinator.machine
    history.run_actions()
    tables, numbers = {}, set()
    for cases, release_id, source_digest, parsed in history.requests:
        release_id = follow_source(machine().archive, release_id, source_digest)
        if not isinstance(saved := machine().get_release(release_id), Saved):
            continue
        numbers.add(saved.number)
        network_id = machine().archive.get_catalogue_entry(saved.number).network_snapshot_id
        released = read_tables(coordinator, release_id, parsed)
        body = create_body(cases, snapshot=network_id.hex())
        assert request_tables(coordinator, body) == released
        for key, values in released.items():
            values = np.transpose(values, np.argsort(cases)).tolist()
            assert tables.setdefault((key, frozenset(cases)), values) == values
    assert len(numbers) > 2
    accounts = coordinator.get_site_accounts()
    for number in numbers:
        body = create_request_job(machine(), number, get_unavailable_vocabulary)()
        command, parsed = parse_request(coordinator, json.loads(body))
        entry = machine().archive.get_catalogue_entry(number)
        assert coordinator.apply_command(command).release_id == entry.release_id
        assert list(parsed.canonical.axis_indexes[0]) == sorted(parsed.canonical.axis_indexes[0])
    assert coordinator.get_site_accounts() == accounts == coordinator.get_coordinator_accounts()
