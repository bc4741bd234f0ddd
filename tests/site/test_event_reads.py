"""A site checks its policy against what an event statistic reads, whatever the coordinator says."""

import pytest
from msgspec.structs import replace

from stickystats.site.commit.votes import requests
from stickystats.site.state.commands import UpdatePolicy
from tests.coordinator.state.accounting import test_restrictions
from tests.coordinator.state.registry.test_schemas import create_schema, extend_schema
from tests.simulation.fixtures import DATASET
from tests.support.events.fixtures import DATE
from tests.support.site_checks import defer_checks, finish_checks

coordinator, lineage = test_restrictions.coordinator, test_restrictions.lineage

LABS = f"""[events.labs]
start = {{ {DATE} }}
is_positive = {{ type = "boolean" }}
is_urgent = {{ type = "boolean" }}
"""


@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize(
    ("where", "is_refused"),
    [
        ("first(labs).is_urgent", True),
        ("exists(labs a WHERE exists(labs b WHERE b.is_positive = a.is_urgent))", True),
        ("exists(labs a WHERE a.is_urgent AND a.start = first(labs).start)", False),
    ],
)
def test_site_refuses_every_use_of_a_column(coordinator, monkeypatch, where, is_refused, is_large):
    if is_large:
        monkeypatch.setattr(requests, "MAX_INLINE_GRAPH_BYTES", 0)
    extend_schema(coordinator, create_schema("ab", LABS))
    coordinator.approve_offers(*coordinator.sites)
    for site in coordinator.sites:
        coordinator.publish_snapshot(site, "events")
    policy = UpdatePolicy(DATASET, forbidden_columns=("labs.is_positive",))
    coordinator.sites["site-b"].submit(policy)
    jobs = defer_checks(coordinator)
    command = replace(test_restrictions.build_command(coordinator, where), columns=())
    release_id = coordinator.apply_command(command).release_id
    assert bool(jobs) == is_large
    while jobs:
        finish_checks(coordinator, jobs)
    if is_refused:
        refusal = coordinator.machine.get_release(release_id).refusal
        assert "the steward forbids column labs.is_positive" in refusal.detail
    test_restrictions.assert_draw_counts(coordinator, *[int(not is_refused)] * 3)
