"""The checks of an analyst's release accept only their stated cases."""

import pytest
from msgspec.structs import replace

from tests.simulation.fixtures import (
    PROBE_QUERIES,
    WARD_QUERIES,
    create_admit_command,
    create_roster,
)
from tests.simulation.model import answers
from tests.simulation.model.site import Change
from tests.simulation.model.state import NetworkSnapshot, Release
from tests.simulation.test_model import (
    OTHER_SITE,
    SITE,
    add_attempt,
    create_model,
    expect_violation,
)


@pytest.mark.parametrize(
    ("snapshots", "version", "is_accepted"),
    [
        ({SITE: "s0", OTHER_SITE: "s0"}, 1, True),
        ({SITE: "s0", OTHER_SITE: "s0"}, 3, True),  # The roster has returned.
        ({SITE: "s0", OTHER_SITE: "s1"}, 1, False),
        ({SITE: "s0"}, 2, False),
    ],
)
def test_pinned_request_gets_exactly_the_pinned_snapshots(snapshots, version, is_accepted):
    model = create_model()
    model.sites[OTHER_SITE].schema_versions["s1"] = 1
    attempt = add_attempt(model, "ana")
    pin = NetworkSnapshot(b"pin", attempt.roster, attempt.snapshots)
    network = NetworkSnapshot(b"other", create_roster(snapshots, version), snapshots)
    model.log.releases[b"id"] = Release(attempt, b"", network)
    command = create_admit_command("ana", PROBE_QUERIES[:1], pin.network_snapshot_id)
    submission = answers.Submission(command, PROBE_QUERIES[:1], pin, 1, 0, 1, release_id=b"id")
    with expect_violation("not on the pinned snapshot", not is_accepted):
        answers.check_release(model, submission)


@pytest.mark.parametrize("version", [1, 2])
@pytest.mark.parametrize(
    ("history", "expected_versions"),
    [
        ({"drop", "used"}, [2]),
        ({"drop", "used", "key"}, [1, 2]),
        ({"drop", "used", "rollback"}, [1, 2]),
        ({"drop"}, [1, 2]),
        ({"rollback"}, [1, 2]),
        ({"rotation", "used"}, [2]),
        ({"rotation", "used", "key"}, [1, 2]),
        ({"rotation"}, [1, 2]),
        ({"unrelated rollback"}, [1]),
        (set(), [1]),
    ],
)
def test_release_keeps_only_a_lost_or_replaced_version(history, expected_versions, version):
    """`OTHER_SITE` has published version 2, and the release's snapshots all have version 1."""
    model, query = create_model(), WARD_QUERIES[1]
    earlier, attempt = add_attempt(model, "ben"), add_attempt(model, "cho", sites=[SITE])
    model.sites[OTHER_SITE].schema_versions["s1"] = 2
    model.sites[OTHER_SITE].snapshot.changes.append(Change("s1", 0))
    model.sites[OTHER_SITE].is_rolled_back = "rollback" in history
    model.sites[SITE].is_rolled_back = "unrelated rollback" in history
    if "rotation" in history:
        model.sites[OTHER_SITE].schema_versions["s2"] = 1
        model.sites[OTHER_SITE].snapshot.changes.append(Change("s2", 0))
        attempt.snapshots[OTHER_SITE] = "s2"
    elif "drop" not in history:
        attempt.snapshots[OTHER_SITE] = "s0"
    if "used" in history:
        earlier.snapshots[OTHER_SITE] = "s1"
    definition = query.definition if version == 2 else query.first_definition
    attempt.call = replace(attempt.call, definitions=(definition,))
    command = create_admit_command("ana", [query], None, "key" if "key" in history else None)
    with expect_violation("got another release", version not in expected_versions):
        answers._check_definitions(
            model, answers.Submission(command, [query], None, 1, 0, 2), attempt
        )
