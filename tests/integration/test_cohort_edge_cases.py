"""Cohort analyses of constructed patients: ties at entry, early exits and no outcome."""

from datetime import date, timedelta
from itertools import count

import pytest
from msgspec.structs import replace

from stickystats.steward import operations
from tests.integration.test_cohort_designs import count_cohort, release_tables, run_analysis
from tests.support.cohorts import NETWORK_OPTIONS
from tests.support.events.exports import SCHEMA_TEXT, list_arguments, publish_export, write_export
from tests.support.network import run_command, start_network

ENTRY = {"table": "labs", "code_set": {"codes": ["A1", "B1"]}}
OUTCOME = {"table": "labs", "code_set": {"codes": ["C1"]}}
SNAPSHOT_NUMBERS = count(1)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("network")
    (schema_path := directory / "schema.toml").write_text(SCHEMA_TEXT)
    with start_network(directory, 1, schema_path=schema_path, **NETWORK_OPTIONS) as network:
        yield network


def format_tables(patients):
    """A patient is (entry codes, days of follow-up, whether the outcome ends them)."""
    entry_date = date(2018, 6, 1)
    lines = {"patients": ["id,age"], "periods": ["id,start,end"], "labs": ["id,start,code,value"]}
    for key, (codes, day_count, has_outcome) in enumerate(patients):
        end_date = entry_date + timedelta(day_count)
        lines["patients"].append(f"{key},50")
        lines["periods"].append(f"{key},2010-01-01,{end_date}")
        lines["labs"] += [f"{key},{entry_date},{code},1" for code in codes]
        lines["labs"] += [f"{key},{end_date},C1,1"] * has_outcome
    return {name: "\n".join(items) + "\n" for name, items in lines.items()}


def publish_patients(network, directory, patients):
    publish_export(
        network, "site-01", f"s{next(SNAPSHOT_NUMBERS)}", directory, format_tables(patients)
    )


def build_entry_criterion(code):
    return {"kind": "entry", "column": "code", "code_set": {"codes": [code]}}


@pytest.mark.parametrize(
    ("max_days", "groups", "expected_percent"),
    [
        (365, [(0, False, 1000), (30, True, 200), (400, False, 800)], 80.0),
        (
            7,
            [(0, False, 50), (1, True, 100), (1, False, 500), (2, True, 100), (7, False, 300)],
            67.5,
        ),
    ],
)
def test_survival_is_kaplan_and_meiers(network, tmp_path, max_days, groups, expected_percent):
    patients = [(["A1"], *fields) for *fields, size in groups for _ in range(size)]
    publish_patients(network, tmp_path, patients)
    design = {"entry": ENTRY, "outcome": OUTCOME | {"max_days": max_days}}
    (table,) = run_analysis(network, design, "survival")
    assert table["Cohort: without the outcome"][-1] == expected_percent


@pytest.mark.parametrize("occurrence", ["first", "any"])
@pytest.mark.parametrize("code", ["A1", "B1"])
def test_each_record_on_the_day_of_entry_meets_a_criterion(network, tmp_path, occurrence, code):
    sizes = {("A1",): 40, ("B1",): 40, ("A1", "B1"): 20}
    patients = [(codes, 100, False) for codes, size in sizes.items() for _ in range(size)]
    publish_patients(network, tmp_path, patients)
    design, criterion = {"entry": ENTRY | {"occurrence": occurrence}}, build_entry_criterion(code)
    study = design | {"outcome": OUTCOME, "comparison": criterion}
    assert run_analysis(network, study, "incidence")[0]["Patients"] == [60, 40]
    # With "any", a patient with both codes enters at the record that is not excluded.
    for action, expected in (("include", 60), ("exclude", 40 if occurrence == "first" else 60)):
        groups = [{"action": action, "criteria": [criterion]}]
        assert count_cohort(network, design | {"groups": groups}) == expected


def test_rate_ratio_to_no_outcome_has_a_lower_bound(network, tmp_path):
    patients = (
        [(["A1"], 100, True)] * 30 + [(["A1"], 400, False)] * 470 + [(["B1"], 400, False)] * 500
    )
    publish_patients(network, tmp_path, patients)
    design = {"entry": ENTRY, "outcome": OUTCOME, "comparison": build_entry_criterion("A1")}
    (cell,) = release_tables(network, design, "incidence", "100000000")[1]["columns"]["Ratio"]
    assert (cell["estimate"], cell["high"]) == (None, None) and 5 < cell["low"] < 8.1


def test_event_table_that_halves_needs_confirmation(network, tmp_path):
    texts = format_tables([(["A1"], 100, False)] * 100)
    publish_export(network, "site-01", "complete", tmp_path / "complete", texts)
    for event_count, expected_status in ((49, 1), (50, 0)):
        labs = "".join(texts["labs"].splitlines(keepends=True)[: 1 + event_count])
        sources = list_arguments(*write_export(tmp_path / str(event_count), texts | {"labs": labs}))
        command = ("site", "publish", network.directory / "site-01", "--dataset=clinical")
        result = run_command(*command, f"--snapshot=short{event_count}", *sources, check=False)
        assert result.returncode == expected_status
        assert ("49 events in labs" in result.stdout + result.stderr) == bool(expected_status)


def test_table_of_a_store_without_event_counts_is_compared_in_bytes(network, tmp_path, monkeypatch):
    texts = format_tables([(["A1", "B1"], 100, True)] * 20_000)
    publish_export(network, "site-01", "large", tmp_path / "large", texts)
    fetch_manifest = operations._fetch_manifest
    monkeypatch.setattr(
        operations, "_fetch_manifest", lambda *args: replace(fetch_manifest(*args), event_counts={})
    )
    labs = "".join(texts["labs"].splitlines(keepends=True)[:600])
    paths, options = write_export(tmp_path / "truncated", texts | {"labs": labs})
    with pytest.raises(ValueError, match=r"truncated has [\d,]+ bytes in labs where the current"):
        operations.publish_snapshot(
            network.directory / "site-01", "clinical", "truncated", paths, options=options
        )
