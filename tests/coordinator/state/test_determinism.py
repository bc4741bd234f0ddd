"""An entry's result depends on no read, and on no version of stickystats or of Python."""

import re
import sys

import pytest
from msgspec.structs import replace

from stickystats.coordinator.state import commands
from stickystats.migrations.coordinator import commands as frozen_commands
from stickystats.protocol.messages import UsedNetwork
from stickystats.protocol.roster import get_roster_id
from stickystats.query.schema.model import InvalidSchema, decode_schema
from tests.simulation.fixtures import DATASET, create_roster
from tests.simulation.replay import serve_reads
from tests.support.coordinator_log import SITES, CoordinatorLog, create_schema
from tests.support.frozen_log import FrozenLog


def test_read_before_a_lost_roster_is_recorded_does_not_change_an_admission():
    logs = [CoordinatorLog(), CoordinatorLog()]
    lost_id = get_roster_id(create_roster(SITES, version=2))
    used = UsedNetwork(dataset=DATASET, roster_version=2, snapshots=dict.fromkeys(SITES, "s0"))
    for log in logs:
        log.update_policy("site-a", pooled_roster_id=lost_id)
    serve_reads(logs[0].machine)
    for log in logs:
        log.submit_command(commands.RecordNetworks((used,)))
        assert log.machine.archive.find_roster(lost_id) is not None
        assert log.admit_count({"rho": 1}, output="pooled").refusal is None
    assert logs[0].application.serialize() == logs[1].application.serialize()


@pytest.mark.parametrize("has_incarnation", [False, True], ids=["0.3.0", "0.4.0"])
def test_added_pattern_replays_with_the_result_of_its_version(has_incarnation):
    log = FrozenLog(rules_version=0, has_incarnation=has_incarnation)
    for options in ("", ', pattern = "[A-Z]+"'):
        schema = create_schema(extra_text=f'columns.codes = {{ type = "codes"{options} }}')
        log.submit_command(commands.ExtendSchema(schema))
    assert len(log.dataset.schemas) == 2 + has_incarnation


@pytest.mark.parametrize(
    ("columns", "expected"), [(None, ("site-c", "site-a", "site-b")), ((), SITES)]
)
def test_refusal_names_its_sites_in_the_order_of_its_version(columns, expected):
    log = FrozenLog(rules_version=0, total="1")
    log.publish_release(log.admit_names(["old"], columns=columns).release_id)
    log.rotate_snapshot("site-c", "s1")
    assert log.admit_names(["old", "new"], columns=columns).refusal.sites == expected


@pytest.mark.parametrize("rules_version", [1, 0])
def test_quota_that_version_0_4_0_converted_counts_at_a_site_that_returns(rules_version):
    log = FrozenLog(rules_version=0, has_incarnation=False)
    log.create_analyst("ada", "2")
    log.publish_release(log.admit_names(["first"], "ada", columns=None).release_id)
    log.apply_entry(frozen_commands.StartIncarnation(1, 0, 1))
    log.change_roster(SITES[:2])
    log.publish_release(log.admit_names(["second"], "ada").release_id)
    log.start_incarnation(rules_version)
    log.change_roster(SITES)
    log.publish_release(log.admit_names(["second"], "ada").release_id)
    log.start_incarnation()
    log.rotate_snapshot("site-c", "s1")
    assert log.admit_names(["first"], "ada").refusal.code == "quota_exceeded"


def test_upgrade_raises_no_converted_quota_if_no_site_has_returned():
    log = FrozenLog(rules_version=0, has_incarnation=False)
    log.create_analyst("ada", "3")
    log.publish_release(log.admit_names(["first"], "ada", columns=None).release_id)
    log.apply_entry(frozen_commands.StartIncarnation(1, 0, 1))
    log.submit_command(commands.ProposeRoster(DATASET, SITES[1:]))  # It never becomes active.
    log.change_roster(SITES[:2])
    log.change_roster(SITES[:1])
    log.publish_release(log.admit_names(["second"], "ada").release_id)
    log.publish_release(log.admit_names(["of another analyst"]).release_id)
    log.start_incarnation()
    assert log.admit_names(["third"], "ada").refusal is None


def encode_schema_with_column(name):
    return create_schema().replace(b'"age"', f'"{name}"'.encode())


def test_column_name_that_only_a_later_unicode_version_knows_is_applied():
    """No version has assigned U+3F000, in the plane of the newest ideographs."""
    log = CoordinatorLog()
    schema = encode_schema_with_column("name_\U0003f000").replace(DATASET.encode(), b"other")
    assert log.submit_command(commands.CreateDataset(bytes(32), schema, "rho", ())).refusal is None


def test_every_name_character_of_this_interpreter_is_decoded():
    characters = "".join(re.findall(r"\w", "".join(map(chr, range(sys.maxunicode + 1)))))
    for start in range(0, len(characters), 128):
        name = characters[start : start + 128]
        assert decode_schema(encode_schema_with_column(name)).has_column(name)


@pytest.mark.parametrize("name", ["a;b", "a\x9bb", "a\u202eb", "a\u2066b", " a", "SEX"])
def test_encoded_schema_with_an_unsafe_name_is_invalid(name):
    with pytest.raises(InvalidSchema):
        decode_schema(encode_schema_with_column(name))


def test_publication_that_matches_no_attempt_is_reported(caplog):
    log = CoordinatorLog()
    release_id = log.admit_names(["count"]).release_id
    entry = commands.Publish(release_id, log.requests[release_id].attempt, {}, b"x")
    log.apply_entry(entry)  # It is not decided.
    assert not log.requests[release_id].is_decided
    log.decide_release(release_id)
    for item in (replace(entry, attempt=1), replace(entry, release_id=bytes(32)), entry, entry):
        log.apply_entry(item)
    assert list(log.machine.unmatched_release_ids) == [release_id, release_id, bytes(32)]
    assert caplog.text.count("matches no attempt") == 3
