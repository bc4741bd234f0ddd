"""The cohort builder on OMOP data: ATLAS files, and concepts that are not standard."""

import json

import pytest
from playwright.sync_api import expect

from tests.atlas.definitions import build_count, build_definition, build_group, build_item
from tests.console.cohort_page import (
    NOISE_BOUND,
    add_concept,
    check_count,
    open_builder,
    read_estimates,
    run_analysis,
)
from tests.console.dataset import MARKUP
from tests.support.browser import get_button
from tests.support.cohorts import select_value, start_omop_network


@pytest.fixture(scope="module")
def network(tmp_path_factory, browser_name):
    with start_omop_network(tmp_path_factory.mktemp(browser_name)) as network:
        yield network


def count_diagnoses(network, condition):
    sql = "SELECT count(*) FROM condition_occurrence JOIN person USING (person_id) WHERE "
    return select_value(network, sql + condition)


def test_source_concept_is_replaced_with_its_standard_one(page, network):
    open_builder(page, network, margin=1)
    add_concept(page, "E11", "Adult-onset diabetes")
    expect(page.get_by_text("Added Type 2 diabetes mellitus, which is how")).to_be_visible()
    check_count(page, count_diagnoses(network, "code = '11'"))
    run_analysis(page, "Baseline table")
    expected_count = count_diagnoses(network, "code = '11' AND gender_concept = '8532'")
    female_count, _ = read_estimates(page, "Baseline table", "tr:last-child")
    assert female_count == pytest.approx(expected_count, abs=NOISE_BOUND)


def test_source_concept_with_two_targets_is_not_added(page, network):
    open_builder(page, network)
    add_concept(page, "E13", "Diabetes of both types")
    expect(page.get_by_text("Not added: records store Diabetes of both types as")).to_be_visible()
    expect(page.get_by_label("Selected concepts")).to_have_count(0)


def test_classification_concept_keeps_its_descendants(page, network):
    open_builder(page, network, margin=1)
    add_concept(page, "Glucose disorders", "Glucose disorders")
    check_count(page, count_diagnoses(network, "true"))


def test_analysis_names_the_missing_sites(page, network):
    cell = {"estimate": 5, "low": 1, "high": 9, "unit": "count", "places": 0}
    table = {"title": "Count", "columns": {"Patients": [cell]}, "notes": []}
    body = {"tables": [table | {"missing_sites": ["a", "b"]}]}
    page.context.route("**/cohort-tables", lambda route: route.fulfill(json=body))
    open_builder(page, network, margin=7)
    add_concept(page, "metformin", "metformin")
    run_analysis(page, "Count")
    expect(page.get_by_text("Missing sites: a, b")).to_be_visible()


def test_atlas_file_gets_attrition_and_an_outcome(page, network, tmp_path):
    drug_count = build_count({"DrugExposure": {"CodesetId": 1}}, 1, 200)
    definition = build_definition(
        {"ConditionOccurrence": {"CodesetId": 0}},
        prior_days=365,
        InclusionRules=[{"name": MARKUP, "expression": build_group(drug_count)}],
    )
    definition["ConceptSets"][1]["expression"]["items"] = [build_item(20)]
    path = tmp_path / "atlas.json"
    open_builder(page, network, margin=1)
    path.write_text(json.dumps(definition | {"Unheard": 1}))
    page.locator("input[type=file]").set_input_files(path)
    expect(page.get_by_role("alert")).to_contain_text("Unheard")
    path.write_text(json.dumps(definition))
    page.locator("input[type=file]").set_input_files(path)
    expect(page.locator(".reading")).to_contain_text(f"Apply inclusion rule 1, “{MARKUP}”")

    has_entry = "code = '11' AND start >= '2011-01-01'"
    is_treated = f"{has_entry} AND person_id % 2 = 0 AND DATE '2011-06-01' - start > 0"
    expected_counts = [count_diagnoses(network, item) for item in (has_entry, is_treated)]
    run_analysis(page, "Attrition")
    remaining_counts = read_estimates(page, "Attrition", "td:nth-child(3)")
    assert remaining_counts == pytest.approx(expected_counts, abs=NOISE_BOUND)
    get_button(page, "Add an outcome").click()
    add_concept(page, "metformin", "metformin")
    page.get_by_label("Days of follow-up").fill("60")
    run_analysis(page, "Incidence")
    case_count = count_diagnoses(network, f"{is_treated} AND DATE '2011-06-01' - start <= 60")
    assert read_estimates(page, "Incidence")[:2] == pytest.approx(
        [expected_counts[1], case_count], abs=NOISE_BOUND
    )
