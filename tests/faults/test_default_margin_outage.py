"""The default margin while a site is dropped under standing approvals."""

from decimal import Decimal

import pytest

from tests.support.network import run_command, wait_until


@pytest.mark.parametrize("dropped_budget", ["rho=1", "rho=0.5"])
def test_count_at_the_default_margin_is_charged_once_across_an_outage(
    create_network, dropped_budget
):
    network = create_network(site_count=3, replica_count=1, coordinator_count=1)
    network.publish_all()
    dataset, client = network.dataset, network.create_client()
    for site in network.sites:
        options = ("--dataset", dataset, "--max-dropped-sites", 1)
        run_command("site", "policy", network.directory / site, *options)
    options = ("--dataset", dataset, "--set", dropped_budget)
    run_command("site", "budget", network.directory / "site-03", *options)
    expected_total = dropped_budget.removeprefix("rho=")
    wait_until(lambda: network.get_coordinator_budgets()["site-03"]["total"] == expected_total)

    def count_after_roster_change(option, site_count):
        """Return the cost that the dataset states for its default margin."""
        directory = network.directory / "coordinator"
        run_command("network", "roster", directory, "--dataset", dataset, option, "site-03")
        wait_until(lambda: len(client.get_dataset(dataset).sites) == site_count)
        default = client.get_dataset(dataset).default_margin
        client.count(dataset, margin=default.margin)
        return Decimal(default.cost)

    def list_charges():
        return [Decimal(network.get_budget(site)["charged"]) for site in network.sites]

    cost = count_after_roster_change("--drop", 2)
    assert list_charges() == [cost, cost, 0]
    count_after_roster_change("--add", 3)
    assert list_charges() == [cost] * 3
