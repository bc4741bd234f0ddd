"""Grouped charts, their image files, and the layout on a laptop's screen."""

import csv
import json
import re
from xml.etree import ElementTree

from matplotlib.image import imread
from playwright.sync_api import expect

from tests.console.dataset import WARDS
from tests.support.browser import download_file, sign_in, wait_for_estimate, wait_for_release

LAPTOP_VIEWPORT = {"width": 1280, "height": 650}


def open_histogram(page, network, *axes):
    statistic = {"kind": "histogram", "by": list(axes), "rho": "0.001"}
    release_id = network.request_release([statistic]).json()["id"]
    sign_in(page, f"{network.url}/#/releases/{release_id}", network.token)
    return wait_for_release(page, network)["statistics"][0]


def replace_datasets(page, network, change_dataset):
    body = network.call_api("GET", "/v1/datasets").json()
    change_dataset(body["datasets"][0])
    page.route("**/v1/datasets", lambda route: route.fulfill(body=json.dumps(body)))
    page.set_viewport_size(LAPTOP_VIEWPORT)


def test_chart_is_grouped_by_either_axis_and_exported(page, network):
    result = open_histogram(page, network, {"column": "sex"}, {"column": "ward"})
    counts = [f"{cell['estimate']:,}" for cell in result["pooled"]]
    expect(page.locator(".cells td:nth-child(3)")).to_have_text(counts)
    page.get_by_label("Compare").select_option(label="sex, within each ward")
    grouped_counts = [counts[6 * sex + ward] for ward in range(6) for sex in range(2)]
    expect(page.locator(".cells td:nth-child(3)")).to_have_text(grouped_counts)
    script = "bars => bars.map((bar) => getComputedStyle(bar).backgroundColor)"
    colors = page.locator(".cells .bar").evaluate_all(script)
    assert colors == colors[:2] * 6 and colors[0] != colors[1]

    svg = ElementTree.parse(download_file(page, "Download SVG")).getroot()
    texts = [element.text for element in svg.findall("{*}text")]
    assert texts[0] == "Count by sex and ward"
    _, *headings = [element.text for element in svg.findall("{*}text[@font-weight='bold']")]
    assert headings == [f"ward {name}" for name in (*WARDS, "(null)")]
    assert [text.split()[0] for text in texts if re.search(r" \(.* to ", text)] == grouped_counts
    pixels = (imread(download_file(page, "Download PNG")) * 255).round().astype(int)
    assert pixels.shape[:2] == (2 * int(svg.get("height")), 2 * int(svg.get("width")))
    for color in colors[:2]:
        channels = list(map(int, re.findall(r"\d+", color)))
        assert (pixels[..., :3] == channels).all(axis=-1).mean() > 0.01


def test_attrition_with_another_axis_has_its_own_csv(page, network):
    result = open_histogram(page, network, {"column": "sex"}, {"cases": ["age < 18"]})
    with download_file(page, "Download attrition CSV").open(newline="") as file:
        step, final = csv.DictReader(file)
    counts = [cell["estimate"] for cell in result["pooled"]]
    assert int(step["start_estimate"]) == sum(counts)
    assert int(step["remaining_estimate"]) == int(final["estimate"]) == sum(counts[1::2])


def test_slightly_negative_cells_take_little_of_the_axis(page, network):
    result = open_histogram(page, network, {"column": "age", "edges": [0, 100, 110, 121]})
    assert min(cell["low"] for cell in result["pooled"]) < 0
    expect(page.locator(".cells .tick").first).to_have_text("0")
    track, bar = (page.locator(f".cells td {name}").first for name in (".track", ".bar"))
    track_box = track.bounding_box()
    assert 0 < bar.bounding_box()["x"] - track_box["x"] < 0.05 * track_box["width"]


def test_last_of_many_columns_is_reachable_on_a_laptop(page, network):
    columns = {f"flag_{number}": {"type": "boolean"} for number in range(57)}
    replace_datasets(page, network, lambda dataset: dataset["schema"]["columns"].update(columns))
    sign_in(page, network.url, network.token)
    wait_for_estimate(page)
    page.evaluate("scrollTo(0, document.body.scrollHeight)")
    expect(page.locator("button.column").last).to_be_in_viewport(ratio=1)
    expect(page.get_by_role("button", name="Release", exact=True)).to_be_in_viewport(ratio=1)


def test_site_names_do_not_wrap_beside_long_policies(page, network):
    def extend_sites(dataset):
        for site in dataset["sites"]:
            site["name"] = f"st-marys-{site['name']}"
            site["policy"] |= {"forbidden_columns": ["diagnoses"] * 30, "requires_purpose": True}

    replace_datasets(page, network, extend_sites)
    sign_in(page, f"{network.url}/#/network", network.token)
    script = """cell => {
      const range = document.createRange();
      range.selectNodeContents(cell);
      return range.getClientRects().length;
    }"""
    for text in ("st-marys-site-01", "2026-12-31"):
        assert page.get_by_role("cell", name=text).first.evaluate(script) == 1
    assert page.locator(".scroll").evaluate("box => box.scrollWidth <= box.clientWidth")
