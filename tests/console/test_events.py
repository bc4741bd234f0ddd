"""A dataset and a release with events."""

import json
import re

import pytest
from playwright.sync_api import expect

from stickystats.client.release import Release
from tests.support.browser import download_csv, download_file, get_button, sign_in
from tests.support.events.exports import SCHEMA_TEXT, write_export
from tests.support.network import start_network


@pytest.fixture(scope="module")
def network(tmp_path_factory, browser_name):
    directory = tmp_path_factory.mktemp(browser_name)
    (schema_path := directory / "schema.toml").write_text(SCHEMA_TEXT)
    (source,), load_options = write_export(directory / "export")
    options = {"site_count": 1, "replica_count": 1, "coordinator_count": 1}
    with start_network(directory, schema_path=schema_path, **options) as network:
        network.publish_all(source=source, options=load_options)
        network.url = next(iter(network.urls.values()))
        yield network


def test_release_with_an_integer_above_53_bits_is_verified_and_named(page, network):
    define = {"tested": "exists(labs)", "big": f"age * {2**53 + 1} > count(labs)"}
    axes = [{"column": "tested"}, {"cases": ["big"]}]
    statistic = {"kind": "histogram", "by": axes, "rho": "0.01"}
    body = {"dataset": "clinical", "define": define, "statistics": [statistic]}
    release = Release(network.call_api("POST", "/v1/releases?wait=60", body).body)
    assert str(2**53 + 1).encode() in release.document
    sign_in(page, f"{network.url}/#/releases/{release.id}", network.token)
    expect(page.get_by_text("1 signature verified")).to_be_visible()
    column_axis, cases_axis = release.statistics[0].axes
    expect(page.locator(".cells thead")).to_contain_text(column_axis.column)
    expect(page.locator(".cells tbody")).to_contain_text(cases_axis.labels[0])
    expect(page.get_by_text("A step keeps the rows for which its case is null")).to_be_visible()
    expect(page.locator("h1")).to_have_text(f"Count by {column_axis.column} and case")
    expect(page.locator(".refinement")).to_contain_text("costs rho 0.04")
    get_button(page, "Edit as new request").click()
    expect(get_button(page, "Open release")).to_be_visible()
    expect(page.get_by_text("events: start, code, value")).to_be_visible()


def open_release(page, network, statistics, **fields):
    body = {"dataset": "clinical", "statistics": statistics, **fields}
    response = network.call_api("POST", "/v1/releases?wait=60", body)
    assert response.status == 200, response.body
    sign_in(page, f"{network.url}/#/releases/{response.json()['id']}", network.token)
    expect(page.get_by_text("1 signature verified")).to_be_visible()
    return response.json()["id"]


def test_long_definitions_and_omitted_rows_are_stated(page, network):
    terms = [f"count(labs x WHERE x.value > {value})" for value in range(60)]
    define = {"score": " + ".join(terms), "test": "first(labs).code"}
    axes = [{"column": "score", "edges": list(range(0, 300, 4))}]
    axes += [{"column": "test", "values": ["A1"]}]
    statistic = {"kind": "histogram", "by": axes, "where": "exists(periods)", "rho": "0.01"}
    release_id = open_release(page, network, [statistic], define=define)
    legend = page.get_by_role("group", name="Definitions of the names").inner_text()
    assert legend.count("count(") == len(terms) and "condition1 = exists(periods)" in legend
    assert download_csv(page)[0]["definitions"] == legend.replace("\n", "; ")
    expect(page.locator(".result h2")).to_have_text(re.compile(r"where condition1 \(rho=0.01\)$"))
    names = set(re.findall(r"^(value\d) = ", legend, re.MULTILINE))
    (code_name,) = re.findall(r"^(value\d) = .*\.code$", legend, re.MULTILINE)
    (score_name,) = names - {code_name}
    result = page.locator(".result")
    expect(result).to_contain_text(f"Rows with {score_name} below 0, or of 296 or more, are in no")
    expect(result).to_contain_text(f"Rows whose {code_name} is a code that the axis does not list")
    releases = network.call_api("GET", "/v1/releases").json()["releases"]
    (summary,) = next(item for item in releases if item["id"] == release_id)["statistics"]
    assert "where condition1 (rho=0.01) with" in summary["description"] and "legend" not in summary


def test_release_with_events_opens_as_the_same_request(page, network):
    define = {"test": "first(labs).code", "day": "first(labs).start", "total": "count(labs[a])"}
    axes = [{"column": "test", "values": ["A1", "B2"]}]
    axes += [{"column": "day", "edges": ["2020-01-01", "2021-01-01"]}]
    mean = {"kind": "mean", "column": "total", "lower": 0, "upper": 5, "by": axes, "rho": "0.01"}
    count = {"kind": "count", "where": "exists(labs[a]) AND age > 30", "rho": "0.01"}
    code_sets = {"a": {"codes": ["A1"]}}
    release_id = open_release(page, network, [mean, count], define=define, code_sets=code_sets)
    get_button(page, "Edit as new request").click()
    expect(get_button(page, "Open release")).to_be_visible()
    definition = page.get_by_label("condition1", exact=True)
    text = definition.input_value()
    definition.fill("exists(periods)")
    page.reload()
    expect(page.locator(".forecast").last).to_contain_text("condition1 = exists(periods)")
    definition.fill("exists(drugs)")
    expect(definition).to_have_accessible_description(
        re.compile("At position 8: unknown name 'drugs'")
    )
    definition.fill(text)
    get_button(page, "Open release").click()
    expect(page).to_have_url(f"{network.url}/#/releases/{release_id}")


def test_edited_release_keeps_the_names_of_the_form(page, network):
    define = {"high": "exists(labs x WHERE x.value > 7)", "tested": "count(labs) > 0"}
    axes = [{"column": name} for name in define]
    statistic = {"kind": "histogram", "by": axes, "rho": "0.04"}
    open_release(page, network, [statistic], define=define)
    get_button(page, "Edit as new request").click()
    # Digests decide the generated names, so one of these two orders is not the document's.
    texts = ["count(labs) > 1", "count(periods) > 5"]
    for ordered_texts in (texts, texts[::-1]):
        legend = [f"condition{number} = {text}" for number, text in enumerate(ordered_texts, 1)]
        for line in legend:
            name, text = line.split(" = ")
            page.get_by_label(name, exact=True).fill(text)
        page.get_by_label("Accuracy").select_option("margin")
        page.get_by_label("Value", exact=True).fill("30")
        expect(page.locator(".forecast")).to_contain_text("; ".join(legend))
        page.get_by_role("button", name=re.compile("^(Release|Open release)$")).click()
        expect(page.get_by_text("1 signature verified")).to_be_visible()
        page.reload()
        expect(page.locator(".legend")).to_have_text("\n".join(legend))
        release_id = page.evaluate("location.hash").rpartition("/")[2]
        (result,) = Release(network.get_release(release_id).body).statistics
        meanings = {name: "periods" in line for line in result.legend for name in line.split()[:1]}
        expected_titles = [
            next(line.split()[0] for line in legend if ("periods" in line) == meanings[name])
            for name in result.axis_names
        ]
        expect(page.locator(".cells th")).to_contain_text(expected_titles)
        rows = download_csv(page)
        assert (list(rows[0])[:2], rows[0]["definitions"]) == (expected_titles, "; ".join(legend))
        assert legend[0].replace(">", "&gt;") in re.sub(
            "</text><text[^>]*>", " ", download_file(page, "Download SVG").read_text()
        )
        page.get_by_role("link", name="Catalogue").click()
        entry = page.locator(f"a.entry[href$='{release_id}']")
        expect(entry).to_contain_text("; ".join(legend))
        entry.click()
        page.evaluate(
            "for (const key in sessionStorage) if (/draft/.test(key)) delete sessionStorage[key]"
        )
        get_button(page, "Edit as new request").click()
        expect(page.get_by_label("condition1", exact=True)).to_have_value(ordered_texts[0])


def test_repeated_failure_to_edit_shows_one_error(page, network):
    open_release(page, network, [{"kind": "count", "rho": "0.01"}])
    for detail in ("first failure", "second failure"):
        body = json.dumps({"status": 413, "code": "too_large", "detail": detail})
        response = {"status": 413, "body": body, "content_type": "application/problem+json"}
        page.route("**/request", lambda route, _, response=response: route.fulfill(**response))
        get_button(page, "Edit as new request").click()
        expect(page.get_by_role("alert")).to_have_text([detail])


def test_catalogue_finds_a_release_by_its_filter_on_events(page, network):
    condition = "exists(labs x WHERE has_code(x.code, 'B2') AND x.value > 3)"
    statistic = {"kind": "count", "where": f"{condition} AND age = 41", "rho": "0.01"}
    release_id = open_release(page, network, [statistic])
    page.get_by_role("link", name="Catalogue").click()
    search_field = page.get_by_label("Search", exact=True)
    search_field.fill("count(labs m WHERE m.value >= 3.01 AND m.code = 'B2') > 0")
    expect(page.get_by_role("status")).to_have_text("1 release")
    expect(page.locator("a.entry")).to_have_attribute("href", f"#/releases/{release_id}")
    search_field.fill(f"NOT {condition}")
    expect(page.get_by_role("status")).to_have_text("0 releases")
    search_field.fill(f"{condition} AND age = 41")
    expect(page.get_by_role("status")).to_have_text("1 release")


def test_unknown_code_set_suggests_inline_codes(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_label("Where").fill("exists(labs[glucose])")
    expect(page.get_by_label("Where")).to_have_accessible_description(re.compile(r"has_code\(x"))


def test_generated_name_has_one_meaning_in_a_release(page, network):
    define = {"tested": "exists(labs)", "retested": "count(labs) > 1"}
    statistics = [
        {"kind": "histogram", "by": [{"column": name} for name in names], "rho": "0.002"}
        for names in (["tested"], ["retested"], ["retested", "tested"])
    ]
    body = {"dataset": "clinical", "define": define, "statistics": statistics}
    release = Release(network.call_api("POST", "/v1/releases?wait=60", body).body)
    assert [result.axis_names for result in release.statistics[:2]] == [
        ["condition1"],
        ["condition2"],
    ]
    sign_in(page, f"{network.url}/#/releases/{release.id}", network.token)
    for index, result in enumerate(release.statistics):
        card = page.locator(".card.result").nth(index)
        card.scroll_into_view_if_needed()
        expect(card.locator("h2")).to_contain_text(f"by {', '.join(result.axis_names)} (")
        expect(card.locator(".legend")).to_have_text("\n".join(result.legend))
        expect(card.locator(".cells thead")).to_contain_text(result.axis_names[0])
    forecasts = network.call_api("POST", "/v1/estimates", body).json()["statistics"]
    assert "by condition2" in forecasts[1]["description"]


def test_estimate_of_a_mean_names_its_defined_value(page, network):
    statistic = {"kind": "mean", "column": "tests", "lower": 0, "upper": 9, "rho": "0.003"}
    open_release(page, network, [statistic], define={"tests": "count(labs)"})
    get_button(page, "Edit as new request").click()
    page.get_by_label(re.compile("Expected rows", re.IGNORECASE)).fill("100")
    expect(page.get_by_text("if a cell has 100 rows")).to_contain_text("with a value of value1")
