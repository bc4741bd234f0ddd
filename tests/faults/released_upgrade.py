"""Upgrades a network of the previous release to this version, under load and faults.

    python -m tests.faults.released_upgrade

The load has event requests, and stewards publish and change settings throughout. A fault follows
each replica's upgrade. The exit status is 1 if a promise is violated or a request fails.
"""

import argparse
import math
import subprocess
import sys
import tempfile
from contextlib import closing
from functools import partial
from pathlib import Path
from unittest.mock import patch

from benchmarks.traffic import DATASET
from stickystats.cluster import processes
from stickystats.cluster.monitoring.status import get_cluster_status
from stickystats.cluster.node import get_node_command
from stickystats.runtime.config import COORDINATOR_GROUP
from stickystats.runtime.net.rpc import RpcUnavailable
from stickystats.site.state.commands import UpdatePolicy
from stickystats.steward import operations
from stickystats.steward.client import StewardClient
from stickystats.versions import MAX_PROTOCOL_VERSION, PACKAGE_VERSION
from tests.faults import analysts, events, stewards
from tests.faults.history import History
from tests.faults.injector import RECOVERY_TIMEOUT_S, Injector
from tests.faults.pooled_checks import is_raised_threshold_refusal
from tests.faults.record import Call, read_record
from tests.faults.recorder import Options, Recorder
from tests.faults.rolling_upgrade import (
    FAULT_NAMES,
    PYTHON_CLIENT_WEIGHT,
    check_decoding,
    list_failed_calls,
    report_failures,
)
from tests.faults.run import CALL_FAULT_RATE, RECORD_NAME, record_disks
from tests.support.network import Network, run_command, wait_until
from tests.support.released_build import (
    RELEASED_PACKAGE_VERSION,
    RELEASED_PROTOCOL_VERSION,
    create_released_environment,
)

ORDERS = ("coordinator_first", "sites_first", "random")
UPGRADE_MESSAGE = f"needs protocol version {MAX_PROTOCOL_VERSION}"
_publish_snapshot = operations.publish_snapshot
_cancel_release = analysts.Analysts._cancel_release


class MixedInjector(Injector):
    upgraded_names: set[str]

    def start_group(self, group: str) -> None:
        """A site's last old replica can copy no event store, so it catches up at its upgrade."""
        old_names = set(self.network.get_names(group)) - self.upgraded_names
        if group == COORDINATOR_GROUP or len(old_names) != 1:
            return super().start_group(group)
        self.start_replicas(group)

        def is_recovered() -> bool:
            statuses = get_cluster_status(self.network.directory / group)
            return all(
                status.is_trusted and (status.name in old_names or status.state != "recovering")
                for status in statuses
            )

        return wait_until(is_recovered, RECOVERY_TIMEOUT_S)


class ReleasedUpgrade:
    def __init__(self, old_interpreter: Path):
        self._old_interpreter = old_interpreter
        self.upgraded_names: set[str] = set()
        self._coordinator_upgrade_s = math.inf

    def run_old_command(self, *arguments) -> str:
        command = [self._old_interpreter, "-P", "-m", "stickystats", *map(str, arguments)]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    def get_node_command(self, config_path: Path, overrides_quorum: bool = False) -> list:
        executable, *arguments = get_node_command(config_path, overrides_quorum)
        is_upgraded = config_path.parent.name in self.upgraded_names
        return [executable if is_upgraded else self._old_interpreter, *arguments]

    def publish_snapshot(self, directory, dataset, snapshot, paths, options, **keywords) -> None:
        """Use the previous release's command for as long as this version's refuses."""
        try:
            _publish_snapshot(directory, dataset, snapshot, paths, options=options, **keywords)
            return
        except ValueError as error:
            assert UPGRADE_MESSAGE in str(error)
        event_options = [f"--events={name}={path}" for name, path in options.event_paths]
        arguments = (directory, *paths, "--dataset", dataset, "--snapshot", snapshot, "--yes")
        try:
            self.run_old_command("site", "publish", *arguments, *event_options)
        except subprocess.CalledProcessError as error:
            print(f"the previous release did not publish {snapshot}: {error.stderr}")
            raise RpcUnavailable(error.stderr) from None

    async def cancel_release(self, sessions: analysts.Analysts, post: Call) -> int:
        """Under the previous rules, a cancellation frees no key of a shared request for reuse."""
        status = await _cancel_release(sessions, post)
        return status if post.start_s > self._coordinator_upgrade_s else 0

    def upgrade_network(self, injector: MixedInjector, order: str) -> None:
        network, injector.upgraded_names = injector.network, self.upgraded_names
        names = injector.random.sample(sorted(network.nodes), len(network.nodes))
        if order != "random":
            is_last = order == "sites_first"
            names.sort(key=lambda name: (name in network.urls) == is_last)
        for index, name in enumerate(names):
            group, start_s = network.nodes[name].config.group, injector.writer.get_time_s()
            self._check_refusal(network, group)
            run_command("cluster", "restart", network.directory / group, "--node", name)
            self.upgraded_names.add(name)
            injector.finish_fault("restart", group, [name], start_s)
            injector.inject_fault(FAULT_NAMES[index % len(FAULT_NAMES)], group)
            wait_until(partial(self._has_expected_versions, network))
            if group == COORDINATOR_GROUP and self.upgraded_names.issuperset(network.urls):
                self._coordinator_upgrade_s = injector.writer.get_time_s()
        injector.check_replicas()

    def _check_refusal(self, network: Network, group: str) -> None:
        """`group` has a replica of the previous release, which could not apply these commands."""
        if group != COORDINATOR_GROUP:
            with StewardClient(network.directory / group) as client:
                try:
                    client.submit_command(UpdatePolicy(DATASET, max_dropped_sites=1))
                except ValueError as error:
                    assert UPGRADE_MESSAGE in str(error)
                else:
                    raise AssertionError(f"{group} accepted a standing approval")
        for name in self.upgraded_names.intersection(network.get_names(group), network.urls):
            path, body = f"/v1/datasets/{DATASET}/default-margin", {"margin": 100}
            response = network.call_api("PUT", path, body, node=name)
            assert UPGRADE_MESSAGE in response.json()["detail"] or response.status == 503

    def _has_expected_versions(self, network: Network) -> bool:
        is_upgraded = self.upgraded_names.issuperset
        return all(
            (status.version, status.details.get("protocol_version"))
            == (
                PACKAGE_VERSION if is_upgraded([status.name]) else RELEASED_PACKAGE_VERSION,
                RELEASED_PROTOCOL_VERSION + is_upgraded(network.get_names(status.group)),
            )
            for status in get_cluster_status(network.directory)
        )


def list_unprovoked_failures(record_directory: Path) -> list[Call]:
    """The scenario's stewards raise `max_colluding`, which refuses a pooled request in progress."""
    history = History(read_record(record_directory))
    calls = list_failed_calls(record_directory)
    return [call for call in calls if not is_raised_threshold_refusal(history, call)]


def run_released_upgrade(
    directory: Path, old_interpreter: Path, order: str, seed=1, site_count=2, rate_per_s=5.0
) -> bool:
    """Return whether every promise held and no request failed."""
    upgrade, cluster_directory = ReleasedUpgrade(old_interpreter), directory / "cluster"
    upgrade.run_old_command(
        *("cluster", "init", cluster_directory, "--sites", site_count, "--budget", "rho=1"),
        *("--schema", events.write_schema(directory), "--fault-rate", CALL_FAULT_RATE),
    )
    options = Options(seed, 1, rate_per_s, 8, actions=("rotate", "pooled"), has_events=True)
    with (
        patch.object(processes, "get_node_command", upgrade.get_node_command),
        patch.object(operations, "publish_snapshot", upgrade.publish_snapshot),
        patch.dict(analysts.BEHAVIOUR_WEIGHTS, use_python_client=PYTHON_CLIENT_WEIGHT),
        patch.object(analysts.Analysts, "_cancel_release", lambda *x: upgrade.cancel_release(*x)),
        # The previous release has neither.
        patch.object(analysts, "TOTALS_VIEW_PROBABILITY", 0),
        patch.object(stewards.Steward, "approve_drops", lambda _: None),
        closing(Network(cluster_directory, site_count, DATASET)) as network,
    ):
        network.start_all()
        groups = [*network.sites, COORDINATOR_GROUP]
        recorder = Recorder(cluster_directory, directory / RECORD_NAME, options)
        injector = MixedInjector(network, groups, recorder.writer, recorder.operator, seed)
        recorder.record_run(partial(upgrade.upgrade_network, injector, order))
        record_disks(network, groups, directory)
        check_decoding(network)
        assert not (records := network.get_logged_exceptions()), records
    return report_failures(directory, list_unprovoked_failures)


def main() -> bool:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--order", choices=ORDERS, default="random")
    parser.add_argument("--seed", type=int, default=Options.seed)
    parser.add_argument("--sites", type=int, default=3)
    parser.add_argument("--rate", type=float, default=10, help="sessions a second")
    parser.add_argument("--python", type=Path, help="of the previous release; default: build it")
    parser.add_argument("--directory", type=Path, help="keep the record and the logs here")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = (arguments.directory or Path(temporary_name)).resolve()
        interpreter = arguments.python or create_released_environment(directory / "released")
        options = (arguments.order, arguments.seed, arguments.sites, arguments.rate)
        return run_released_upgrade(directory, interpreter, *options)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
