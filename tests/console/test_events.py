"""A dataset and a release with events."""

import pytest
from playwright.sync_api import expect

from stickystats.client.release import Release
from tests.support.browser import get_button, sign_in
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
    expect(page.get_by_text("The console cannot edit definitions")).to_be_visible()
    page.evaluate("location.hash = '#/request'")
    expect(page.get_by_text("events: start, code, value")).to_be_visible()
