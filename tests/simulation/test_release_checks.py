"""The checks of recovered releases and of schema versions accept only their stated cases."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from tests.simulation.site_model import Change, SiteModel

from tests.simulation.analysts import Analysts, Submission
from tests.simulation.datasets import DatasetRun
from tests.simulation.fixtures import DATASET, WARD_QUERIES, create_admit_command
from tests.simulation.scheduler import Scheduler, Violation
from tests.simulation.test_quota_model import SITE, create_model

OTHER_SITE = "site-b"


def create_two_site_model():
    """Attempt 0 has both sites, and attempt 1 only `SITE`."""
    model = create_model(scheduler := Scheduler())
    model.sites[OTHER_SITE] = SiteModel(scheduler, "epsilon", 1, None)
    model.attempts[0].snapshots[OTHER_SITE] = "s0"
    return model


def expect_violation(pattern, is_expected):
    return pytest.raises(Violation, match=pattern) if is_expected else nullcontext()


@pytest.mark.parametrize("missing_condition", [None, "conflict", "commit", "release", "gap"])
def test_recovery_needs_a_conflicting_commit_only_where_a_site_has_no_other(missing_condition):
    model = create_model(Scheduler())
    earlier, recovered = model.attempts.values()
    release_id = b"other" if missing_condition == "release" else earlier.call.release_id
    recovered.call = replace(recovered.call, release_id=release_id)
    if missing_condition != "conflict":
        model.record_conflict(SITE, 0)
    if missing_condition != "commit":
        earlier.commit_times_ms[SITE] = 0
    if missing_condition == "gap":
        recovered.commit_times_ms[SITE] = 0
    assert model.needs_conflicting_commit(recovered) == (missing_condition is None)


@pytest.mark.parametrize("has_lost_time", [False, True])
@pytest.mark.parametrize("has_dataset", [False, True])
def test_lost_charge_needs_an_account_unless_the_site_asks_when_it_joins(
    has_lost_time, has_dataset
):
    model = create_two_site_model()
    attempt = model.attempts[0]
    model.sites[OTHER_SITE].recorded_draws = attempt.get_draws(OTHER_SITE)
    model.roll_back_site(SITE, 0)
    model.sites[SITE].unrecoverable_draws = attempt.get_draws(SITE)
    state = SimpleNamespace(has_lost_time=has_lost_time, datasets=[DATASET] * has_dataset)
    machine = SimpleNamespace(state=state)
    run = SimpleNamespace(name=DATASET, model=model, _get_site_machine=lambda name: machine)
    with expect_violation("can spend the charge", has_dataset or not has_lost_time):
        DatasetRun._check_lost_charges(run, attempt)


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
    model, query = create_two_site_model(), WARD_QUERIES[1]
    earlier, attempt = model.attempts.values()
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
    analysts = Analysts.__new__(Analysts)
    analysts._model = model
    with expect_violation("got another release", version not in expected_versions):
        analysts._check_definitions(Submission(command, [query], 1, 0, 2), attempt)
