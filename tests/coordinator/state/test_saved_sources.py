"""The request of a saved release fits the limit on a body, even if its canonical form does not."""

import json

import numpy as np
import pytest

from stickystats.coordinator.server.saved_requests import format_request
from stickystats.query.limits import MAX_BODY_BYTES
from tests.coordinator.state.registry.test_schemas import create_schema, extend_schema
from tests.simulation import fixtures
from tests.support.coordinator_log import build_admit_command
from tests.support.rollbacks import RestorableCoordinator


@pytest.mark.parametrize(
    ("has_source", "condition"),
    [(True, "<>{}"), (False, "<>{}"), (True, " NOT BETWEEN {} AND 500")],
)
def test_request_falls_back_to_the_admitted_statistics(monkeypatch, has_source, condition):
    monkeypatch.setattr(
        fixtures.Table, "evaluate", lambda _, items: [np.zeros(1, np.int64) for _ in items]
    )
    coordinator, name = RestorableCoordinator(), "x" * 60
    column = f'columns.{name} = {{ type = "integer", min = 0, max = 999 }}'
    extend_schema(coordinator, schema := create_schema("a", column))
    coordinator.approve_offers()
    for site in coordinator.sites:
        coordinator.publish_snapshot(site, "s1")
    archive = coordinator.machine.archive

    def save_release(body):
        command = build_admit_command(coordinator, {"dataset": fixtures.DATASET, **body})
        return archive.get_release(coordinator.apply_command(command).release_id).number

    where = " OR ".join(
        f"age={index % 100} AND {name}{condition.format(index + 2)}" for index in range(200)
    )
    count = {"kind": "count", "epsilon": 0.001}
    number = save_release(
        {"purpose": "confidential", "statistics": [count | {"where": where}] * 50}
    )
    entry = archive.get_catalogue_entry(number)
    body = format_request(entry, [schema], archive.get_source(number) if has_source else b"")
    assert len(body) <= MAX_BODY_BYTES
    assert b"confidential" not in body
    assert save_release(json.loads(body)) == number
    assert not archive.get_source(save_release({"statistics": [count]}))
