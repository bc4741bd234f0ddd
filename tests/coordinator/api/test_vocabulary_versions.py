"""The schema version that defines a request after drops and returns."""

import json

import pytest
from msgspec.structs import replace

from stickystats.coordinator.api.endpoints.saved_releases import create_request_job
from stickystats.coordinator.state.commands import ExtendSchema
from stickystats.coordinator.state.registry.schemas import list_used_schemas
from stickystats.query.errors import TooLarge
from stickystats.query.schema.model import decode_schema, encode_schema
from tests.coordinator.api.test_request_forms import EVENT_TABLE
from tests.simulation.fixtures import DATASET
from tests.support.coordinator_log import SITES, CoordinatorLog, create_schema, parse_request
from tests.support.events.fixtures import VOCABULARY, MemoryVocabulary

VOCABULARIES = {
    digit * 64: MemoryVocabulary("omop", VOCABULARY.domains, {"10": codes}, {})
    for digit, codes in (("2", ["11"]), ("3", ["11", "12"]))
}
DESCENDANT_COUNT = {"kind": "count", "where": "exists(visits[s])", "rho": "1"}
TOTAL_COUNT = {"kind": "count", "rho": "1"}
REMAINING_SITES, DROPPED_SITE = SITES[:-1], SITES[-1]


def publish_version(log, version, sites, approving_sites=SITES):
    """Version 3 has another vocabulary, and another value of `sex`."""
    values = ("female", "male", "other")[:version]
    schema = decode_schema(create_schema(values, EVENT_TABLE))
    command = ExtendSchema(encode_schema(replace(schema, vocabulary=str(version) * 64)))
    assert log.submit_command(command).refusal is None
    for site in approving_sites:
        log.update_view(site, schema_count=version)
    for site in sites:
        log.rotate_snapshot(site, f"s{version}", schema_version=version)


@pytest.fixture
def log():
    log = CoordinatorLog()
    publish_version(log, 2, SITES)
    return log


def change_roster(log, sites):
    log.change_roster(sites)
    log.finish_roster_change()
    for site in sites:
        log.update_policy(site, pooled_roster_id=log.dataset.roster_id)


def admit_request(log, *statistics, key=None, **fields):
    """Return the command and its release id."""
    body = {"dataset": DATASET, "code_sets": {"s": {"descendants": ["10"]}}, **fields}
    body["statistics"] = statistics
    command, _ = parse_request(log, body, key=key, get_vocabulary=VOCABULARIES.get)
    result = log.submit_command(command)
    assert result.refusal is None
    return command, result.release_id


def return_with_new_version(log):
    change_roster(log, SITES)
    publish_version(log, 3, [DROPPED_SITE])
    change_roster(log, REMAINING_SITES)


@pytest.mark.parametrize("key", [None, "key"])
def test_old_pin_keeps_its_vocabulary_on_a_returning_roster(log, key):
    change_roster(log, REMAINING_SITES)
    pin = log.dataset.network_snapshot_id.hex()
    first, release_id = admit_request(log, DESCENDANT_COUNT, TOTAL_COUNT)
    log.publish_release(release_id)
    return_with_new_version(log)
    pinned, release_id = admit_request(log, DESCENDANT_COUNT, snapshot=pin, key=key)
    assert pinned.definitions == first.definitions[:1]
    assert log.requests[release_id].form.inherited_schema_version == 2
    log.publish_release(release_id)
    assert admit_request(log, DESCENDANT_COUNT)[0].schema_version == 3
    assert admit_request(log, DESCENDANT_COUNT, snapshot=pin, key=key)[1] == release_id


@pytest.mark.parametrize("precision", [{"rho": "1"}, {"margin": "5"}])
def test_dropped_pin_does_not_answer_an_unpinned_request(log, precision):
    statistic = {"kind": "count", "where": DESCENDANT_COUNT["where"]} | precision
    pin = log.dataset.network_snapshot_id.hex()
    publish_version(log, 3, [DROPPED_SITE])
    first, release_id = admit_request(log, statistic)
    log.publish_release(release_id)
    log.decide_release(pinned_id := admit_request(log, statistic, snapshot=pin)[1])
    change_roster(log, REMAINING_SITES)
    assert admit_request(log, statistic, snapshot=pin)[1] == pinned_id
    assert admit_request(log, statistic)[0].definitions == first.definitions


@pytest.mark.parametrize("statistic", [DESCENDANT_COUNT, TOTAL_COUNT])
def test_retry_of_a_dropped_pin_never_has_other_definitions(log, statistic):
    pin = log.dataset.network_snapshot_id.hex()
    publish_version(log, 3, [DROPPED_SITE])
    first, old_id = admit_request(log, statistic, snapshot=pin)
    log.decide_release(old_id)
    change_roster(log, REMAINING_SITES)
    if statistic is DESCENDANT_COUNT:  # The remaining sites' snapshot has the later vocabulary.
        with pytest.raises(TooLarge, match="no equivalent request"):
            log.create_retry_body(old_id, VOCABULARIES.get)
        return
    body = log.create_retry_body(old_id, VOCABULARIES.get)
    retry, release_id = admit_request(log, *body["statistics"], **body)
    assert retry.definitions == first.definitions
    log.publish_release(release_id)
    number = log.machine.archive.get_release(release_id).number
    body = json.loads(create_request_job(log.machine, number, VOCABULARIES.get)())
    assert admit_request(log, *body["statistics"], **body)[1] == release_id


@pytest.mark.xfail(strict=True, reason="the id in a document cannot include the schema version")
def test_network_snapshot_of_a_release_with_an_old_pin_repeats_it(log):
    change_roster(log, REMAINING_SITES)
    pin = log.dataset.network_snapshot_id.hex()
    return_with_new_version(log)
    release_id = admit_request(log, DESCENDANT_COUNT, snapshot=pin)[1]
    own_pin = log.requests[release_id].network_snapshot_id.hex()
    log.publish_release(release_id)
    assert admit_request(log, DESCENDANT_COUNT, snapshot=own_pin)[1] == release_id


@pytest.mark.parametrize(
    ("fields", "is_repeat"),
    [
        ({"where": "exists(visits[s])"}, False),
        ({"kind": "histogram", "by": [{"column": "sex"}]}, False),
        ({"where": "exists(visits)"}, True),
        ({"where": "sex <> 'male'"}, True),
    ],
)
def test_pooled_release_of_a_returning_roster_needs_the_same_codes_and_cells(
    log, fields, is_repeat
):
    change_roster(log, REMAINING_SITES)
    log.publish_release(first_id := admit_request(log, TOTAL_COUNT | fields, output="pooled")[1])
    return_with_new_version(log)
    assert (admit_request(log, TOTAL_COUNT | fields, output="pooled")[1] == first_id) == is_repeat


@pytest.mark.parametrize("approval_count", range(1, len(SITES) + 1))
def test_drop_keeps_only_a_vocabulary_that_every_member_has_approved(log, approval_count):
    publish_version(log, 3, [DROPPED_SITE], SITES[-approval_count:])
    change_roster(log, REMAINING_SITES)
    expected_version = 3 if approval_count == len(SITES) else 2
    assert admit_request(log, DESCENDANT_COUNT)[0].schema_version == expected_version


def test_schema_is_in_use_if_a_site_can_publish_or_a_request_can_pin_under_it(log):
    def list_used_versions():
        schemas = list_used_schemas(log.machine.state)
        return [version for version in (2, 3, 4) if log.dataset.schemas[version - 1] in schemas]

    publish_version(log, 3, [])
    schema = replace(decode_schema(log.dataset.schemas[-1]), vocabulary="4" * 64)
    log.submit_command(ExtendSchema(encode_schema(schema)))
    assert list_used_versions() == [2, 3, 4]
    for site in log.views:
        log.update_view(site, schema_count=4)
    assert list_used_versions() == [2, 4]
    log.rotate_snapshot(DROPPED_SITE, "s3", schema_version=3)
    log.rotate_snapshot(DROPPED_SITE, "s4", schema_version=4)
    snapshots = log.views[DROPPED_SITE].snapshots
    retired = {"s3": replace(snapshots["s3"], is_retired=True)}
    log.update_view(DROPPED_SITE, snapshots=snapshots | retired)
    assert list_used_versions() == [2, 3, 4]
