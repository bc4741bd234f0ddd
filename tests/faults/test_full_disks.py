"""Replicas on small file systems that another program fills. Mounting needs root."""

from contextlib import ExitStack
from decimal import Decimal
from itertools import count, islice

import pytest

from stickystats.client.errors import ReleasePending
from stickystats.cluster.monitoring.metrics import format_metrics
from stickystats.cluster.monitoring.status import get_cluster_status
from stickystats.cluster.processes import ClusterError
from stickystats.runtime.disk_reserve import REPORTED_UNIT_BYTES, RESERVE_FILE_NAME
from stickystats.steward.operations import retire_snapshot
from tests.faults.volumes import can_mount_tmpfs, move_to_tmpfs, set_free_space, take_reserve_file
from tests.support.api import (
    build_count,
    check_answers,
    check_charged,
    check_pending,
    check_problem,
    create_analyst,
    map_concurrently,
)
from tests.support.network import run_command, wait_until

pytestmark = pytest.mark.skipif(not can_mount_tmpfs(), reason="needs the right to mount a tmpfs")

SITE = "site-01"
MIB = 1 << 20
AGE_COUNT = 110  # Every bound above the schema's highest age gives the same statistic.


@pytest.fixture
def create_small_disks(create_network):
    """Return a function that starts a network with one group's replicas on a tmpfs each."""
    with ExitStack() as cleanup:

        def create(group, includes_log=True):
            network = create_network(budget="rho=100")
            network.publish_all()
            network.kill_node(*(names := network.get_names(group)))
            for name in names:
                directory = network.get_data_directory(name)
                directory = directory.parent if includes_log else directory
                cleanup.enter_context(move_to_tmpfs(directory))
            cleanup.callback(network.kill_node, *names)
            network.start_all()
            return network, names

        yield create


def get_details(network, name):
    statuses = get_cluster_status(network.directory / network.nodes[name].config.group)
    return next(status.details for status in statuses if status.name == name)


def wait_for_details(network, names, **expected):
    for name in names:
        wait_until(lambda item=name: expected.items() <= get_details(network, item).items())


def get_mount(network, name):
    directory = network.get_data_directory(name)
    return directory if directory.is_mount() else directory.parent


def fill_disks(network, names, free_bytes=0):
    for name in names:
        set_free_space(get_mount(network, name), free_bytes)


def request_counts(network, numbers, **options):
    """Return (statistics, response) of one distinct release per number."""

    def request_count(number):
        extra_rho, age = divmod(number, AGE_COUNT)
        statistics = [build_count(age, str(Decimal("0.01") + Decimal(extra_rho) / 1000))]
        return statistics, network.request_release(statistics, **options)

    return map_concurrently(request_count, numbers)


def exhaust_disk(network, name, write_entry):
    """Take the reserve file too, and log entries until the segment's padding is used up."""
    take_reserve_file(get_mount(network, name))
    wait_until(lambda: write_entry() and get_details(network, name)["disk_level"] == "exhausted")


def test_status_and_metrics_warn_before_anything_is_refused(create_small_disks):
    network, names = create_small_disks(SITE)
    assert get_details(network, names[0])["problems"] == []
    fill_disks(network, names, 20 * MIB)
    wait_for_details(network, names, disk_free_bytes=REPORTED_UNIT_BYTES, disk_level="ok")
    output = run_command("cluster", "status", network.directory / SITE, check=False).stdout
    assert "its disk has less than 25 MiB free" in output and "0.02 GiB" in output
    metrics = format_metrics(network.directory / SITE)
    labels = f'{{group="{SITE}",replica="{names[0]}"}}'
    assert f"stickystats_disk_free_bytes{labels} 1.6777216e+07" in metrics
    assert f"stickystats_is_group_disk_full{labels} 0.0" in metrics
    check_answers(network, *request_counts(network, [1]))


def test_full_site_counts_as_down_and_resumes_by_itself(create_small_disks):
    network, names = create_small_disks(SITE)
    [saved] = request_counts(network, [1])
    pids = list(map(network.get_pid, names))
    fill_disks(network, names[:2])
    wait_until(lambda: get_site_states(network)[SITE] == "disk_full")
    pending = [check_pending(item) for _, item in request_counts(network, [2, 3], wait_s=1)]
    assert (pending[0]["waiting_for"], pending[0]["reasons"]) == ([SITE], {SITE: "disk_full"})
    with network.create_client(timeout_s=1) as client, pytest.raises(ReleasePending) as error:
        client.get_release(pending[0]["id"])
    assert f"waiting for {SITE} (disk_full)" in str(error.value)
    assert network.call_api("DELETE", f"/v1/releases/{pending[1]['id']}").status == 204
    check_problem(network.get_release(pending[1]["id"]), 409, "cancelled")
    assert network.request_release(saved[0]).body == saved[1].body
    with pytest.raises(Exception, match=r"nothing was published.*No space left"):
        network.publish(SITE, "s2")
    fill_disks(network, names, None)
    check_answers(network, ([build_count(2)], network.get_release(pending[0]["id"])))
    check_charged(network, "0.02")
    assert list(map(network.get_pid, names)) == pids


def get_site_states(network):
    sites = network.call_api("GET", f"/v1/datasets/{network.dataset}").json()["sites"]
    return {site["name"]: site["state"] for site in sites}


def test_full_coordinator_refuses_only_new_work_and_finishes_from_its_reserve(create_small_disks):
    network, names = create_small_disks("coordinator")
    [saved] = request_counts(network, [0])
    token, pids = create_analyst(network, name="leaver"), list(map(network.get_pid, names))
    network.pause_node(*network.get_names(SITE))
    started = [check_pending(item) for _, item in request_counts(network, range(1, 100), wait_s=0)]
    fill_disks(network, names)
    wait_for_details(network, names, group_disk_level="full")
    assert check_pending(network.get_release(started[0]["id"], 0))["reasons"] == {
        "coordinator": "disk_full"
    }
    network.resume_node(*network.get_names(SITE))
    for name in names:
        problem = check_problem(
            network.request_release([build_count(100)], node=name), 503, "unavailable"
        )
        assert "disks are full" in problem["detail"]
        response = network.request_release(saved[0], headers={"Idempotency-Key": name}, node=name)
        assert response.body == saved[1].body
    assert network.call_api("DELETE", "/v1/analysts/leaver/token").status in (200, 204)
    check_problem(network.get_release(saved[1].json()["id"], token=token), 401, "unauthenticated")
    reserve_path = network.get_data_directory(names[0]) / RESERVE_FILE_NAME
    size_bytes = reserve_path.stat().st_size
    keys = count()
    wait_until(
        lambda: (
            map_concurrently(
                lambda key: repeat_with_key(network, saved[0], key), take_numbers(keys)
            )
            and reserve_path.stat().st_size < size_bytes
        )
    )
    fill_disks(network, names, None)
    assert all(network.get_release(item["id"]).status == 200 for item in started)
    wait_for_details(network, names, group_disk_level="ok", disk_level="ok")
    check_answers(network, *request_counts(network, [100]))
    check_charged(network, "1.01")
    assert list(map(network.get_pid, names)) == pids


def take_numbers(numbers):
    return list(islice(numbers, 20))


def repeat_with_key(network, statistics, key):
    response = network.request_release(statistics, headers={"Idempotency-Key": f"key-{key}"})
    assert response.status == 200, response.body


@pytest.mark.parametrize("group", ["coordinator", SITE])
def test_group_goes_on_without_a_replica_that_has_no_space(create_small_disks, group):
    network, names = create_small_disks(group)
    full_name = network.get_leader(group)
    pid, numbers = network.get_pid(full_name), count()
    node = next(name for name in network.urls if name != full_name)
    fill_disks(network, [full_name])
    wait_until(lambda: network.get_leader(group) != full_name)
    releases = []

    def request_releases():
        releases.extend(request_counts(network, take_numbers(numbers), node=node))
        return True

    exhaust_disk(network, full_name, request_releases)
    request_releases()
    details = get_details(network, full_name)
    assert details["durable_index"] < get_details(network, network.get_leader(group))["last_index"]
    if group == "coordinator":
        wait_until(lambda: network.call_api("GET", "/readyz", node=full_name).status == 503)
    fill_disks(network, [full_name], None)
    wait_for_details(network, [full_name], disk_level="ok", problems=[])
    assert network.get_pid(full_name) == pid
    network.kill_node(next(name for name in names if name not in (full_name, node)))
    releases.extend(request_counts(network, take_numbers(numbers), node=node))
    check_answers(network, *releases)


def test_full_site_retires_a_snapshot_and_erases_its_store(create_small_disks):
    network, names = create_small_disks(SITE)
    network.publish(SITE, "s2")
    directories = [network.get_data_directory(name) / "stores" for name in names]

    def count_stores():
        return [len(list(directory.iterdir())) for directory in directories]

    wait_until(lambda: count_stores() == [2, 2, 2])
    fill_disks(network, names)
    wait_for_details(network, names, group_disk_level="full")
    retire_snapshot(network.directory / SITE, network.dataset, "s1")
    wait_until(lambda: count_stores() == [1, 1, 1])


@pytest.mark.parametrize("group", ["coordinator", SITE])
def test_group_restarts_without_a_free_byte_and_serves_saved_releases(create_small_disks, group):
    network, names = create_small_disks(group)
    [(_, saved)] = request_counts(network, [1])
    for stop_nodes in (network.kill_node, network.stop_node):
        stop_nodes(*names)
        fill_disks(network, names)
        network.start_all()
        wait_until(lambda: network.get_release(saved.json()["id"]).body == saved.body)


def test_start_without_any_space_waits_for_it(create_small_disks):
    network, [name, *_] = create_small_disks(SITE, includes_log=False)
    network.stop_node(name)
    take_reserve_file(network.get_data_directory(name))
    with pytest.raises(ClusterError, match="waiting for disk space"):
        network.start_node(name)
    wait_until(lambda: any("waiting for disk space" in line for line in network.read_log(name)))
    pid = network.get_pid(name)
    fill_disks(network, [name], None)
    wait_until(lambda: network.get_states(SITE)[name] in ("leader", "follower"))
    assert network.get_pid(name) == pid
