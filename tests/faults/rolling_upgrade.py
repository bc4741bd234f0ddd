"""Upgrades replicas in random order to the next protocol version, under load and faults.

    python -m tests.faults.rolling_upgrade

The new version is that of `tests.support.next_build`. A fault follows each replica's upgrade. The
exit status is 1 if a promise is violated or a request fails.
"""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path
from unittest.mock import patch

from stickystats.cluster import processes
from stickystats.cluster.monitoring.status import get_cluster_status
from stickystats.cluster.node import get_node_command
from stickystats.runtime.config import COORDINATOR_GROUP
from stickystats.versions import MAX_PROTOCOL_VERSION, PACKAGE_VERSION
from tests.faults import analysts
from tests.faults.injector import Injector
from tests.faults.record import Call, read_record
from tests.faults.recorder import Options, Recorder
from tests.faults.run import CALL_FAULT_RATE, RECORD_NAME, record_disks, report_record
from tests.support.network import start_network, wait_until
from tests.support.next_build import (
    GREETING_LOG_MESSAGE,
    NEXT_PACKAGE_VERSION,
    NEXT_PROTOCOL_VERSION,
    NEXT_STATISTIC,
    create_next_environment,
)

FAULT_NAMES = ("kill", "pause", "reboot", "wipe")
PYTHON_CLIENT_WEIGHT = 60
# The load asks for these.
PROVOKED_REFUSALS = ("quota_exceeded", "idempotency_conflict", "cancelled")


class RollingUpgrade:
    def __init__(self, injector: Injector, next_interpreter: Path):
        self._injector = injector
        self._network = injector.network
        self._next_interpreter = next_interpreter
        self._groups = [*self._network.sites, COORDINATOR_GROUP]
        self._upgraded_names: set[str] = set()

    def upgrade_network(self) -> None:
        injector, nodes = self._injector, self._network.nodes
        with self.start_upgraded_replicas_with_new_code():
            for index, name in enumerate(injector.random.sample(sorted(nodes), len(nodes))):
                wait_until(self._is_next_statistic_refused)
                self.upgrade_replica(name)
                injector.inject_fault(
                    FAULT_NAMES[index % len(FAULT_NAMES)], nodes[name].config.group
                )
                wait_until(self.has_expected_versions)
            for group in self._groups:
                injector.inject_fault("wipe", group)
        injector.check_replicas()

    def start_upgraded_replicas_with_new_code(self):
        return patch.object(processes, "get_node_command", self._get_node_command)

    def _get_node_command(self, config_path: Path, overrides_quorum: bool = False) -> list:
        executable, *arguments = get_node_command(config_path, overrides_quorum)
        is_upgraded = config_path.parent.name in self._upgraded_names
        return [self._next_interpreter if is_upgraded else executable, *arguments]

    def upgrade_replica(self, name: str) -> None:
        start_s, group = self._injector.writer.get_time_s(), self._network.nodes[name].config.group
        command = [self._next_interpreter, "-m", "stickystats", "cluster", "restart"]
        subprocess.run([*command, self._network.directory / group, "--node", name], check=True)
        self._upgraded_names.add(name)
        self._injector.finish_fault("restart", group, [name], start_s)

    def _is_group_upgraded(self, group: str) -> bool:
        return self._upgraded_names.issuperset(self._network.get_names(group))

    def has_expected_versions(self) -> bool:
        return all(
            (status.version, status.details.get("protocol_version"))
            == (
                NEXT_PACKAGE_VERSION if status.name in self._upgraded_names else PACKAGE_VERSION,
                MAX_PROTOCOL_VERSION + self._is_group_upgraded(status.group),
            )
            for status in get_cluster_status(self._network.directory)
        )

    def _is_next_statistic_refused(self) -> bool:
        """Return whether every upgraded coordinator replica names exactly the outdated sites."""
        outdated_sites = [site for site in self._network.sites if not self._is_group_upgraded(site)]
        for name in self._upgraded_names.intersection(self._network.urls):
            response = self._network.request_release([NEXT_STATISTIC], node=name)
            assert response.status in (409, 503), response.body
            if response.status != 409 or response.json().get("sites", []) != outdated_sites:
                return False
            assert f"needs protocol version {NEXT_PROTOCOL_VERSION}" in response.json()["detail"]
        return True


def check_next_version(network) -> None:
    """The checker's oracle lacks the new statistic, so this runs after the record has ended."""
    sites = network.call_api("GET", f"/v1/datasets/{network.dataset}").json()["sites"]
    versions = {(site["version"], site["protocol_version"]) for site in sites}
    assert versions == {(NEXT_PACKAGE_VERSION, NEXT_PROTOCOL_VERSION)}
    statistics = [NEXT_STATISTIC | {"rho": "100"}, {"kind": "count", "rho": "100"}]  # No noise.
    response = network.request_release(statistics)
    assert response.status == 200, response.body
    tally, count = response.json()["statistics"]
    assert tally["sites"] == count["sites"] and list(tally["sites"]) == network.sites
    for site in network.sites:
        assert GREETING_LOG_MESSAGE in str(list(map(network.read_log, network.get_names(site))))
    check_decoding(network)


def check_decoding(network) -> None:
    """No replica has dropped a message, or found that its state differs from another's."""
    texts = ("undecodable message", "dropping a consensus", "has diverged", "replicas differ")
    for name in network.nodes:
        lines = [line for line in network.read_log(name) if any(text in line for text in texts)]
        assert not lines, (name, lines[0])


def list_failed_calls(record_directory: Path) -> list[Call]:
    """Return the unprovoked refusals, and the calls of the Python client that got no answer."""
    calls = read_record(record_directory).select_events(Call)
    client_calls = [call for call in calls if (call.idempotency_key or "").startswith("client-")]
    answered_keys = {call.idempotency_key for call in client_calls if call.status in (200, 409)}
    assert answered_keys, "the Python client made no call"
    print(f"answered calls of the Python client: {len(answered_keys)}")
    return [call for call in client_calls if call.idempotency_key not in answered_keys] + [
        call
        for call in calls
        if call.status == 409 and call.fields["code"] not in PROVOKED_REFUSALS
    ]


def record_upgrade(network, directory: Path, options: Options, create_scenario) -> None:
    """Run the workload beside `create_scenario(injector)`, which must upgrade every replica."""
    groups = [*network.sites, COORDINATOR_GROUP]
    recorder = Recorder(network.directory, directory / RECORD_NAME, options)
    injector = Injector(network, groups, recorder.writer, recorder.operator, options.seed)
    recorder.record_run(create_scenario(injector))
    record_disks(network, groups, directory)
    check_next_version(network)


def report_failures(directory: Path, list_failures) -> bool:
    """Return whether every promise held, and `list_failures` finds no request in the record."""
    failed_calls = list_failures(directory / RECORD_NAME)
    print(f"failed requests: {len(failed_calls)}", *failed_calls[:5], sep="\n  ")
    return report_record(directory / RECORD_NAME) and not failed_calls


def run_rolling_upgrade(directory: Path, seed: int, site_count: int, rate_per_s: float) -> bool:
    """Return whether every promise held and no request failed."""
    next_interpreter = create_next_environment(directory / "next")
    with (
        patch.dict(analysts.BEHAVIOUR_WEIGHTS, use_python_client=PYTHON_CLIENT_WEIGHT),
        start_network(directory, site_count, fault_rate=CALL_FAULT_RATE) as network,
    ):
        options = Options(seed, 1, rate_per_s, actions=())  # No steward causes a refusal.
        record_upgrade(
            network,
            directory,
            options,
            lambda injector: RollingUpgrade(injector, next_interpreter).upgrade_network,
        )
    return report_failures(directory, list_failed_calls)


def main() -> bool:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=Options.seed)
    parser.add_argument("--sites", type=int, default=3)
    parser.add_argument("--rate", type=float, default=10, help="sessions a second")
    parser.add_argument("--directory", type=Path, help="keep the record and the logs here")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = (arguments.directory or Path(temporary_name)).resolve()
        return run_rolling_upgrade(directory, arguments.seed, arguments.sites, arguments.rate)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
