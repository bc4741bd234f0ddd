"""P8 on real processes: rotations, retirements and budget changes are ordered against releases."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from decimal import Decimal

import pytest

from stickystats.privacy.amounts import parse_cost
from stickystats.runtime.net.rpc import RpcError
from stickystats.steward import operations as steward
from stickystats.steward.client import CoordinatorTimeout
from tests.support.ages import (
    assert_refused,
    create_new_count,
    get_counts,
    get_settled_budgets,
    list_stores,
    publish_rows,
    request_new_counts,
    write_rows,
)
from tests.support.network import wait_until
from tests.support.timeouts import shorten_coordinator_timeout


def test_rotation_charges_only_the_site_that_rotated(network):
    statistic = create_new_count()
    first = network.request_release([statistic])
    publish_rows(network, "site-01", "s2", 11, as_of="2027-01-31")
    second = network.request_release([statistic])
    assert get_counts(first) == {"site-01": ("s1", 10), "site-02": ("s1", 20)}
    assert get_counts(second) == {"site-01": ("s2", 11), "site-02": ("s1", 20)}
    assert second.json()["sites"][0]["as_of"] == "2027-01-31"
    charges = [int(budget["charged"]) for budget in get_settled_budgets(network).values()]
    assert charges == [2 * int(statistic["epsilon"]), int(statistic["epsilon"])]

    pinned_snapshot = first.json()["snapshot"]
    assert network.request_release([statistic], snapshot=pinned_snapshot).body == first.body
    assert request_new_counts(network, snapshot=pinned_snapshot) == get_counts(first)


def test_snapshot_id_is_bound_to_its_rows(network, tmp_path):
    with pytest.raises(RpcError, match="snapshot s1 is bound to other rows"):
        network.publish("site-01", "s1", write_rows(tmp_path / "other.csv", 11))
    header, *rows = write_rows(tmp_path / "moved.csv", 10).read_text().splitlines()
    (tmp_path / "moved.csv").write_text("\n".join([header, *reversed(rows)]))
    with pytest.raises(RpcError, match="bound to as_of"):
        network.publish("site-01", "s1", tmp_path / "moved.csv", as_of="2027-01-31")
    previous_source = network.sources["site-01"]
    network.publish("site-01", "s1", tmp_path / "moved.csv")

    write_rows(previous_source, 12)
    assert request_new_counts(network)["site-01"] == ("s1", 10)
    assert [len(list_stores(network, name)) for name in network.get_names("site-01")] == [1, 1, 1]
    assert not list((network.directory / "site-01").glob(".publish-*"))


def test_retirement_erases_every_copy_and_keeps_saved_releases(network):
    site_directory, statistic = network.directory / "site-01", create_new_count()
    saved = network.request_release([statistic])
    with pytest.raises(RpcError, match="snapshot s1 is current"):
        steward.retire_snapshot(site_directory, "people", "s1")
    old_stores = {name: list_stores(network, name)[0] for name in network.get_names("site-01")}
    publish_rows(network, "site-01", "s2", 11)
    stopped_name = network.get_followers("site-01")[0]
    network.kill_node(stopped_name)

    assert list(steward.retire_snapshot(site_directory, "people", "s1")) == [stopped_name]
    assert [name for name, path in old_stores.items() if path.exists()] == [stopped_name]
    network.start_node(stopped_name)
    wait_until(lambda: not old_stores[stopped_name].exists())

    pinned_snapshot = saved.json()["snapshot"]
    response = network.request_release([create_new_count()], snapshot=pinned_snapshot)
    assert_refused(response, "snapshot_retired", ["site-01"])
    assert network.request_release([statistic], snapshot=pinned_snapshot).body == saved.body
    assert network.get_release(saved.json()["id"]).body == saved.body
    with pytest.raises(RpcError, match="snapshot s1 is retired"):
        publish_rows(network, "site-01", "s1", 10)


def test_retire_previous_keeps_the_new_store_of_the_same_rows(network):
    old_stores = [list_stores(network, name)[0] for name in network.get_names("site-01")]
    publish_rows(network, "site-01", "s2", 10, retire_previous=True)
    assert not any(path.exists() for path in old_stores)
    assert request_new_counts(network)["site-01"] == ("s2", 10)


def test_releases_use_the_snapshots_that_they_name_during_rotations(network):
    base_counts = {"site-01": 9, "site-02": 19}
    is_finished = threading.Event()

    def request_until_finished():
        results = []
        while not is_finished.is_set():
            results.append(request_new_counts(network))
        return results

    with ThreadPoolExecutor(3) as executor:
        futures = [executor.submit(request_until_finished) for _ in range(3)]
        try:
            for number in range(2, 6):
                for site, base_count in base_counts.items():
                    publish_rows(network, site, f"s{number}", base_count + number)
                    assert request_new_counts(network)[site][0] == f"s{number}"
                if number == 3:
                    network.kill_node(network.get_leader("site-01"))
        finally:
            is_finished.set()
    results = [result for future in futures for result in future.result()]
    assert len({result["site-01"] for result in results}) > 1
    for result in results:
        for site, (snapshot, row_count) in result.items():
            assert row_count == base_counts[site] + int(snapshot[1:])
    for site, budget in get_settled_budgets(network).items():
        ledger = network.get_ledger(site)
        assert len(ledger) == len(results) + 8
        assert sum(Decimal(entry.cost) for entry in ledger) == Decimal(budget["charged"])


def test_budget_changes_apply_to_the_next_request(network):
    def set_total(total):
        steward.set_budget(network.directory / "site-02", "people", parse_cost(total))

    def request_count(epsilon):
        return network.request_release([{"kind": "count", "epsilon": epsilon}])

    set_total("epsilon=1")
    assert request_count("0.75").status == 200
    assert_refused(request_count("0.5"), "budget_exceeded", ["site-02"])
    with pytest.raises(RpcError, match=r"total 0\.7 is below charged 0\.75"):
        set_total("epsilon=0.7")
    with pytest.raises(RpcError, match="unit of a dataset cannot change"):
        set_total("rho=5")
    publish_rows(network, "site-02", "s2", 21)
    assert_refused(request_count("0.5"), "budget_exceeded", ["site-02"])
    set_total("epsilon=1.25")
    assert request_count("0.5").status == 200
    expected = {"unit": "epsilon", "total": "1.25", "charged": "1.25", "reserved": "0"}
    assert get_settled_budgets(network)["site-02"] == expected


def test_publication_reaches_a_coordinator_that_was_down(network, monkeypatch):
    network.kill_node(*network.get_names("coordinator"))
    shorten_coordinator_timeout(monkeypatch, 2)
    with pytest.raises(CoordinatorTimeout, match="site-01 has saved snapshot s2"):
        publish_rows(network, "site-01", "s2", 11)
    network.start_all()
    wait_until(lambda: request_new_counts(network)["site-01"] == ("s2", 11))


@pytest.mark.parametrize(("as_of", "expected"), [("2027-01-31", "other"), ("2027-03-31", "slow")])
def test_overtaken_publication_is_compared_with_the_new_current_snapshot(network, as_of, expected):
    def publish_other_snapshot(*_):
        if not futures:
            futures.append(
                executor.submit(publish_rows, network, "site-01", "other", 11, as_of="2027-02-28")
            )
            futures[0].result()

    futures = []
    refusal = pytest.raises(ValueError, match="the current snapshot other is as of 2027-02-28")
    with ThreadPoolExecutor() as executor, refusal if expected == "other" else nullcontext():
        publish_rows(
            network, "site-01", "slow", 11, as_of=as_of, on_upload_progress=publish_other_snapshot
        )
    assert request_new_counts(network)["site-01"] == (expected, 11)
