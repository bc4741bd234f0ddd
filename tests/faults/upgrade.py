"""Upgrades a network from 0.3.0 or later with a short stop, under load, and checks every promise.

    pip install --no-deps --target OLD_DIRECTORY OLD_CHECKOUT
    python -m tests.faults.upgrade OLD_VERSION OLD_DIRECTORY [--kill]

The replicas import the old package until all of them are stopped, with releases in flight. They
start again from this version, and each group then loses a process and a disk. The analysts'
load runs throughout. The exit status is 1 if a promise is violated.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from unittest.mock import patch

from stickystats.cluster import network as cluster_network
from stickystats.cluster import processes
from stickystats.cluster.network import OperatorClient
from stickystats.cluster.node import get_node_command
from stickystats.coordinator.state.commands import SUBMIT_METHOD
from stickystats.protocol.messages import encode
from stickystats.runtime.config import COORDINATOR_GROUP
from stickystats.runtime.net import connection
from stickystats.runtime.net.rpc import RpcError
from stickystats.site.server.methods import SubmitCommand
from stickystats.site.state.commands import StewardCall
from stickystats.steward import operations
from stickystats.steward.client import StewardClient, get_actor
from tests.faults import analysts, stewards
from tests.faults.injector import Injector
from tests.faults.record import Fault
from tests.faults.recorder import ACTION_NAMES, Options, Recorder
from tests.faults.run import CALL_FAULT_RATE, RECORD_NAME, join_sites, record_disks, report_record
from tests.support.network import start_network, wait_until

HEAVY_REQUEST_WEIGHT = 20
WIRE_VERSIONS = {"0.3.0": 1, "0.4.0": 2, "0.5.0": 3, "0.6.0": 4}
OLD_VERSION_DURATION_S = 15.0
OLD_POLICY_NAMES = ("pause", "forbid=sex", "cap=0.1", "none")


def call_old_leader(client, request, call_leader=StewardClient.call_leader):
    client._is_rollback_check_due = False
    return call_leader(client, request)


def submit_old_command(client, command):
    call = StewardCall(b"", b"")  # Earlier versions ignore this field.
    return client.call_leader(SubmitCommand(command, get_actor(), call))


def submit_old_operator_command(client, command):
    client._call_leader(SUBMIT_METHOD, encode(command))


def list_client_replacements(wire_version: int) -> list[tuple[object, str, object]]:
    return [
        (connection, "MIN_PROTOCOL_VERSION", wire_version),
        (connection, "MAX_PROTOCOL_VERSION", wire_version),
        (StewardClient, "call_leader", call_old_leader),
        (StewardClient, "submit_command", submit_old_command),
        (OperatorClient, "submit_command", submit_old_operator_command),
    ]


def read_old_ledger_changes(wire_version: int, site_directory: Path) -> tuple:
    """Runs in a sampling process, which the recorder's patches do not reach."""
    with patch_attributes(list_client_replacements(wire_version)):
        return stewards._read_changes(site_directory)


def use_old_version(version: str, old_directory: Path) -> ExitStack:
    """Until the result is closed, replicas run the old version, and get no call that it lacks."""
    wire_version = WIRE_VERSIONS[version]
    prefix = ["env", f"PYTHONPATH={old_directory.resolve()}"]

    def get_old_command(config_path: Path, overrides_quorum: bool = False) -> list[str]:
        return [*prefix, *get_node_command(config_path, overrides_quorum)]

    def publish_old_store(directory, dataset, snapshot, paths, retire_previous, **_):
        command = [*prefix, sys.executable, "-P", "-m", "stickystats", "site", "publish", directory]
        command += ["--dataset", dataset, "--snapshot", snapshot, "--timeout", "5", *paths]
        command += ["--retire-previous"] * retire_previous
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode or "has not confirmed it" in result.stderr:
            raise RpcError(result.stderr)

    def fetch_old_json(api, *arguments, fetch_json=analysts.Api.fetch_json, **options):
        """Version 0.3.0 takes no limit as an omitted dataset, and refuses null."""
        if None in options.get("json", {}).get("quota", {}).values():
            options["json"]["quota"] = {}
        return fetch_json(api, *arguments, **options)

    replacements = [
        (processes, "get_node_command", get_old_command),
        (cluster_network, "get_running_addresses", lambda _: {}),  # An old status has none.
        *list_client_replacements(wire_version),
        (stewards, "_read_changes", partial(read_old_ledger_changes, wire_version)),
        (operations, "publish_snapshot", publish_old_store),
    ]
    if version == "0.3.0":
        replacements += [
            (stewards, "POLICY_CHANGES", {x: stewards.POLICY_CHANGES[x] for x in OLD_POLICY_NAMES}),
            (analysts.Api, "fetch_json", fetch_old_json),
        ]
    return patch_attributes(replacements)


def omit_later_features() -> ExitStack:
    """Version 0.3.0 has no default quota, token expiry or pooled output."""
    return patch_attributes(
        [
            (analysts, "DEFAULT_QUOTA_ANALYST", None),
            (analysts, "REVOCATION_KINDS", ("replace", "delete")),
            (stewards.Steward, "allow_pooled_output", lambda steward: None),
            (analysts.Analysts, "request_pooled", analysts.Analysts.request_new),
        ]
    )


def patch_attributes(replacements: list[tuple[object, str, object]]) -> ExitStack:
    patches = ExitStack()
    for owner, name, replacement in replacements:
        patches.enter_context(patch.object(owner, name, replacement))
    return patches


def upgrade_network(
    injector: Injector, version: str, old_version: ExitStack, is_killed: bool
) -> None:
    network, writer = injector.network, injector.writer
    time.sleep(OLD_VERSION_DURATION_S)
    # A paused site leaves attempts open, and prepared at the other sites.
    start_s, nodes = writer.get_time_s(), list(network.nodes)
    network.pause_node(*network.get_names(next(iter(network.get_coordinator_budgets()))))
    time.sleep(0.5)
    pending_count = wait_until(lambda: network.call_api("GET", "/v1/pending").json()["count"])
    print(f"pending at the stop: {pending_count}")
    if is_killed:
        network.kill_node(*nodes)
    else:
        for group in (COORDINATOR_GROUP, *network.sites[::-1]):
            processes.stop_cluster(network.directory / group)
    old_version.close()
    network.start_all()
    writer.write_event(Fault(f"upgrade from {version}", nodes, start_s, writer.get_time_s()))
    print(f"the network was stopped for {writer.get_time_s() - start_s:.1f} s", flush=True)
    for group in (*network.sites, COORDINATOR_GROUP):
        for name in ("kill", "wipe"):
            injector.inject_fault(name, group)
    injector.check_replicas()


def main() -> bool:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("old_version", choices=WIRE_VERSIONS)
    parser.add_argument("old_directory", type=Path, help="holds the old `stickystats` package")
    parser.add_argument("--kill", action="store_true", help="stop the old version with SIGKILL")
    parser.add_argument("--directory", type=Path, help="keep the record and the logs here")
    parser.add_argument("--seed", type=int, default=Options.seed)
    parser.add_argument("--rate", type=float, default=10, help="sessions a second")
    arguments = parser.parse_args()
    version = arguments.old_version
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = (arguments.directory or Path(temporary_name)).resolve()
        directory.mkdir(exist_ok=True)
        with (
            use_old_version(version, arguments.old_directory) as old_version,
            omit_later_features() if version == "0.3.0" else ExitStack(),
            patch.dict(analysts.BEHAVIOUR_WEIGHTS, request_heavy=HEAVY_REQUEST_WEIGHT),
            patch.dict(analysts.BEHAVIOUR_WEIGHTS, cancel_new=0),  # No old version has these three.
            patch.object(analysts, "TOTALS_VIEW_PROBABILITY", 0),
            patch.object(stewards.Steward, "approve_drops", lambda steward: None),
            start_network(directory, 2, fault_rate=CALL_FAULT_RATE) as network,
        ):
            join_sites(network, 1)
            groups = [*network.sites, COORDINATOR_GROUP]
            actions = [name for name in ACTION_NAMES if name != "pooled" or version != "0.3.0"]
            options = Options(arguments.seed, 1, arguments.rate, actions=actions)
            recorder = Recorder(network.directory, directory / RECORD_NAME, options)
            injector = Injector(network, groups, recorder.writer, recorder.operator, options.seed)
            recorder.record_run(
                lambda: upgrade_network(injector, version, old_version, arguments.kill)
            )
            record_disks(network, groups, directory)
        return report_record(directory / RECORD_NAME)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
