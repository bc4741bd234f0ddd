"""A cluster of real replica processes, for tests.

    with start_network(tmp_path, site_count=2) as network:
        network.publish_all()
        network.kill_node(network.get_leader("site-01"))
        response = network.request_release([{"kind": "count", "rho": "0.01"}])
        assert response.status == 200

tests/conftest.py offers the same as the fixture `create_network`.
"""

import http.client
import json
import shutil
import signal
import ssl
import subprocess
import sys
import time
import tomllib
from contextlib import closing, contextmanager
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

from stickystats.client.client import Client
from stickystats.cluster import processes
from stickystats.cluster.monitoring.status import get_cluster_status, is_paused, list_nodes
from stickystats.cluster.network import CLIENT_CONFIG_NAME
from stickystats.cluster.node import get_node_pid
from stickystats.cluster.provisioning.layout import get_site_names, init_cluster
from stickystats.demo import synthetic
from stickystats.privacy.amounts import parse_cost
from stickystats.query.schema.model import load_schema
from stickystats.runtime.disk_reserve import RESERVE_FILE_NAME
from stickystats.steward import operations as steward

DEFAULT_TIMEOUT_S = 60.0
LOG_TAIL_LINES = 15


class Response(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def json(self):
        return json.loads(self.body)


def wait_until(condition, timeout_s=DEFAULT_TIMEOUT_S, description=None):
    """Poll `condition` until it returns a true value, and return that value."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description or condition} is not true after {timeout_s} s")
        time.sleep(0.05)
    return value


def run_command(*arguments, check=True, timeout_s=300):
    """Run `stickystats ARGUMENTS` and return the completed process, with text output."""
    command = [sys.executable, "-m", "stickystats", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)
    assert not check or result.returncode == 0, f"{command}: {result.stdout}{result.stderr}"
    return result


@contextmanager
def start_network(
    base_directory, site_count=2, budget="rho=1", schema_path=synthetic.SCHEMA_PATH, **options
):
    """Yield a running `Network`. `options` are those of `init_cluster`.

    Exit stops every replica, and fails if one logged an unhandled exception.
    """
    directory = Path(base_directory) / "cluster"
    init_cluster(directory, site_count, schema_path, parse_cost(budget), **options)
    first_schema_path = schema_path if isinstance(schema_path, str | Path) else schema_path[0]
    network = Network(directory, site_count, load_schema(Path(first_schema_path)).dataset)
    try:
        network.start_all()
        yield network
    except BaseException:
        network.print_logs()
        raise
    finally:
        network.close()
    assert not network.check_exceptions or not (records := network.get_logged_exceptions()), records


class Network:
    """Nodes are addressed by name ("site-01-r2"), groups by "site-01" or "coordinator"."""

    def __init__(self, directory, site_count, dataset):
        self.directory = directory
        self.dataset = dataset
        self.sites = get_site_names(site_count)
        self.nodes = {node.name: node for node in list_nodes(directory)}
        self.sources = {}  # The path last published, by site.
        self.check_exceptions = True  # Clear it in a test that makes a replica fail.
        self.client_config_path = directory / CLIENT_CONFIG_NAME
        client_config = tomllib.loads(self.client_config_path.read_text())
        self.token = client_config["token"]
        self.urls = dict(zip(self.get_names("coordinator"), client_config["urls"], strict=True))
        ca_file = directory / client_config["ca_file"] if "ca_file" in client_config else None
        self._tls_context = ssl.create_default_context(cafile=ca_file) if ca_file else None

    # Processes

    def get_names(self, group):
        return [name for name, node in self.nodes.items() if node.config.group == group]

    def get_states(self, group=None):
        directory = self.directory / group if group else self.directory
        return {status.name: status.state for status in get_cluster_status(directory)}

    def get_leader(self, group):
        """Wait until exactly one replica of `group` leads, and return its name."""

        def find_leader():
            leaders = [name for name, state in self.get_states(group).items() if state == "leader"]
            return leaders[0] if len(leaders) == 1 else None

        return wait_until(find_leader, description=f"{group} has one leader")

    def get_followers(self, group):
        leader = self.get_leader(group)
        return [name for name in self.get_names(group) if name != leader]

    def get_pid(self, name):
        return get_node_pid(self.nodes[name].config_path)

    def start_all(self):
        """Start every stopped node; wait for leaders, trusted replicas and connected sites."""
        processes.start_cluster(self.directory)

    def start_node(self, *names):
        for name in names:
            processes.start_cluster(self._get_group_directory(name), node=name)

    def stop_node(self, *names):
        for name in names:
            processes.stop_cluster(self._get_group_directory(name), node=name)

    def _get_group_directory(self, name):
        """Another thread's fault can be deleting or replacing another group's files."""
        return self.nodes[name].config_path.parents[1]

    def kill_node(self, *names):
        self._send_signal(names, signal.SIGKILL)
        wait_until(lambda: not any(map(self.get_pid, names)), description=f"{names} have exited")

    def pause_node(self, *names):
        self._send_signal(names, signal.SIGSTOP)
        wait_until(lambda: all(is_paused(self.get_pid(name)) for name in names))

    def resume_node(self, *names):
        self._send_signal(names, signal.SIGCONT)

    def reboot_node(self, name):
        """Kill the node and delete its witness. It stays down."""
        self.kill_node(name)
        self.nodes[name].config.witness_path.unlink(missing_ok=True)

    def wipe_node(self, name):
        """Kill the node and empty its data directory. It stays down."""
        self.kill_node(name)
        shutil.rmtree(self.get_data_directory(name))
        self.get_data_directory(name).mkdir(mode=0o700)

    def save_disk(self, name):
        """Copy the data directory of a stopped or paused node, for `restore_disk`."""
        backup_directory = self.directory.parent / f"disk-{name}-{time.monotonic_ns()}"
        return shutil.copytree(self.get_data_directory(name), backup_directory)

    def restore_disk(self, name, backup_directory):
        """Kill the node and roll its data directory back. It stays down."""
        self.wipe_node(name)
        shutil.copytree(backup_directory, self.get_data_directory(name), dirs_exist_ok=True)

    def get_data_directory(self, name):
        return self.nodes[name].config.data_directory

    def close(self):
        self.kill_node(*self.nodes)
        processes.stop_cluster(self.directory)
        processes.remove_witnesses(self.directory)
        # Over the whole suite, these preallocated files would take 20 GB.
        directories = [node.config.data_directory for node in self.nodes.values()]
        for directory in (*directories, *self.directory.parent.glob("disk-*")):
            (directory / RESERVE_FILE_NAME).unlink(missing_ok=True)

    def _send_signal(self, names, signal_number):
        for name in names:
            processes.signal_node(self.nodes[name], signal_number)

    # Stewards

    def publish(self, site, snapshot="s1", source=None, row_count=2000, seed=1, **options):
        """Publish `source`, or else new synthetic rows, and return the source's path."""
        if source is None:
            source = self.directory.parent / f"{site}-{snapshot}.parquet"
            synthetic.write_site(source, int(site.rpartition("-")[2]), row_count, seed)
        steward.publish_snapshot(self.directory / site, self.dataset, snapshot, [source], **options)
        self.sources[site] = source
        return source

    def publish_all(self, snapshot="s1", **options):
        return {site: self.publish(site, snapshot, **options) for site in self.sites}

    def get_budget(self, site):
        """Return the budget in the site's own ledger."""
        return steward.get_budget(self.directory / site, self.dataset)

    def get_ledger(self, site):
        return list(steward.read_ledger(self.directory / site))

    # Analysts

    def create_client(self, **options):
        return Client.from_config(self.client_config_path, on_progress=None, **options)

    def call_api(self, method, path, body=None, token=None, headers=None, node=None, timeout_s=330):
        """Make one HTTP call, with no retry, to `node` or the first running coordinator.

        `body` is bytes or a JSON value. `token` defaults to the administrator's; "" sends none.
        """
        url = urlsplit(self.urls[node or self._get_running_coordinator()])
        if self._tls_context:
            connection = http.client.HTTPSConnection(
                url.netloc, timeout=timeout_s, context=self._tls_context
            )
        else:
            connection = http.client.HTTPConnection(url.netloc, timeout=timeout_s)
        token = self.token if token is None else token
        headers = {"Content-Type": "application/json", **(headers or {})}
        if token:
            headers["Authorization"] = f"Bearer {token}"
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        with closing(connection):
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return Response(response.status, response.headers, response.read())

    def request_release(self, statistics, wait_s=DEFAULT_TIMEOUT_S, snapshot=None, **options):
        """POST `statistics`, as dicts. `options` are those of `call_api`."""
        body = {"dataset": self.dataset, "statistics": statistics}
        if snapshot is not None:
            body["snapshot"] = snapshot
        return self.call_api("POST", f"/v1/releases?wait={wait_s:g}", body, **options)

    def get_release(self, release_id, wait_s=DEFAULT_TIMEOUT_S, **options):
        return self.call_api("GET", f"/v1/releases/{release_id}?wait={wait_s:g}", **options)

    def get_coordinator_budgets(self, **options):
        """Return the budgets in the coordinator's ledger, by site."""
        response = self.call_api("GET", f"/v1/datasets/{self.dataset}", **options)
        assert response.status == 200, response.body
        return {site["name"]: site["budget"] for site in response.json()["sites"]}

    def _get_running_coordinator(self):
        return next(
            name for name in self.urls if (pid := self.get_pid(name)) and not is_paused(pid)
        )

    # Logs

    def read_log(self, name):
        log_path = self.nodes[name].log_path
        return log_path.read_text().splitlines() if log_path.exists() else []

    def get_logged_exceptions(self):
        return [line for name in self.nodes for line in self.read_log(name) if "Traceback" in line]

    def print_logs(self):
        for name in self.nodes:
            print(f"--- {name}", *self.read_log(name)[-LOG_TAIL_LINES:], sep="\n")
