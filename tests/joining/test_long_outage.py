"""A site's drop and return, with the client and the commands."""

from functools import partial

from stickystats.client.statistics import Count
from tests.support.network import run_command, wait_until
from tests.support.organisations import approve_all


def test_drop_and_return_need_no_steward_and_charge_nothing_twice(create_network):
    network = create_network(site_count=3, replica_count=1, coordinator_count=1)
    network.publish_all()
    dataset, client = network.dataset, network.create_client()
    for site in network.sites:
        options = ("--dataset", dataset, "--max-dropped-sites", 1, "--pooled-max-colluding", 0)
        run_command("site", "policy", network.directory / site, *options)

    def change_roster(option, site_count):
        directory = network.directory / "coordinator"
        run_command("network", "roster", directory, "--dataset", dataset, option, "site-03")
        wait_until(lambda: len(client.get_dataset(dataset).sites) == site_count)

    def count_draws():
        return [len(network.get_ledger(site)) for site in network.sites]

    count_pooled = partial(client.count, dataset, margin=100, output="pooled")
    count_per_site = partial(client.count, dataset, margin=100)
    pooled = count_pooled()
    network.kill_node("site-03-r1")
    change_roster("--drop", 2)
    incomplete = count_per_site()
    assert incomplete.missing_sites == count_pooled().missing_sites == ["site-03"]
    assert client.get_release(pooled.id).missing_sites == []
    command = ("count", dataset, "--config", network.directory / "client.toml", "--margin", 100)
    assert "Missing sites: site-03" in run_command(*command).stdout
    assert "missing sites: site-03" in run_command(*command, "--csv").stderr

    network.start_node("site-03-r1")
    change_roster("--add", 3)
    assert client.get_dataset(dataset).roster != pooled.roster
    assert count_draws() == [3, 3, 1]
    assert count_pooled() == pooled
    complete = count_per_site()
    assert (len(complete.sites), complete.missing_sites) == (3, [])
    assert count_draws() == [3, 3, 2]
    assert client.get_release(incomplete.id).missing_sites == ["site-03"]

    network.publish("site-01", "s2", seed=2)
    options = {"snapshot": pooled.snapshot, "idempotency_key": "study"}
    pinned = client.release(dataset, [Count(rho="0.001")], **options)
    assert ([site.snapshot for site in pinned.sites], pinned.roster) == (
        ["s1"] * 3,
        complete.roster,
    )
    assert client.release(dataset, [Count(rho="0.001")], **options) == pinned

    change_roster("--drop", 2)
    change_roster("--add", 3)  # The pinned snapshot was never current under this roster.
    statistics, options = [Count(rho="0.002")], {"snapshot": pooled.snapshot}
    assert not client.estimate(dataset, statistics, **options).refusals
    pinned = client.release(dataset, statistics, **options)
    assert [site.snapshot for site in pinned.sites] == ["s1"] * 3
    assert pinned.roster == client.get_dataset(dataset).roster

    change_roster("--drop", 2)
    release = count_per_site()
    for site in network.sites[:2]:
        assert count_per_site().missing_sites == ["site-03"]
        approve_all(network.directory / site)
    wait_until(lambda: count_per_site().missing_sites == [])
    assert count_per_site() == release


def test_status_and_metrics_show_each_step_of_a_manual_drop_and_return(create_network):
    network = create_network(site_count=2, replica_count=1, coordinator_count=1)
    network.publish_all()
    dataset = network.dataset
    coordinator, member, dropped = (
        network.directory / name for name in ("coordinator", "site-01", "site-02")
    )

    def wait_for_report(directory, expected_text, metric, expected_value):
        def has_report():
            lines = run_command("cluster", "metrics", directory).stdout.splitlines()
            values = [float(line.split()[-1]) for line in lines if f"_{metric}{{" in line]
            return values == [expected_value]

        wait_until(has_report)
        output = run_command("cluster", "status", directory).stdout
        lines = output.partition("Groups with a leader")[2].splitlines()[1:]
        assert [expected_text in line for line in lines] == [True] * expected_value, output

    run_command("network", "roster", coordinator, "--dataset", dataset, "--drop", "site-02")
    wait_for_report(member, f"a roster of {dataset} awaits", "pending_offers", 1)
    wait_for_report(coordinator, "a snapshot of: site-01", "roster_awaited_sites", 1)
    approve_all(member)
    wait_for_report(member, "", "pending_offers", 0)
    wait_for_report(dropped, f"no roster of {dataset} lists this site", "is_excluded", 1)
    wait_for_report(coordinator, "--add`): site-02", "roster_excluded_sites", 1)

    run_command("site", "policy", dropped, "--dataset", dataset, "--pause")
    wait_for_report(dropped, "", "is_excluded", 0)
    wait_for_report(coordinator, "", "roster_excluded_sites", 0)
    run_command("site", "policy", dropped, "--dataset", dataset, "--resume")

    run_command("network", "roster", coordinator, "--dataset", dataset, "--add", "site-02")
    wait_for_report(dropped, f"a roster of {dataset} awaits", "pending_offers", 1)
    for directory in (member, dropped):
        approve_all(directory)
    wait_for_report(dropped, "", "pending_offers", 0)
    wait_for_report(coordinator, "", "roster_awaited_sites", 0)
