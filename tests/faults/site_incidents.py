"""Records one site's incidents in the middle of a rolling upgrade, and checks every promise.

    python -m tests.faults.site_incidents --sites 40

Half of the groups upgrade, each with one fault. Then one site has a long outage and returns under
the others' standing approvals, its export is overwritten, and its steward rehearses a restore. Then
the other groups upgrade. The exit status is 1 if a promise is violated, if a request fails outside
the outage and the drift, or if another site's steward had to act.
"""

import argparse
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.traffic import DATASET
from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.processes import remove_witnesses, stop_cluster
from stickystats.cluster.provisioning.ports import allocate_ports
from stickystats.cluster.provisioning.replacement import Addresses, replace_replica
from stickystats.runtime.config import COORDINATOR_GROUP
from tests.faults import stewards
from tests.faults.analysts import CLIENT_TIMEOUT_S, NAMED_COHORT_WEIGHTS
from tests.faults.events import write_schema
from tests.faults.history import History
from tests.faults.injector import PASSPHRASE, Injector
from tests.faults.record import Action, Failure, read_record
from tests.faults.recorder import Options
from tests.faults.rolling_upgrade import (
    RollingUpgrade,
    list_failed_calls,
    record_upgrade,
    report_failures,
)
from tests.faults.run import CALL_FAULT_RATE
from tests.support.network import run_command, start_network, wait_until
from tests.support.next_build import create_next_environment

AFFECTED_SITE = "site-02"
FAULT_NAMES = ("kill", "pause", "reboot", "wipe", "restore", "cut_power")
CONCURRENT_UPGRADE_COUNT = 5
OUTAGE_DURATION_S = 20.0  # Before the drop, and again before the return.
DRIFT_DURATION_S = 5.0
ROUTINE_ACTIONS = ("rotate", "budget")


class SiteIncidents:
    def __init__(self, injector: Injector, next_interpreter: Path):
        self._injector = injector
        self._network, self._writer = injector.network, injector.writer
        self._upgrade = RollingUpgrade(injector, next_interpreter)
        injector.outage_duration_s = OUTAGE_DURATION_S
        injector.operator.standing_approval_timeout_s = stewards.COMMAND_TIMEOUT_S / 2

    def run_incidents(self) -> None:
        injector, groups = self._injector, [*self._network.sites, COORDINATOR_GROUP]
        injector.random.shuffle(groups)
        # Its steward's commands run this version, which cannot back up an upgraded group.
        groups.insert(1, groups.pop(groups.index(AFFECTED_SITE)))
        with self._upgrade.start_upgraded_replicas_with_new_code():
            self._upgrade_groups(groups[::2])
            self._print_step("outage")
            injector.inject_fault("drop_dead_site", AFFECTED_SITE)
            self._overwrite_export()
            self._rehearse_restore()
            self._upgrade_groups(groups[1::2])
        injector.check_replicas()
        if approval_count := injector.operator.manual_approval_count:
            self._writer.write_event(Failure(f"stewards had to approve {approval_count} offers"))

    def _print_step(self, name: str) -> None:
        print(f"{name} starts at {self._writer.get_time_s():.1f} s", flush=True)

    def _upgrade_groups(self, groups: list[str]) -> None:
        def upgrade_group(group: str) -> None:
            names = self._injector.random.sample(self._network.get_names(group), 3)
            for name in names:
                self._upgrade.upgrade_replica(name)
                if name == names[1]:
                    self._injector.inject_fault(self._injector.random.choice(FAULT_NAMES), group)

        self._print_step(f"the upgrade of {len(groups)} groups")
        with ThreadPoolExecutor(CONCURRENT_UPGRADE_COUNT) as executor:
            list(executor.map(upgrade_group, groups))
        wait_until(self._upgrade.has_expected_versions)

    def _wait_for_state(self, expected_state: str) -> None:
        def has_state() -> bool:
            sites = self._injector.operator.client.get_dataset(DATASET).sites
            return any((x.name, x.state) == (AFFECTED_SITE, expected_state) for x in sites)

        wait_until(has_state, description=f"the operator sees {expected_state}")

    def _overwrite_export(self) -> None:
        """Replace the watched file with other rows. The steward then publishes a new snapshot."""
        self._print_step("overwritten export")
        steward, writer = self._injector.stewards[AFFECTED_SITE], self._writer
        other_source = stewards.select_source(AFFECTED_SITE, 99, 0)
        other_path = other_source.ensure_file(steward.source_directory)
        with steward.action_lock:
            shutil.copyfile(other_path, steward.get_published_path(steward.live_sources[-1]))
            start_s = writer.get_time_s()
            self._wait_for_state("data_drift")
            time.sleep(DRIFT_DURATION_S)
            end_s = writer.get_time_s()
            writer.write_event(Action("drift", AFFECTED_SITE, "", start_s, end_s))
            stewards.rotate_snapshot(steward)
            recovered_s = writer.get_time_s()
            writer.write_event(Action("drift_recovery", AFFECTED_SITE, "", end_s, recovered_s))
            self._wait_for_state("serving")

    def _rehearse_restore(self) -> None:
        """Verify a backup. Then start a restored copy by mistake, which must revoke nothing."""
        self._print_step("restore rehearsal")
        with tempfile.TemporaryDirectory() as name:
            backup_path, copy_directory = Path(name, "backup"), Path(name, "copy")
            (passphrase_path := Path(name, "passphrase")).write_text(PASSPHRASE)
            for arguments in (
                ("create", self._network.directory / AFFECTED_SITE, backup_path),
                ("verify", backup_path),
                ("restore", backup_path, copy_directory, "--yes"),
            ):
                run_command("backup", *arguments, "--passphrase-file", passphrase_path)
            for node, port in zip(list_nodes(copy_directory), allocate_ports(3), strict=True):
                replace_replica(copy_directory, node.name, Addresses(f"127.0.0.1:{port}"))
            try:
                error = run_command("cluster", "up", copy_directory, check=False).stderr
            finally:
                stop_cluster(copy_directory)
                remove_witnesses(copy_directory)
        if "still connected" not in error:
            self._writer.write_event(Failure(f"the restored copy was not refused: {error!r}"))


def list_unexplained_failures(record_directory: Path) -> list:
    """Return the failed calls whose request overlaps no outage, drift or budget change."""
    history = History(read_record(record_directory))
    incidents = [fault for fault in history.faults if fault.kind == "drop_dead_site"]
    incidents += history.get_actions("drift") + history.get_actions("drift_recovery")

    def is_explained(call) -> bool:
        if call.fields.get("code") in ("budget_exceeded", "snapshot_retired"):
            return True  # `check_refusals_have_a_cause` and `check_pins_work_after_a_return`.
        start_s = min((post.start_s for post in history.get_posts(call)), default=call.start_s)
        start_s -= CLIENT_TIMEOUT_S * (call.status == 0)  # It can wait behind the backlog.
        return any(start_s < item.end_s and item.start_s < call.end_s for item in incidents)

    return [call for call in list_failed_calls(record_directory) if not is_explained(call)]


def run_site_incidents(directory: Path, site_count: int, options: Options) -> bool:
    next_interpreter = create_next_environment(directory / "next")
    with start_network(
        directory, site_count, schema_path=write_schema(directory), fault_rate=CALL_FAULT_RATE
    ) as network:
        record_upgrade(
            network,
            directory,
            options,
            lambda injector: SiteIncidents(injector, next_interpreter).run_incidents,
        )
    return report_failures(directory, list_unexplained_failures)


def main() -> bool:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=Options.seed)
    parser.add_argument("--sites", type=int, default=3)
    parser.add_argument("--rate", type=float, default=3, help="sessions a second")
    parser.add_argument(
        "--actions", nargs="*", choices=ROUTINE_ACTIONS, default=(), help="of every steward"
    )
    parser.add_argument("--directory", type=Path, help="keep the record and the logs here")
    arguments = parser.parse_args()
    options = Options(
        arguments.seed,
        rate_per_s=arguments.rate,
        action_interval_s=5.0,
        actions=arguments.actions,
        has_events=True,
        extra_weights=NAMED_COHORT_WEIGHTS,
        has_margins=True,
        publishes_in_processes=True,
    )
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = (arguments.directory or Path(temporary_name)).resolve()
        return run_site_incidents(directory, arguments.sites, options)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
