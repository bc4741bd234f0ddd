"""A body keeps its draws at unrotated sites, whichever schema versions the other sites have."""

import json
import random
from types import SimpleNamespace

import pytest

from stickystats.coordinator.api.endpoints.saved_releases import create_request_job
from stickystats.coordinator.state.admission.saved_release_lookup import find_earlier_release
from stickystats.protocol.document import expand_document
from stickystats.query.canonical.form_version import create_lineage
from stickystats.site.state.commands import UpdatePolicy
from tests.coordinator.api.test_request_forms import request_estimate
from tests.coordinator.recovery.repair.test_returning_rosters import activate_roster
from tests.coordinator.state.accounting import test_restrictions
from tests.coordinator.state.registry.test_schemas import create_schema, extend_schema
from tests.simulation import fixtures
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import DATASET
from tests.support.coordinator_log import parse_request
from tests.support.repair import finish_repair

coordinator = test_restrictions.coordinator

NEW_LINEAGE = create_lineage(32)[:20] + bytes(12)  # Without its random bytes.
HISTOGRAM = {"kind": "histogram", "by": [{"column": "arm"}]}
STAGE_CONDITION = "exists(tumours t WHERE t.stage >= 'b')"
STAGE_COUNT = {"kind": "count", "where": STAGE_CONDITION}
STATISTICS = [
    HISTOGRAM,
    STAGE_COUNT,
    {"kind": "count", "where": "arm <> 'a'"},
    {"kind": "count", "where": "arm IN ('a', 'b') OR count(tumours) > 1"},
    {"kind": "count", "where": "arm > 'a' AND NOT exists(tumours t WHERE t.stage <> 'a')"},
    {
        "kind": "histogram",
        "by": [
            {"cases": [STAGE_CONDITION]},
            {"cases": ["count(tumours t WHERE t.stage > 'a') > 2"]},
        ],
    },
]


@pytest.fixture
def lineage():
    return NEW_LINEAGE


def publish_events(coordinator, values, snapshot, *sites):
    """`arm` and `tumours.stage` both get `values`."""
    table = f"""[events.tumours]
        start = {{ type = "date", min = 2020-01-01, max = 2020-12-31 }}
        stage = {{ type = "category", values = {json.dumps(list(values))} }}"""
    extend_schema(coordinator, create_schema(values, table))
    coordinator.approve_offers(*sites)
    for site in sites:
        coordinator.publish_snapshot(site, snapshot)


def create_body(*statistics):
    return {"dataset": DATASET, "statistics": [item | {"epsilon": "0.001"} for item in statistics]}


def request_values(coordinator, statistic):
    """Return each site's sorted values, by its name and snapshot."""
    command, _ = parse_request(coordinator, create_body(statistic))
    document = coordinator.read_document(coordinator.apply_command(command).release_id)
    document = json.loads(expand_document(document))
    results = document["statistics"][0]["sites"]
    return {
        (site["name"], site["snapshot"]): sorted(results[site["name"]]["values"])
        for site in document["sites"]
    }


def assert_free_repeat(coordinator, statistic, first):
    accounts = coordinator.get_site_accounts()
    assert request_values(coordinator, statistic).items() <= first.items()
    assert coordinator.get_site_accounts() == accounts


def test_drop_of_the_only_site_with_the_newest_schema_keeps_that_schema(coordinator):
    test_restrictions.publish_values(coordinator, "abc", "site-c")
    first = request_values(coordinator, HISTOGRAM)
    coordinator.change_roster("site-a", "site-b")
    assert_free_repeat(coordinator, HISTOGRAM, first)


@pytest.mark.parametrize("is_repeated_before_rollback", [False, True])
@pytest.mark.parametrize("silent_site", [None, "site-c"])
def test_repair_recovers_the_schema_version(coordinator, silent_site, is_repeated_before_rollback):
    with coordinator.roll_back_on_exit(silent_site=silent_site):
        extend_schema(coordinator, create_schema("abc"))
        coordinator.approve_offers()
        coordinator.publish_snapshot("site-c", "abc")
        first = request_values(coordinator, HISTOGRAM)
        coordinator.change_roster("site-a", "site-b")
        if is_repeated_before_rollback:
            assert_free_repeat(coordinator, HISTOGRAM, first)
    settle_messages = coordinator.settle_messages
    coordinator.settle_messages = lambda _=None: settle_messages(silent_site)
    finish_repair(coordinator)
    coordinator.change_roster("site-a", "site-b")
    finish_repair(coordinator)
    assert_free_repeat(coordinator, HISTOGRAM, first)


def set_standing_approvals(coordinator, sites):
    for site in sites:
        coordinator.sites[site].submit(UpdatePolicy(DATASET, max_dropped_sites=1))
    coordinator.settle_messages()


@pytest.mark.xfail(strict=True, reason="the backup's network snapshot keeps its schema version")
def test_repair_keeps_the_schema_after_a_lost_return_and_drop(coordinator):
    set_standing_approvals(coordinator, SITE_NAMES)
    activate_roster(coordinator, 2)
    with coordinator.roll_back_on_exit():
        activate_roster(coordinator, 3)
        extend_schema(coordinator, create_schema("abc"))
        coordinator.approve_offers()
        coordinator.publish_snapshot("site-c", "abc")
        first = request_values(coordinator, HISTOGRAM)
        activate_roster(coordinator, 2)
    finish_repair(coordinator)
    assert_free_repeat(coordinator, HISTOGRAM, first)


def test_return_to_an_older_snapshot_keeps_the_schema_after_another_rotation(coordinator):
    test_restrictions.publish_values(coordinator, "abc", "site-c")
    coordinator.publish_snapshot("site-a", "newer")
    first = request_values(coordinator, HISTOGRAM)
    make_current(coordinator, "site-c", "ab")
    assert request_values(coordinator, HISTOGRAM)["site-b", "ab"] == first["site-b", "ab"]


@pytest.mark.xfail(strict=True, reason="a network snapshot id keeps its first schema version")
def test_return_to_an_older_network_snapshot_keeps_the_schema(coordinator):
    test_restrictions.publish_values(coordinator, "abc", "site-c")
    first = request_values(coordinator, HISTOGRAM)
    make_current(coordinator, "site-c", "ab")
    assert request_values(coordinator, HISTOGRAM)["site-b", "ab"] == first["site-b", "ab"]


def make_current(coordinator, site, snapshot):
    version = (
        coordinator.machine.registry.get_view(site, DATASET).snapshots[snapshot].schema_version
    )
    command = fixtures.create_publish_command(site, snapshot, schema_version=version)
    coordinator.sites[site].submit(command)
    coordinator.settle_messages()
    assert coordinator.machine.registry.get_view(site, DATASET).current_snapshot == snapshot


@pytest.mark.parametrize(
    "lineage",
    [
        pytest.param(
            fixtures.FORM_VERSION_2_LINEAGES[DATASET],
            marks=pytest.mark.xfail(strict=True, reason="its event forms have no restriction"),
            id="0.7.0",
        ),
        pytest.param(NEW_LINEAGE, id="0.8.0"),
    ],
)
def test_event_category_range_keeps_its_draw(coordinator):
    publish_events(coordinator, "ab", "events", *SITE_NAMES)
    first = request_values(coordinator, STAGE_COUNT)
    publish_events(coordinator, "abc", "newer", "site-a")
    assert request_values(coordinator, STAGE_COUNT)["site-b", "events"] == first["site-b", "events"]


@pytest.mark.parametrize("seed", range(12))
def test_each_body_is_drawn_once_per_snapshot(coordinator, seed):
    """Only a histogram with another cell is a new statistic, and it never loses a cell."""
    generator, values, members = random.Random(seed), "ab", SITE_NAMES
    publish_events(coordinator, values, "events", *members)
    draws, cell_count = {}, 0
    for step in range(14):
        if generator.random() < 0.5:
            members = sorted(generator.sample(SITE_NAMES, generator.randint(2, 3)))
            coordinator.change_roster(*members)
        else:
            values = "abcdef"[: len(values) + generator.randint(0, 1)]
            publish_events(coordinator, values, f"step-{step}", generator.choice(members))
        for statistic in (HISTOGRAM, *generator.sample(STATISTICS[1:], 2)):
            for (site, snapshot), cells in request_values(coordinator, statistic).items():
                key = (site, snapshot, STATISTICS.index(statistic), len(cells))
                assert draws.setdefault(key, cells) == cells
                if statistic is HISTOGRAM:
                    assert len(cells) >= cell_count
                    cell_count = len(cells)
    for name, site in coordinator.sites.items():
        assert site.get_account() == (f"{sum(key[0] == name for key in draws) / 1000:g}", "0")
    assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts()


@pytest.mark.parametrize("seed", range(12))
def test_each_returned_pin_selects_the_release(coordinator, seed):
    """Pins come from the dataset, an estimate, its `earlier` and a saved request."""
    generator, values, cell_counts = random.Random(seed), ["a", "b"], {}
    log = SimpleNamespace(machine=coordinator.machine, submit_command=coordinator.apply_command)
    archive, analyst = coordinator.machine.archive, next(iter(coordinator.machine.state.analysts))

    def request_release(body):
        return coordinator.apply_command(parse_request(coordinator, body)[0]).release_id

    def check_pin(pin):
        statistic = HISTOGRAM | {"where": f"age > {generator.randrange(6)}"}
        body = create_body(statistic) | {"snapshot": pin.hex()}
        estimate = request_estimate(log, body, analyst)
        assert estimate["statistics"][0]["cell_count"] == cell_counts[pin]
        if earlier := estimate["earlier"]:
            assert request_release(body | {"snapshot": earlier["snapshot"]}).hex() == earlier["id"]
        release_id = request_release(body | {"snapshot": estimate["snapshot"]})
        assert release_id.hex() == estimate["id"] and request_release(body) == release_id
        number = archive.get_release(release_id).number
        job = create_request_job(coordinator.machine, number, lambda _: None)
        assert request_release(json.loads(job())) == release_id

    for step in range(6):
        coordinator.change_roster(*SITE_NAMES)
        if generator.random() < 0.7:
            values.append(f"v{step}")
            extend_schema(coordinator, create_schema(values))
            coordinator.approve_offers()
            coordinator.publish_snapshot("site-c", values[-1])
        if generator.random() < 0.4:
            coordinator.publish_snapshot(generator.choice(SITE_NAMES[:2]), f"step-{step}")
        coordinator.change_roster(*SITE_NAMES[:2])
        body = create_body(HISTOGRAM)
        cell_count = request_estimate(log, body, analyst)["statistics"][0]["cell_count"]
        cell_counts[coordinator.dataset.network_snapshot_id] = cell_count
        for pin in generator.sample(list(cell_counts), len(cell_counts)):
            check_pin(pin)
    assert len(set(cell_counts.values())) > 1


def test_later_pin_never_gets_the_schema_of_a_restored_network_snapshot(coordinator):
    coordinator.change_roster(*SITE_NAMES[:2])
    restored_id = coordinator.dataset.network_snapshot_id
    with coordinator.roll_back_on_exit():
        coordinator.change_roster(*SITE_NAMES)
        test_restrictions.publish_values(coordinator, "abc", "site-c")
        coordinator.change_roster(*SITE_NAMES[:2])
        request_values(coordinator, HISTOGRAM)
        pin = {"snapshot": coordinator.dataset.network_snapshot_id.hex()}
    finish_repair(coordinator)
    coordinator.approve_offers()
    finish_repair(coordinator)
    assert coordinator.dataset.network_snapshot_id == restored_id
    command, _ = parse_request(coordinator, create_body(HISTOGRAM) | pin)
    assert coordinator.machine.archive.get_release(coordinator.submit(command).release_id)
    body = create_body(HISTOGRAM | {"where": "age > 1"}) | pin
    assert (
        coordinator.submit(parse_request(coordinator, body)[0]).refusal.code == "snapshot_retired"
    )


@pytest.fixture
def body_with_lost_pin(coordinator):
    """Its release is on an equivalent with a later schema, so no site has heard of the pin."""
    with coordinator.roll_back_on_exit():
        coordinator.change_roster(*SITE_NAMES[:2])
        body = create_body(HISTOGRAM) | {"snapshot": coordinator.dataset.network_snapshot_id.hex()}
        coordinator.change_roster(*SITE_NAMES)
        test_restrictions.publish_values(coordinator, "abc", "site-c")
        coordinator.change_roster(*SITE_NAMES[:2])
        release_id = coordinator.apply_command(parse_request(coordinator, body)[0]).release_id
    finish_repair(coordinator)
    coordinator.change_roster(*SITE_NAMES[:2])
    finish_repair(coordinator)
    assert coordinator.read_document(release_id)
    return body


def test_release_whose_pin_was_lost_is_not_offered_as_earlier(coordinator, body_with_lost_pin):
    archive = coordinator.machine.archive
    request = SimpleNamespace(
        dataset=DATASET, definitions=archive.get_catalogue_entry(0).definitions
    )
    assert find_earlier_release(archive, request) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="sites hear only of its equivalent")
def test_old_pin_survives_a_restore(coordinator, body_with_lost_pin):
    assert coordinator.machine.archive.find_network(bytes.fromhex(body_with_lost_pin["snapshot"]))


def test_estimate_has_the_highest_cost_at_any_site(coordinator):
    first, second = ({"kind": "count", "where": f"age > {age}"} for age in (1, 2))
    for members, statistic in ((("site-a", "site-b"), first), (("site-b", "site-c"), second)):
        coordinator.change_roster(*members)
        request_values(coordinator, statistic)
    coordinator.change_roster(*SITE_NAMES)
    estimate = request_estimate(coordinator, body := create_body(first, second))
    assert [item["cost"] for item in estimate["statistics"]] == ["0.001", "0.001"]
    assert estimate["cost"] == "0.001"
    coordinator.apply_command(parse_request(coordinator, body)[0])
    assert {site.get_account() for site in coordinator.sites.values()} == {("0.002", "0")}
