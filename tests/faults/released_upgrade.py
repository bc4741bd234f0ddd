"""Upgrades a network of version 0.8.0 under load, by killing and starting one group at a time.

    python -m tests.faults.released_upgrade

Each group first starts with a majority. Its last replica follows, and another then loses its disk.
Clients use only HTTP, and resend each request until it has a document.
"""

import argparse
import http.client
import json
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from decimal import Decimal
from functools import partial
from itertools import count
from pathlib import Path
from random import Random

from stickystats.runtime.config import COORDINATOR_GROUP
from tests.faults.rolling_upgrade import check_decoding
from tests.support import ages
from tests.support.network import Network, run_command, wait_until
from tests.support.released_build import create_released_environment, run_released_command

DATASET, COST = "people", Decimal("0.001")
CLIENT_COUNT, MIN_RELEASE_COUNT = 8, 40  # The latter both before and after the upgrade.
REQUEST_TIMEOUT_S = 240


def create_statistics(number):
    """The cost is part of a draw's identity, so no two numbers share a draw."""
    return [{"kind": "count", "where": "age > 40", "rho": f"{get_cost(number):f}"}]


def get_cost(number):
    return COST + Decimal(number).scaleb(-9)


class Load:
    def __init__(self, network):
        self._network = network
        self._numbers = count()
        self.is_stopped = threading.Event()
        self.documents = {}  # By number.

    def run_client(self):
        while not self.is_stopped.is_set():
            number = next(self._numbers)
            self.documents[number] = self._request_document(number)

    def _request_document(self, number):
        nodes, deadline_s = list(self._network.urls), time.monotonic() + REQUEST_TIMEOUT_S
        for try_count in count(number):
            assert time.monotonic() < deadline_s, f"request {number} has no document"
            options = {"node": nodes[try_count % len(nodes)], "wait_s": 2}
            with suppress(OSError, http.client.HTTPException):
                response = self._network.request_release(create_statistics(number), **options)
                if response.status == 200:
                    return response.body
                assert response.status in (202, 503), response.body
            time.sleep(0.1)

    def wait_for_releases(self):
        expected_count = len(self.documents) + MIN_RELEASE_COUNT
        wait_until(lambda: len(self.documents) >= expected_count, REQUEST_TIMEOUT_S)


def upgrade_group(network, group):
    first, second, last = names = network.get_names(group)
    network.kill_node(*names)
    with ThreadPoolExecutor() as executor:  # A start waits for a leader.
        list(executor.map(network.start_node, (first, second)))
    network.get_leader(group)
    network.start_node(last)
    wait_until(lambda: "recovering" not in network.get_states(group).values())
    network.wipe_node(first)
    network.start_node(first)


def run_released_upgrade(directory, old_interpreter, groups):
    """`groups` are in order of their upgrade. Return the number of releases."""
    run_old_command = partial(run_released_command, old_interpreter)
    cluster_directory, site_count = directory / "cluster", len(groups) - 1
    options = ("--sites", site_count, "--schema", ages.write_schema(directory))
    run_old_command("cluster", "init", cluster_directory, *options, "--budget", "rho=1000")
    with closing(Network(cluster_directory, site_count, DATASET)) as network:
        run_old_command("cluster", "up", cluster_directory)
        options = (
            "--dataset",
            DATASET,
            "--snapshot",
            "s1",
            ages.write_rows(directory / "rows.csv", 500),
        )
        for site in network.sites:
            run_old_command("site", "publish", cluster_directory / site, *options)
        load = Load(network)
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            clients = [executor.submit(load.run_client) for _ in range(CLIENT_COUNT)]
            try:
                load.wait_for_releases()
                for group in groups:
                    upgrade_group(network, group)
                load.wait_for_releases()
            finally:
                load.is_stopped.set()
                for client in clients:
                    client.result()
        network.start_all()
        check_releases(network, load.documents)
    return len(load.documents)


def check_releases(network, documents):
    for number, document in documents.items():
        for node in network.urls:
            assert network.get_release(json.loads(document)["id"], node=node).body == document
        assert network.request_release(create_statistics(number)).body == document
    expected = sum(map(get_cost, documents))
    for site, account in network.get_coordinator_budgets().items():
        for budget in (account, network.get_budget(site)):
            assert (Decimal(budget["charged"]), budget["reserved"]) == (expected, "0"), site
        run_command("site", "audit", network.directory / site, "--verify")
    run_command("cluster", "reconcile", network.directory)
    check_decoding(network)
    assert not (records := network.get_logged_exceptions()), records


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=1, help="of the order of the groups")
    parser.add_argument("--sites", type=int, default=3)
    parser.add_argument("--python", type=Path, help="of version 0.8.0; default: build it")
    arguments = parser.parse_args()
    groups = [COORDINATOR_GROUP, *(f"site-{index + 1:02}" for index in range(arguments.sites))]
    Random(arguments.seed).shuffle(groups)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name).resolve()
        python = arguments.python or create_released_environment(directory / "released", "0.8.0")
        release_count = run_released_upgrade(directory, python, groups)
    print(f"{', '.join(groups)}: {release_count} releases, with equal documents and charges")


if __name__ == "__main__":
    main()
