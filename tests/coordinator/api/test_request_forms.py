"""What the API derives from a request: its definitions, its estimate and its catalogue matches."""

import pytest

from stickystats.cluster.network import build_dataset_command
from stickystats.coordinator.api.endpoints.estimates import create_estimate
from stickystats.coordinator.server.search import Search, canonicalize_filter
from stickystats.coordinator.server.summaries import Forecast, summarize_release
from stickystats.coordinator.state import commands
from stickystats.query.canonical.form_version import CURRENT_FORM_VERSION
from stickystats.query.identity import get_statistic_id
from stickystats.query.schema.model import encode_schema
from tests.simulation.fixtures import ADMINISTRATOR, DATASET
from tests.support import coordinator_log
from tests.support.coordinator_log import SITES, CoordinatorLog, create_schema
from tests.support.query import PATIENTS, build_definition

DIABETES = "has_code(diagnoses, 'E11*')"


def list_refusals(log, cost="rho=1", columns=()):
    version = len(log.dataset.schemas)
    command = commands.Admit(
        ADMINISTRATOR, DATASET, None, version, (b"1",), (cost,), columns=columns
    )
    forecast = Forecast("", 1, "rho", "1", None, None, [])
    estimate = create_estimate(log.machine, command, [get_statistic_id(b"1")], [forecast])
    return [(refusal["code"], refusal["sites"]) for refusal in estimate["refusals"]]


@pytest.mark.parametrize(("is_new_lineage", "release_count"), [(False, 2), (True, 1)])
def test_lineage_selects_the_canonical_form(monkeypatch, is_new_lineage, release_count):
    if is_new_lineage:
        lineage = build_dataset_command(PATIENTS, "rho").lineage
        monkeypatch.setattr(coordinator_log, "LINEAGE", lineage)
    log = CoordinatorLog()
    log.admit_count({"where": "age >= 18 AND (age < 65 OR sex = 'male')", "rho": 1})
    log.admit_count({"where": "age >= 18 AND age < 65 OR age >= 18 AND sex = 'male'", "rho": 1})
    assert len(log.requests) == release_count


@pytest.mark.parametrize(("rules_version", "code"), [(0, "invalid_request"), (1, "site_policy")])
def test_huge_cost_is_refused_by_a_statistic_cap(rules_version, code):
    log = CoordinatorLog(rules_version)
    log.update_policy(SITES[0], statistic_cap="0.01")
    assert log.admit_names(["a"], costs=("epsilon=1e16",)).refusal.code == code
    assert not rules_version or (code, SITES[:1]) in list_refusals(log, "epsilon=1e16")


def test_estimate_foresees_a_column_that_a_snapshot_lacks():
    log = CoordinatorLog()
    schema = create_schema(extra_text='columns.smoker = { type = "boolean" }')
    assert log.submit_command(commands.ExtendSchema(schema)).refusal is None
    log.rotate_snapshot(SITES[0], "s1", schema_version=2)
    assert list_refusals(log, columns=("age", "smoker")) == [("site_policy", SITES[1:])]
    assert list_refusals(log, columns=("age",)) == []


@pytest.mark.parametrize(
    ("where", "statistics", "is_match"),
    [
        (DIABETES, [{"where": f"NOT {DIABETES}"}], False),
        ("smoker", [{"where": "NOT smoker"}], False),
        ("smoker", [{"where": "smoker IS NULL"}], False),
        ("smoker", [{"where": "age > 64 OR smoker"}], False),
        ("smoker", [{"kind": "histogram", "by": [{"column": "smoker"}]}], False),
        ("smoker AND age > 64", [{"where": "smoker"}, {"where": "age > 64"}], False),
        ("age >= 18", [{"where": "age >= 65 OR age >= 18 AND smoker"}], True),
        ("age >= 65", [{"where": "age >= 65 OR age >= 18 AND smoker"}], False),
        ("age >= 18", [{"where": "age >= 65 OR age >= 18 AND smoker OR hba1c > 7"}], False),
        ("age < 65", [{"where": "age < 18 AND hba1c > 7 OR age BETWEEN 18 AND 64"}], True),
        ("sex <> 'other'", [{"where": "sex = 'male' OR sex = 'female' AND smoker"}], True),
        ("hba1c > 7", [{"where": "hba1c IS NULL OR hba1c > 7 AND smoker"}], False),
        ("smoker = true", [{}, {"where": "age > 64 AND smoker"}], True),
        (f"NOT {DIABETES}", [{"where": f"NOT ({DIABETES} OR smoker)"}], True),
    ],
)
def test_catalogue_matches_whole_conditions_of_one_filter(where, statistics, is_match):
    filters = canonicalize_filter(where, [(encode_schema(PATIENTS), CURRENT_FORM_VERSION)])
    definitions = tuple(build_definition(**fields) for fields in statistics)
    assert bool(summarize_release(definitions, Search(filters=filters))) == is_match
