"""A code pattern that can match nobody is refused, unless the request repeats a release."""

import pytest

from stickystats.coordinator.state import commands
from stickystats.query.canonical import code_patterns
from stickystats.query.errors import InvalidRequest
from tests.support.coordinator_log import (
    SITES,
    SPARE_SITE,
    CoordinatorLog,
    create_schema,
)

pytestmark = pytest.mark.parametrize(
    "pattern", ["E119", "25000", "E11.-", "E11 *", "e11.9", "E10-E14"]
)


@pytest.fixture
def log():
    log = CoordinatorLog()
    schema = create_schema(extra_text='columns.diagnoses = { type = "codes" }')
    log.submit_command(commands.ExtendSchema(schema))
    for site in (*SITES, SPARE_SITE):
        log.rotate_snapshot(site, "s1", schema_version=2)
    return log


def admit_pattern(log, pattern, rho="1", **fields):
    statistic = {"where": f"has_code(diagnoses, '{pattern}')", "rho": rho}
    return log.admit_count(statistic, **fields).release_id


@pytest.fixture
def release_id(log, pattern, monkeypatch):
    """The id of a request that a version without spelling rules admitted."""
    with monkeypatch.context() as patch:
        patch.setattr(code_patterns, "_find_pattern_error", lambda *_: None)
        return admit_pattern(log, pattern)


def test_only_the_admitted_request_repeats(log, pattern, release_id):
    assert admit_pattern(log, pattern) == release_id
    log.publish_release(release_id)
    assert admit_pattern(log, pattern) == release_id
    with pytest.raises(InvalidRequest, match="is invalid for column"):
        admit_pattern(log, pattern, rho="2")
    assert not log.requests


def test_decided_request_repeats_after_a_drop(log, pattern, release_id):
    pin = log.dataset.network_snapshot_id.hex()
    log.decide_release(release_id)
    log.change_roster(SITES[:2])
    assert admit_pattern(log, pattern, snapshot=pin) == release_id
