"""A design keeps its meaning as a text form, and its tables keep theirs after an extension."""

import pytest

from stickystats.client.errors import RosterChanged
from tests.integration.test_cohort_designs import (
    build_request,
    request_plan,
    request_tables,
    run_analysis,
)
from tests.support.diagnoses import DIABETES, INFARCTION, publish_extension, start_diagnosis_network
from tests.support.network import run_command, wait_until


@pytest.fixture
def network(tmp_path):
    with start_diagnosis_network(tmp_path) as network:
        yield network


def test_text_form_has_the_incidence_of_its_design(network):
    design = {"entry": DIABETES, "outcome": INFARCTION}
    plan = request_plan(network, design).json()
    imported = {"definitions": plan["cohort"], "outcome": INFARCTION}
    (table,) = run_analysis(network, imported, "incidence", rho="100000000")
    assert (table["Patients"], table["With the outcome"]) == ([400], [100])
    assert table["Person-years"] == [round((300 * 365 + 100 * 152) / 365.25)]
    assert request_plan(network, imported).json()["warnings"] == plan["warnings"] != []


def test_text_form_warns_that_it_ignores_later_observation_periods(network):
    design = {"entry": DIABETES, "outcome": INFARCTION}
    saved = {"definitions": request_plan(network, design).json()["cohort"]}
    publish_extension(network)
    for fields in ({}, {"outcome": INFARCTION}):
        plan = request_plan(network, saved | fields).json()
        [warning] = plan["warnings"]
        assert "still count as followed" in warning and "Build it again" in warning
        assert "cohort exit" not in " ".join(plan["sentences"])
    rebuilt = {"definitions": request_plan(network, design).json()["cohort"], "outcome": INFARCTION}
    assert request_plan(network, rebuilt).json()["warnings"] == []


def test_analysis_replaces_no_imported_code_set(network):
    code_sets = {"Cohort_Codes1": DIABETES["code_set"], "cohort_codes3": DIABETES["code_set"]}
    define = {"cohort": "union(conditions[Cohort_Codes1], conditions[cohort_codes3])"}
    design = {"definitions": {"code_sets": code_sets, "define": define}}
    design["characteristics"] = [{"kind": "event", **INFARCTION}] * 2
    (table,) = run_analysis(network, design, "baseline")
    assert table["Cohort: patients"] == [350, 50, 100, 100]


def test_characteristic_reads_the_end_of_the_entry_record(network):
    publish_extension(network)
    criterion = {"kind": "entry", "column": "end", "maximum": "2020-12-31"}
    (table,) = run_analysis(
        network, {"entry": DIABETES, "characteristics": [criterion]}, "baseline"
    )
    assert table["Cohort: patients"][-1] == 200


def test_tables_of_a_release_ignore_a_later_schema(network):
    design = {"entry": DIABETES}
    body = build_request(network, design, "baseline")
    release_id = network.call_api("POST", "/v1/releases", body).json()["id"]
    expected = request_tables(network, release_id, design, "baseline").json()
    assert expected["tables"][0]["labels"] == ["Sex: female", "Sex: not recorded"]
    publish_extension(network)
    assert request_tables(network, release_id, design, "baseline").json() == expected


def test_tables_of_a_release_ignore_unused_parts_on_a_later_table(network):
    criterion = {"kind": "event", "table": "periods"}
    additions = {"outcome": {"table": "periods"}, "characteristics": [criterion]}
    cases = []
    for analysis, fields, unused_fields in [
        ("count", {}, additions | {"comparison": criterion}),
        ("baseline", {}, {"outcome": additions["outcome"]}),
        ("incidence", {"outcome": INFARCTION}, {"characteristics": [criterion]}),
    ]:
        design = {"entry": DIABETES, **fields}
        body = build_request(network, design, analysis)
        release_id = network.call_api("POST", "/v1/releases", body).json()["id"]
        expected = request_tables(network, release_id, design, analysis).json()["tables"]
        cases.append((release_id, design | unused_fields, analysis, expected))
    publish_extension(network)
    for *arguments, expected in cases:
        assert request_tables(network, *arguments).json() == {"tables": expected}


def test_text_form_with_an_entry_record_keeps_criteria_on_it(network):
    cohort = request_plan(network, {"entry": DIABETES}).json()["cohort"]
    entry_record = {"table": "conditions", "events": "cohort_step0"}
    design = {
        "definitions": cohort | {"entry_record": entry_record},
        "characteristics": [{"kind": "entry", "column": "end", "maximum": "2020-12-31"}],
    }
    publish_extension(network)
    (table,) = run_analysis(network, design, "baseline")
    assert table["Cohort: patients"][-1] == 400
    for field in entry_record:
        design["definitions"]["entry_record"] = entry_record | {field: "missing"}
        response = request_plan(network, design)
        assert response.status == 400
        assert "'missing'" in response.json()["detail"]


def test_tables_after_the_drop_of_the_only_site_with_a_new_category(tmp_path):
    design = {"entry": DIABETES | {"occurrence": "any"}}
    with start_diagnosis_network(tmp_path, site_count=3) as network:
        for site in network.sites:
            options = ("--dataset", "clinical", "--max-dropped-sites", "1")
            run_command("site", "policy", network.directory / site, *options)
        publish_extension(network, adds_periods=False)
        body = build_request(network, design, "baseline")
        # The first site votes and stops, so the release is decided, and has a request.
        network.pause_node(*network.get_names("site-02"))
        pending_id = network.call_api("POST", "/v1/releases?wait=0", body).json()["id"]

        def wait_for_site(site):
            wait_until(lambda: network.get_release(pending_id, 0).json()["waiting_for"] == [site])

        wait_for_site("site-02")
        network.stop_node(*network.get_names("site-01"))
        network.resume_node(*network.get_names("site-02"))
        wait_for_site("site-01")
        options = ("--dataset", "clinical", "--drop", "site-01", "--yes")
        run_command("network", "roster", network.directory / "coordinator", *options)
        with network.create_client() as client:
            wait_until(lambda: len(client.get_dataset("clinical").sites) == 2)
            with pytest.raises(RosterChanged) as refusal:
                client.get_release(pending_id)
            release_id = client.release(**refusal.value.request).id
            estimate = client.estimate("clinical", [{"kind": "count", "rho": "1"}])
        response = request_tables(network, release_id, design, "baseline")
    assert response.status == 200, response.body
    (table,) = response.json()["tables"]
    assert table["labels"] == ["Sex: female", "Sex: other", "Sex: not recorded"]
    assert table["missing_sites"] == ["site-01"] and "site-01" in table["csv"]
    assert "site-01" in estimate.statistics[0].warnings[0].detail
