"""Cohort designs on a running network, without noise, against SQL on the source rows."""

from itertools import pairwise

import pytest

from tests.support.api import check_problem
from tests.support.cohorts import (
    build_exists_sql,
    count_new_users,
    select_value,
    start_clinical_network,
)
from tests.support.network import run_command, wait_until

EXACT_RHO = "100000"
NSAIDS = {"table": "drugs", "code_set": {"descendants": ["M01A"]}}
OUTCOME = {"table": "conditions", "code_set": {"descendants": ["K92"]}, "max_days": 730}
HYPERTENSION = {"kind": "event", "table": "conditions", "code_set": {"codes": ["I10"]}}
COXIB_ENTRY = {"kind": "entry", "column": "code", "code_set": {"descendants": ["M01AH"]}}
FEMALE = {"kind": "patient", "column": "sex", "values": ["female"]}
STUDY = {"entry": NSAIDS | {"prior_days": 365}, "outcome": OUTCOME, "comparison": COXIB_ENTRY}
GROUP_CONDITIONS = ("prior_days >= 365 AND has_coxib", "prior_days >= 365 AND NOT has_coxib")


def build_window_case(from_day, to_day, condition, text):
    criterion = HYPERTENSION | {"from_day": from_day, "to_day": to_day}
    return criterion, build_exists_sql("conditions", "I10", condition), text


CRITERIA = [
    build_window_case(None, -1, "x.start < entry", "at any time before the day of entry"),
    build_window_case(-30, 0, "entry - x.start BETWEEN 0 AND 30", "on or in the 30 days before"),
    build_window_case(0, 0, "x.start = entry", "on the day of entry"),
    build_window_case(1, 90, "x.start - entry BETWEEN 1 AND 90", ", in the 90 days after the"),
    build_window_case(-9, 20, "x.start - entry BETWEEN -9 AND 20", "9 days before entry to 20"),
    build_window_case(None, -31, "entry - x.start > 30", "from any time to 31 days before entry"),
    (
        {"kind": "event", **NSAIDS, "operator": "exactly", "count": 2},
        "(SELECT count(*) FROM drugs x WHERE x.patient_id = new_users.patient_id "
        "AND code LIKE 'M01A%') = 2",
        "exactly 2 records of Non-steroidal",
    ),
    (
        HYPERTENSION | {"operator": "at_most", "count": 0},
        f"NOT {build_exists_sql('conditions', 'I10')}",
        "no record of Hypertension",
    ),
    (
        {"kind": "event", "table": "labs", "code_set": {"codes": ["4548-4"]}}
        | {"filters": [{"column": "value", "minimum": "6.5", "maximum": 9}]},
        build_exists_sql("labs", "4548-4", "value BETWEEN 6.5 AND 9"),
        "in labs with a value from 6.5 to 9",
    ),
    (
        {"kind": "event", "table": "drugs"}
        | {"code_set": {"descendants": ["M01A"], "exclude": {"descendants": ["M01AH"]}}},
        "NOT has_coxib",
        "but not Coxibs (M01AH, with its 2 narrower concepts)",
    ),
    ({"kind": "event", **NSAIDS, "code_set": {"codes": ["M01AH"]}}, "false", "without its 2"),
    (
        {"kind": "patient", "column": "birth_year", "minimum": 1950, "maximum": 1960}
        | {"excludes_minimum": True, "excludes_maximum": True},
        "year(entry) - age BETWEEN 1951 AND 1959",
        "a birth year above 1950 and below 1960",
    ),
    ({"kind": "age", "minimum": 40, "maximum": 64}, "age BETWEEN 40 AND 64", "from 40 to 64"),
    (FEMALE, "sex = 'female'", "sex “female”"),
    (COXIB_ENTRY, "has_coxib", "an entry record with code Coxibs"),
    (
        {"kind": "entry", "column": "start", "minimum": "2016-03-01"},
        "entry >= '2016-03-01'",
        "a start date on or after 2016-03-01",
    ),
]


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with start_clinical_network(tmp_path_factory.mktemp("cohorts")) as network:
        yield network


def request_plan(network, design, margin=100):
    body = {"design": design, "margin": margin}
    return network.call_api("POST", "/v1/datasets/clinical/cohort-plans", body)


def build_request(network, design, analysis):
    plan = request_plan(network, design).json()
    definitions = {name: plan[name] for name in ("code_sets", "define")}
    return {"dataset": "clinical", **definitions, "statistics": plan["analyses"][analysis]}


def request_tables(network, release_id, design, analysis):
    body = {"design": design, "analysis": analysis}
    return network.call_api("POST", f"/v1/releases/{release_id}/cohort-tables", body)


def release_tables(network, design, analysis, rho=EXACT_RHO):
    body = build_request(network, design, analysis)
    for statistic in body["statistics"]:
        statistic.pop("expected_count", None)
        statistic |= {"margin": None, "rho": rho}
    response = network.call_api("POST", "/v1/releases", body)
    assert response.status == 200, response.body
    response = request_tables(network, response.json()["id"], design, analysis)
    assert response.status == 200, response.body
    return response.json()["tables"]


def run_analysis(*arguments, **options):
    """Return each table's estimates by column."""
    return [
        {"labels": table["labels"]}
        | {
            title: [cell and cell["estimate"] for cell in cells]
            for title, cells in table["columns"].items()
        }
        for table in release_tables(*arguments, **options)
    ]


def count_cohort(network, design):
    return run_analysis(network, design, "count")[0]["Patients"][0]


@pytest.mark.parametrize(("criterion", "condition", "text"), CRITERIA)
def test_criterion_selects_what_its_sentence_says(network, criterion, condition, text):
    for action, prefix in (("include", ""), ("exclude", "NOT ")):
        design = {"entry": NSAIDS, "groups": [{"action": action, "criteria": [criterion]}]}
        assert text in request_plan(network, design).json()["sentences"][-1]
        assert count_cohort(network, design) == count_new_users(network, f"{prefix}({condition})")


def test_attrition_follows_the_steps(network):
    criteria = [HYPERTENSION, FEMALE, {"kind": "age", "minimum": 75}]
    groups = [
        {"action": "include", "match": "any", "criteria": criteria[:2]},
        {"action": "exclude", "match": "all", "criteria": criteria[1:]},
    ]
    conditions = [
        "prior_days >= 365",
        f"{build_exists_sql('conditions', 'I10')} OR sex = 'female'",
        "NOT (sex = 'female' AND age >= 75)",
    ]
    (table,) = run_analysis(network, STUDY | {"groups": groups}, "attrition")
    assert table["Remaining"] == [count_new_users(network, *conditions[:i]) for i in range(4)]


def test_any_occurrence_enters_at_the_earliest_record_that_passes(network):
    design = {"entry": NSAIDS | {"prior_days": 365, "occurrence": "any"}}
    condition = build_exists_sql("drugs", "M01A%", "prior_days + (x.start - entry) >= 365")
    expected_count = count_new_users(network, condition)
    assert count_cohort(network, design) == expected_count
    assert expected_count > count_new_users(network, "prior_days >= 365")


def test_baseline_table_has_each_group(network):
    (table,) = run_analysis(network, STUDY | {"characteristics": [HYPERTENSION]}, "baseline")
    rows = {"Age 40 to 49": "age BETWEEN 40 AND 49", "Sex: male": "sex = 'male'"}
    rows[table["labels"][-1]] = build_exists_sql("conditions", "I10")
    for group, group_condition in zip("AB", GROUP_CONDITIONS, strict=True):
        for label, condition in rows.items():
            index, count = table["labels"].index(label), count_new_users(network, group_condition)
            expected_count = count_new_users(network, group_condition, condition)
            assert table[f"Group {group}: patients"][index] == expected_count
            expected_share = pytest.approx(100 * expected_count / count, abs=0.051)
            assert table[f"Group {group}: share"][index] == expected_share


def test_incidence_and_its_ratios(network):
    table, ratios = run_analysis(network, STUDY, "incidence", rho="100000000")
    sql = "SELECT [count(*), sum(has_bled::INT), sum(days) / 365.25] FROM new_users WHERE "
    rates = []
    for index, condition in enumerate(GROUP_CONDITIONS):
        count, case_count, years = select_value(network, sql + condition)
        rates.append(1000 * case_count / years)
        assert table["Patients"][index] == count
        assert table["With the outcome"][index] == case_count
        assert table["Person-years"][index] == pytest.approx(years, abs=0.51)
        assert table["Rate per 1,000 person-years"][index] == pytest.approx(rates[-1], abs=0.051)
    crude, adjusted = ratios["Ratio"]
    assert crude == pytest.approx(rates[0] / rates[1], abs=0.0051)
    assert 0.4 < adjusted < 0.65 < crude


def test_survival_is_the_life_table_of_the_source_rows(network):
    (table,) = run_analysis(network, {"entry": NSAIDS, "outcome": OUTCOME}, "survival")
    days, expected_shares = list(map(int, table["labels"])), [100.0]
    assert days == [0, 91, 182, 274, 365, 456, 548, 639, 730]
    for start, end in pairwise(sorted([1, *days])):
        at_risk_count = count_new_users(network, is_at_risk := f"days - has_bled::INT >= {start}")
        event_count = count_new_users(network, is_at_risk, f"has_bled AND days <= {end}")
        censored_count = count_new_users(network, is_at_risk, f"NOT has_bled AND days < {end}")
        if start in days:
            assert table["Cohort: still followed"][days.index(start)] == at_risk_count
        exposed_count = at_risk_count - censored_count * (1 + 1 / (end - start)) / 2
        expected_shares.append(expected_shares[-1] * (1 - event_count / exposed_count))
    del expected_shares[1]
    assert table["Cohort: without the outcome"] == pytest.approx(expected_shares, abs=0.051)


@pytest.mark.parametrize("analysis", ["baseline", "incidence", "survival"])
def test_empty_cohort_has_tables_despite_its_noise(network, analysis):
    groups = [{"action": "include", "criteria": [{"kind": "age", "minimum": 150}]}]
    assert run_analysis(network, STUDY | {"groups": groups}, analysis, rho="0.0001")


def test_empty_cohort_gets_no_rate_and_says_why(network):
    groups = [{"action": "include", "criteria": [{"kind": "age", "minimum": 150}]}]
    table, ratios = release_tables(network, STUDY | {"groups": groups}, "incidence", "100000000")
    cells = table["columns"]["Rate per 1,000 person-years"] + ratios["columns"]["Ratio"]
    assert [cell["estimate"] for cell in cells] == [None] * 4
    notes = " ".join(table["notes"])
    assert "there may be no such patients" in notes
    assert "the divisor is zero or could be noise alone" in notes


def test_each_statistic_costs_about_one_count(network):
    costs = [
        float(statistic["cost"])
        for analysis in ("count", "attrition", "baseline", "incidence", "survival")
        for statistic in network.call_api(
            "POST", "/v1/estimates", build_request(network, STUDY, analysis)
        ).json()["statistics"]
    ]
    assert len(costs) == 7 and 0 < max(costs) < 1.5 * min(costs)


def test_criterion_after_entry_warns_of_bias(network):
    assert request_plan(network, STUDY).json()["warnings"] == []
    (warning,) = request_plan(network, STUDY | {"comparison": HYPERTENSION}).json()["warnings"]
    assert "immortal time" in warning


@pytest.mark.parametrize(
    ("fields", "expected_detail"),
    [
        ({"entry": None}, "exactly one of `entry`, `atlas` and `definitions`"),
        ({"entry": {"table": "drug"}}, "entry: unknown event table 'drug'; did you mean 'drugs'?"),
        ({"entry": {"table": "drugs"}}, "entry: add at least one concept"),
        ({"entry": NSAIDS | {"code_set": {"codes": ["A01AA01"]}}}, "lacks code 'A01AA01'"),
        ({"entry": None, "atlas": {}}, "needs a dataset with the OMOP schema"),
        ({"entry": None, "definitions": {"define": {"cohort": "1"}}}, "events"),
        ({"outcomes": 1}, "unknown field `outcomes`"),
        ({"comparison": FEMALE | {"values": ["x') OR TRUE"]}}, "comparison: select one or more"),
        ({"comparison": {"kind": "age", "minimum": 9, "maximum": 3}}, "exceeds the maximum"),
        ({"comparison": HYPERTENSION | {"from_day": 2, "to_day": 1}}, "after its end"),
        (
            {"characteristics": [{"kind": "patient", "column": "birth_year", "minimum": "1 OR"}]},
            "characteristics[0]: expected a decimal number",
        ),
    ],
)
def test_invalid_design_is_refused_with_its_location(network, fields, expected_detail):
    response = request_plan(network, {"entry": NSAIDS} | fields)
    check_problem(response, 400, "invalid_request")
    assert expected_detail in response.json()["detail"]


def test_release_of_another_analysis_has_no_tables(network):
    release = network.request_release([{"kind": "count", "rho": "0.1"}]).json()
    check_problem(request_tables(network, release["id"], STUDY, "survival"), 400, "invalid_request")


def test_pooled_output_has_every_analysis(network):
    for site in network.sites:
        arguments = ("--dataset=clinical", "--pooled-max-colluding=0")
        run_command("site", "policy", network.directory / site, *arguments)
    path = "/v1/datasets/clinical"
    wait_until(lambda: network.call_api("GET", path).json()["pooled_max_colluding"] == 0)
    tables = {}
    for analysis in ("count", "attrition", "baseline", "incidence", "survival"):
        body = build_request(network, STUDY, analysis) | {"output": "pooled"}
        release_id = network.call_api("POST", "/v1/releases", body).json()["id"]
        tables[analysis] = request_tables(network, release_id, STUDY, analysis).json()["tables"][0]
    cells = tables["incidence"]["columns"]["Patients"]
    for cell, condition in zip(cells, GROUP_CONDITIONS, strict=True):
        margin = cell["high"] - cell["estimate"]
        assert abs(cell["estimate"] - count_new_users(network, condition)) < 3 * margin < 1000


@pytest.mark.parametrize("events", ["first(drugs)", "union(periods, drugs)"])
def test_outcome_needs_a_cohort_with_an_end(network, events):
    definitions = {"define": {"cohort": events}}
    assert request_plan(network, {"definitions": definitions}).status == 200
    response = request_plan(network, {"definitions": definitions, "outcome": OUTCOME})
    assert response.status == 400 and "UNTIL e.period_end" in response.json()["detail"]
    definitions["define"]["cohort"] += " e UNTIL e.period_end"
    assert request_plan(network, {"definitions": definitions, "outcome": OUTCOME}).status == 200
