"""Faults that destroy a group's whole directory, and follow the runbook to restore its backup.

They take minutes at 40 sites, so a run has them only with `--long-faults`.
"""

import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from benchmarks.traffic import DATASET
from stickystats.cluster.monitoring.status import list_nodes
from stickystats.runtime.config import COORDINATOR_GROUP
from tests.faults.analysts import ANALYST_NAMES, CANCELLING_ANALYST
from tests.faults.injector import PASSPHRASE, RECOVERY_TIMEOUT_S, Injector
from tests.faults.record import NETWORK, Action
from tests.faults.stewards import raise_budget
from tests.support.network import run_command
from tests.support.recovery import save_group, wait_until_stopped

LOST_DURATION_S = 2.0  # Of load that a backup lacks, at least.
CONFIRMATION_CONCURRENCY = 3


@contextmanager
def create_backup(injector: Injector, group: str) -> Iterator[Callable[[], None]]:
    """Yield a function that replaces the directory of the stopped `group` with its backup."""
    network = injector.network
    group_directory = network.directory / group
    with tempfile.TemporaryDirectory(dir=network.directory.parent) as name:
        backup_path, restored_directory = Path(name, "backup"), Path(name, group)
        (passphrase_path := Path(name, "passphrase")).write_text(PASSPHRASE)
        options = ["--passphrase-file", passphrase_path]
        run_command("backup", "create", group_directory, backup_path, *options)
        options += ["--config", network.client_config_path] * (group == COORDINATOR_GROUP)

        def restore_directory() -> None:
            for node in network.get_names(group):
                network.reboot_node(node)
            run_command("backup", "restore", backup_path, restored_directory, *options, "--yes")
            # Other threads list the cluster's nodes, so the directory is never partly deleted.
            lost_directory = group_directory.rename(Path(name, "lost"))
            restored_directory.rename(group_directory)
            for node in list_nodes(group_directory):
                network.nodes[node.name] = node
                shutil.copy(lost_directory / node.name / node.log_path.name, node.log_path)

        yield restore_directory


@contextmanager
def copy_disks(injector: Injector, group: str) -> Iterator[Callable[[], None]]:
    """Yield a function that returns every replica of the stopped `group` to its copied disk."""
    disks = save_group(injector.network, group)

    def restore_disks() -> None:
        for node, disk in disks.items():
            injector.network.restore_disk(node, disk)

    yield restore_disks
    for directory in disks.values():
        shutil.rmtree(directory)


def retry_until_success(*arguments: object) -> None:
    """Repeat `stickystats ARGUMENTS` until its exit status is 0."""
    deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
    while (result := run_command(*arguments, check=False)).returncode:
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"{arguments} keeps failing: {result.stdout}{result.stderr}")


def record_action(injector: Injector, kind: str, site: str, start_s: float) -> None:
    injector.writer.write_event(Action(kind, site, "", start_s, injector.writer.get_time_s()))


def republish_rows(injector: Injector, site: str) -> None:
    """An earlier snapshot only gets its rows back, so the record has no action for it."""
    steward = injector.stewards[site]
    steward.publish_source(steward.live_sources[-1])
    for source in steward.live_sources[:-1]:
        steward.publish_source(source, action_kind="republish")


@contextmanager
def restore_site_directory(injector: Injector, site: str) -> Iterator[list[str]]:
    """Lose the site's directory, restore its backup and its ledger, and publish its rows again."""
    network, steward = injector.network, injector.stewards[site]
    with steward.action_lock:
        start_s = injector.writer.get_time_s()
        with create_backup(injector, site) as restore_directory:
            time.sleep(LOST_DURATION_S)
            raise_budget(steward)
            with steward.sample_lock:
                restore_directory()
                injector.start_replicas(site)
                wait_until_stopped(network, site)
                retry_until_success("site", "restore", network.directory / site, "--yes")
                record_action(injector, "rollback", site, start_s)
        republish_rows(injector, site)
        record_action(injector, "store_loss", site, start_s)
    yield network.get_names(site)


def confirm_tokens(injector: Injector, start_s: float) -> None:
    """The revoked analyst's next session replaces its token."""
    config = ("--config", injector.network.client_config_path)

    def confirm_token(analyst: str) -> None:
        retry_until_success("analyst", "confirm", analyst, *config)
        record_action(injector, "suspension", analyst, start_s)

    with ThreadPoolExecutor(CONFIRMATION_CONCURRENCY) as executor:
        list(executor.map(confirm_token, (*ANALYST_NAMES, CANCELLING_ANALYST)))


@contextmanager
def restore_coordinator(
    injector: Injector, group: str, has_site: bool, uses_old_disks: bool = False
) -> Iterator[list[str]]:
    """Restore a backup that lacks some seconds of releases and a roster change.

    With `has_site`, a site loses its directory too. Its backup is older or newer than the other.
    With `uses_old_disks`, both groups boot from copies of their disks, and must detect that.
    """
    save_state = copy_disks if uses_old_disks else create_backup
    network, writer, operator = injector.network, injector.writer, injector.operator
    with operator.action_lock, ExitStack() as cleanup, ExitStack() as steward_lock:
        groups, site = [group], None
        if has_site:
            site = cleanup.enter_context(injector.reserve_site())
            steward = injector.stewards[site]
            operator.activate_roster({*operator.list_members(), site})
            steward_lock.enter_context(steward.action_lock)
            groups.insert(injector.random.randint(0, 1), site)
        backup_s, restore_functions = writer.get_time_s(), {}
        for name in groups:
            last_backup_s = writer.get_time_s()
            restore_functions[name] = cleanup.enter_context(save_state(injector, name))
            time.sleep(LOST_DURATION_S)
        saved_members = operator.list_members()
        operator.change_roster(kept_site=site)
        injector.wait_randomly()
        if site:
            cleanup.enter_context(steward.sample_lock)
        start_s, nodes = (
            writer.get_time_s(),
            [x for y in sorted(groups) for x in network.get_names(y)],
        )
        network.kill_node(*nodes)
        record_action(injector, "lost_log", NETWORK, backup_s)
        if site:
            record_action(injector, "lost_time", site, last_backup_s)
        restore_functions[group]()
        operator.reconnect_client()
        injector.start_group(group)
        if not uses_old_disks:
            confirm_tokens(injector, start_s)
        if site:
            restore_functions[site]()
            injector.start_replicas(site)
            _account_for_lost_time(injector, site)
            record_action(injector, "account", site, start_s)
            steward_lock.close()  # The lost roster change can need this steward's approval.
        operator.repeat_lost_change(saved_members, start_s)
        retry_until_success("network", "repair", network.directory / group)
        record_action(injector, "repair", NETWORK, start_s)
        if site:
            injector.start_group(site)
            for kind in ("rollback", "store_loss"):
                record_action(injector, kind, site, backup_s)
    yield nodes


def _account_for_lost_time(injector: Injector, site: str) -> None:
    """The amount is 0, so that the site's total stays as the record has it."""
    steward, directory = injector.stewards[site], injector.network.directory / site
    retry_until_success("site", "restore", directory, "--yes")
    retry_until_success("site", "account", directory, "--dataset", DATASET, "--spent", "rho=0")
    republish_rows(injector, site)
    steward.allow_pooled_output()
    steward.approve_drops()


BACKUP_FAULTS: dict[str, Callable] = {
    "restore_site_directory": restore_site_directory,
    "restore_coordinator": partial(restore_coordinator, has_site=False),
    "restore_both": partial(restore_coordinator, has_site=True),
    "roll_back_both": partial(restore_coordinator, has_site=True, uses_old_disks=True),
}
