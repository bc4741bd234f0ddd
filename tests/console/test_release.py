"""The release page: cells, intervals and verification."""

import json
import struct
from base64 import b64encode
from copy import deepcopy
from functools import reduce
from operator import getitem

import pytest
from playwright.sync_api import expect

from tests.console.dataset import WARDS
from tests.support.api import build_count, create_analyst
from tests.support.browser import (
    download_csv,
    enter_token,
    get_button,
    sign_in,
    submit_request,
    wait_for_release,
)
from tests.support.network import run_command

MEAN = {"kind": "mean", "column": "bmi", "lower": 20, "upper": 30, "rho": "0.01"}
VARIANCE = MEAN | {"kind": "variance"}


def open_release(page, network, *statistics):
    document = network.request_release(list(statistics)).json()
    sign_in(page, f"{network.url}/#/releases/{document['id']}", network.token)
    return wait_for_release(page, network)


def fetch_result(network, document):
    with network.create_client() as client:
        return client.get_release(document["id"]).statistics[0]


def check_interval(text, expected):
    """`text` ends with an interval that contains `expected`, and is at most 20% wider."""
    low, high = map(float, text.split()[-3::2])
    assert low <= expected["low"] < expected["high"] <= high
    assert high - low <= 1.2 * (expected["high"] - expected["low"])


def serve_document(page, document):
    """Reload the page with `document` in place of the saved one."""
    page.route(
        "**/v1/releases/*?wait=*",
        lambda route: route.fulfill(body=json.dumps(document, separators=(",", ":"))),
    )
    page.reload()


def test_large_release_is_paged_and_filtered(page, network):
    axes = [{"column": "age", "edges": list(range(101))}, {"column": "ward"}]
    document = network.request_release([{"kind": "histogram", "by": axes, "rho": "0.01"}]).json()
    sign_in(page, f"{network.url}/#/releases/{document['id']}", network.token)
    page.get_by_role("button", name="Next").click()
    expect(page.get_by_role("status")).to_have_text("51 to 100 of 600")
    expect(page.locator(".cells tbody tr")).to_have_count(50)
    page.get_by_label("Filter cells").fill("[99, EAST")
    expected_count = document["statistics"][0]["pooled"][99 * 6]["estimate"]
    expect(page.locator(".cells td:nth-child(3)")).to_have_text([str(expected_count)])
    assert len(download_csv(page)) == 600


def test_later_statistics_render_when_they_are_reached(page, network):
    statistics = [build_count(age) for age in range(60, 80)]
    document = network.request_release(statistics).json()
    sign_in(page, f"{network.url}/#/releases/{document['id']}", network.token)
    page.get_by_role("button", name="Download CSV").last.focus()
    expected_count = document["statistics"][-1]["pooled"][0]["estimate"]
    expect(page.locator(".result").last.locator(".cost")).to_have_text(f"{expected_count:,}")


def test_newer_document_format_is_refused(page, network):
    open_release(page, network, build_count(1))
    serve_document(page, {"format": 3})
    expect(page.get_by_role("alert")).to_contain_text(
        "format 3; this console reads formats 1 and 2"
    )


def test_filter_for_male_omits_female(page, network):
    axes = [{"column": "sex"}, {"column": "age", "edges": list(range(8))}]
    open_release(page, network, {"kind": "histogram", "by": axes, "rho": "0.01"})
    for text, expected_label in (("male", "male"), ("FEM", "female"), ("mal", "male")):
        page.get_by_label("Filter cells").fill(text)
        expect(page.locator(".cells td:nth-child(2)")).to_have_text([expected_label] * 7)


def test_attrition_table_agrees_with_the_client(page, network):
    axes = [{"cases": ["age < 18", "ward = 'east'"]}, {"column": "sex"}]
    document = open_release(page, network, {"kind": "histogram", "by": axes, "epsilon": "0.1"})
    table = fetch_result(network, document).get_attrition()
    columns = {column.name: column.values for column in table.values}

    def format_count(name, high_name, index):
        count = columns[name][index]
        return f"{count:,} ±{columns[high_name][index] - count:,}"

    for step in range(2):
        expected_texts = [
            format_count("estimate", "high", step),
            format_count("excluded", "excluded_high", step + 1),
            format_count("estimate", "high", step + 1),
        ]
        row = page.locator(".attrition tbody tr").nth(step)
        expect(row.locator(".number")).to_have_text(expected_texts)


def test_sites_have_the_intervals_that_the_client_gives(page, network):
    document = open_release(page, network, MEAN | {"by": [{"column": "sex"}]})
    _, lows, highs = (
        column.values[2:] for column in fetch_result(network, document).to_site_table().values
    )
    get_button(page, "Sites for male").click()
    cells = page.locator(".sites td:nth-child(5)")
    expect(cells).to_have_count(2)
    for text, low, high in zip(cells.all_text_contents(), lows, highs, strict=True):
        check_interval(text, {"low": low, "high": high})


def test_narrow_interval_contains_the_signed_one(page, network):
    statistic = {"kind": "mean", "column": "age", "lower": 98, "upper": 99, "rho": "0.5"}
    (cell,) = open_release(page, network, statistic)["statistics"][0]["pooled"]
    check_interval(page.get_by_text("Mean, 95% interval").inner_text(), cell)
    assert cell["low"] < float(page.locator(".cost").inner_text()) < cell["high"]


@pytest.mark.parametrize(
    ("axes", "selector"), [([], ".mean .hint"), ([{"column": "sex"}], ".cells td:nth-child(3)")]
)
def test_mean_of_a_variance_has_its_interval(page, network, axes, selector):
    (result,) = open_release(page, network, VARIANCE | {"by": axes})["statistics"]
    check_interval(page.locator(selector).first.inner_text(), result["pooled"][0]["mean"])


@pytest.mark.parametrize(
    ("statistic", "expected_text"),
    [
        ({"kind": "histogram", "rho": "0.001"}, "A count is negative"),
        (MEAN, "A value is undefined"),
    ],
)
def test_negative_and_undefined_values_are_explained(page, network, statistic, expected_text):
    empty_cells = {"column": "age", "edges": list(range(100, 151))}
    (result,) = open_release(page, network, statistic | {"by": [empty_cells]})["statistics"]
    values = result["sites"]["site-01"]["values"]
    index = next(index for index, value in enumerate(values) if value is None or value < 0)
    page.locator(".cells td button").nth(index).click()
    expect(page.locator(".sites")).to_contain_text(expected_text)


def test_interval_of_one_point_is_shown_as_the_whole_clamp(page, network):
    # Every value is at the clamp, so noise pushes 2.5% of the intervals wholly beyond it.
    for number in range(10):
        axis = {"column": "age", "edges": list(range(101))}
        statistic = MEAN | {"upper": 25, "by": [axis], "rho": f"0.05{number}"}
        cells = network.request_release([statistic]).json()["statistics"][0]["pooled"]
        if indexes := [index for index, cell in enumerate(cells) if cell["low"] == cell["high"]]:
            break
    open_release(page, network, statistic)
    page.get_by_label("Filter cells").fill(f"[{indexes[0]},")
    expect(page.locator(".cells td:nth-child(3)")).to_have_text(["20.000 to 25.000"])
    record = download_csv(page)[indexes[0]]
    assert (record["estimate"], record["low"], record["high"]) == ("25", "20", "25")


def test_sums_beyond_53_bits_are_encoded_exactly(page, network):
    sums = [-(2**63), 2**63 - 1, 2**53 + 1, -(2**53) + 1, -(2**32), -1]
    site = {"sums": json.dumps([sums[:3], sums[3:]])}
    definition = {"kind": "variance", "column": "age"}
    statistics = [{"definition": definition, "pooled": [{}, {}], "sites": {"site-01": site}}]
    page.goto(network.url)
    script = """async (statistics) => {
      const { encodeSiteIntegers } = await import("/console/release/integers.js");
      return [...encodeSiteIntegers(statistics, "site-01")];
    }"""
    assert bytes(page.evaluate(script, statistics)) == struct.pack("<6q", *sums)


def test_valid_documents_with_extreme_clamps_and_noise_are_verified(page, network):
    axis = {"column": "age", "edges": list(range(150))}
    clamps = [(0, 1), (-60_000, 5), (10**15, 10**15 + 3), (10**18 - 2, 10**18)]
    measures = [
        {"kind": kind, "column": "age", "lower": lower, "upper": upper, "epsilon": epsilon}
        for kind in ("mean", "variance")
        for lower, upper in clamps
        for epsilon in ("0.0001", "0.3")
    ]
    statistics = [
        item | {"by": [axis]} for item in [*measures, {"kind": "histogram", "epsilon": "1e-12"}]
    ]
    open_release(page, network, *statistics)
    expect(page.locator(".result")).to_have_count(len(statistics))


def check_alteration(page, original, keys, value, expected_text):
    document = deepcopy(original)
    reduce(getitem, keys[:-1], document)[keys[-1]] = value
    serve_document(page, document)
    expect(page.get_by_role("alert")).to_contain_text(expected_text)
    expect(page.locator(".result")).to_have_count(0)


def test_altered_documents_fail_verification(page, network):
    # The definition has characters that JSON escapes, and ones outside ASCII.
    where = f"ward = '{WARDS[1]}' OR has_code(diagnoses, 'É\U0001d538')"
    count = build_count(5) | {"where": where}
    original = open_release(page, network, count, MEAN, VARIANCE)
    for *keys, value, expected_text in (
        ("statistics", 0, "sites", "site-02", "values", [7000], "signature of site-02"),
        ("statistics", 0, "sites", "site-02", "values", [], "wrong number of values"),
        ("statistics", 1, "sites", "site-01", "sums", [[1, 2]], "signature of site-01"),
        ("statistics", 0, "pooled", 0, "estimate", 7000, "totals of statistic 1"),
        ("statistics", 1, "pooled", 0, "estimate", 25, "totals of statistic 2"),
        ("statistics", 2, "pooled", 0, "standard_deviation", "estimate", 4, "statistic 3"),
        ("statistics", 1, "definition", "column", "age", "its id does not match"),
        ("sites", 0, "as_of", "2027-01-01", "signature of site-01"),
        ("sites", 1, "snapshot", "other", "its snapshot does not match"),
        ("dataset", "other", "its dataset does not match"),
    ):
        check_alteration(page, original, keys, value, expected_text)


def test_signed_values_in_another_layout_fail_verification(page, network):
    histogram = {"kind": "histogram", "by": [{"column": "sex"}], "rho": "0.001"}
    original = open_release(page, network, histogram, build_count(6))
    first, second = statistics = deepcopy(original["statistics"])
    second["pooled"].insert(0, first["pooled"].pop())
    for site in network.sites:
        second["sites"][site]["values"].insert(0, first["sites"][site]["values"].pop())
    check_alteration(page, original, ["statistics"], statistics, "wrong number of cells")

    tables, masked = [result.pop("sites") for result in original["statistics"]], {}
    for site in network.sites:
        values = [value for table in tables for value in table[site]["values"]]
        masked[site] = b64encode(struct.pack(f"<{len(values)}q", *values)).decode()
    check_alteration(
        page, original | {"masked": masked}, ["format"], 2, "its format does not match"
    )


def test_pooled_release_is_requested_verified_and_reopened(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_label("Kind").select_option("histogram")
    page.get_by_label("Group by").select_option(label="Cases or exclusion steps")
    page.get_by_label("Cases").fill("age < 18")
    for kind in ("mean", "variance"):
        get_button(page, "Add statistic").click()
        page.get_by_label("Kind").last.select_option(kind)
    page.get_by_label("Output").select_option("pooled")
    expect(page.get_by_role("alert")).to_contain_text("Would be refused by site-01, site-02")
    for site in network.sites:
        options = ("--dataset", "patients", "--pooled-max-colluding", 0)
        run_command("site", "policy", network.directory / site, *options)
    document = submit_request(page, network)
    assert document["format"] == 2
    final_count = document["statistics"][0]["pooled"][-1]["estimate"]
    margin = document["statistics"][0]["pooled"][-1]["high"] - final_count
    expect(page.locator(".attrition td.number").last).to_have_text(f"{final_count:,} ±{margin}")
    expect(page.get_by_text("By site")).to_have_count(0)
    assert list(download_csv(page)[0])[:4] == ["case", "estimate", "low", "high"]
    assert not set(network.sites) & set(download_csv(page)[0])

    masked = document["masked"]["site-01"]
    for keys, value, expected_text in (
        (("masked", "site-02"), masked, "signature of site-02"),
        (("statistics", 0, "pooled", 1, "estimate"), final_count + 1, "totals of statistic 1"),
        (("statistics", 1, "sums"), [[1, 2]], "totals of statistic 2"),
    ):
        check_alteration(page, document, keys, value, expected_text)
    # No later statistic is misaligned when the last one loses its cells.
    truncated = document["statistics"][-1] | {"pooled": [], "sums": []}
    check_alteration(page, document, ("statistics", -1), truncated, "wrong number of cells")

    page.unroute_all()
    get_button(page, "Sign out").click()
    enter_token(page, create_analyst(network))
    wait_for_release(page, network)
    get_button(page, "Edit as new request").click()
    expect(page.get_by_label("Output")).to_have_value("pooled")
    expect(get_button(page, "Open release")).to_be_visible()
    page.get_by_role("link", name="Network").click()
    expect(page.get_by_text("pooled if at most 0 collude")).to_have_count(2)


def test_csv_columns_have_distinct_names(page, network):
    statistic = {
        "definition": {"kind": "histogram"},
        "axes": [{"column": column, "labels": ["a"]} for column in ("case", "low", None)],
        "pooled": [{"estimate": 2, "low": 1, "high": 3}],
        "sites": {"high": {"values": [2]}},
    }
    page.goto(network.url)
    script = """async (statistic) => {
      const { createCsv } = await import("/console/release/csv.js");
      return (await createCsv(statistic)).text();
    }"""
    header = page.evaluate(script, statistic).splitlines()[0]
    assert header == '"case","low_","case_","estimate","low","high","high_"'


def test_pending_release_can_be_cancelled(page, network):
    names = network.get_names(network.sites[-1])
    network.pause_node(*names)
    try:
        pending = network.request_release([{"kind": "count", "rho": "0.000123"}], wait_s=0).json()
        sign_in(page, f"{network.url}/#/releases/{pending['id']}", network.token)
        page.get_by_role("button", name="Cancel request").click()
        expect(page.get_by_role("dialog")).to_contain_text(
            "every request for this release: that of admin"
        )
        assert network.get_release(pending["id"], wait_s=0).status == 202
        get_button(page, "Cancel every request").click()
        expect(page.get_by_role("heading", name="Cancelled request")).to_be_visible()
    finally:
        network.resume_node(*names)
    assert network.get_release(pending["id"]).json()["code"] == "cancelled"


def test_cancelled_and_revoked_requesters_of_a_shared_release(page, network):
    names, name = network.get_names(network.sites[-1]), "revoked-requester"
    tokens = [create_analyst(network, name=name), create_analyst(network)]
    network.pause_node(*names)
    try:
        for token in tokens:
            statistics = [{"kind": "count", "rho": "0.000124"}]
            release_id = network.request_release(statistics, wait_s=0, token=token).json()["id"]
        sign_in(page, f"{network.url}/#/releases/{release_id}", tokens[1])
        get_button(page, "Cancel request").click()
        expect(page.get_by_text("You have no pending request for it")).to_be_visible()
        page.reload()
        expect(page.get_by_text("You have no pending request for it")).to_be_visible()
        expect(get_button(page, "Cancel request")).to_be_hidden()
        get_button(page, "Sign out").click()
        sign_in(page, f"{network.url}/#/releases/{release_id}", tokens[0])
        expect(get_button(page, "Cancel request")).to_be_visible()
        network.call_api("DELETE", f"/v1/analysts/{name}/token")
        expect(page.get_by_label("Token", exact=True)).to_be_visible()
    finally:
        network.resume_node(*names)


def test_each_cases_axis_has_its_own_name(page, network):
    axes = [{"cases": [f"age > {age}"]} for age in (10, 20, 30)]
    release = network.request_release([{"kind": "histogram", "by": axes, "rho": "0.001"}]).json()
    sign_in(page, f"{network.url}/#/releases/{release['id']}", network.token)
    expected_names = ["case_a", "case_b", "case_c"]
    expect(page.locator(".cells th")).to_contain_text(expected_names)
    assert list(download_csv(page)[0])[:3] == expected_names


@pytest.mark.parametrize("code", ["roster_changed", "snapshot_retired", "rolled_back"])
def test_charged_release_is_not_shown_as_free(page, network, code):
    problem = {"status": 409, "code": code, "detail": "they keep their charge", "is_charged": True}
    response = {"body": json.dumps(problem), "content_type": "application/problem+json"}
    page.route("**/v1/releases/*?wait=*", lambda route: route.fulfill(status=409, **response))
    sign_in(page, f"{network.url}/#/releases/{'0' * 64}", network.token)
    expect(page.get_by_role("alert")).to_be_visible()
    text = page.get_by_role("main").inner_text()
    assert "keep their charge" in text and "Nothing was charged" not in text
