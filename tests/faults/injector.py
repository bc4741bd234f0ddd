"""Faults for a network on this machine.

To add a fault, write a context manager that takes the injector and a group, yields the affected
nodes while the fault is in force, and add it to FAULTS. After each fault the injector starts the
group's replicas and waits until all are trusted, so a group has one fault at a time. Different
groups fail at the same time.
"""

import itertools
import random
import resource
import shutil
import signal
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path

from benchmarks.traffic import DATASET
from benchmarks.usage import list_process_tree
from stickystats.cluster.backup.archives import create_backup, restore_backup
from stickystats.cluster.certificates.site_keys import replace_site_keys
from stickystats.cluster.monitoring.status import get_cluster_status
from stickystats.cluster.provisioning.ports import allocate_ports
from stickystats.cluster.provisioning.replacement import Addresses, replace_replica
from stickystats.cluster.restart import restart_replicas
from stickystats.runtime.files import write_private_file
from stickystats.steward.operations import get_dataset_status
from tests.faults.machines import relay_group
from tests.faults.record import NETWORK, Action, Failure, Fault, RecordWriter
from tests.faults.relay import route_through_relays
from tests.faults.rosters import Operator
from tests.faults.stewards import change_source, raise_budget
from tests.faults.throttle import pause_processes, signal_processes, throttle_process_trees
from tests.faults.volumes import move_to_image, move_to_tmpfs, set_free_space, take_reserve_file
from tests.support.network import Network, run_command, wait_until
from tests.support.recovery import roll_back_group, save_group, wait_until_stopped

RECOVERY_TIMEOUT_S = 120.0
CONCURRENT_FAULT_COUNT = 2
FAULT_DURATION_RANGE_S = (0.1, 2.0)
THROTTLE_DURATION_S = 3.0
ISOLATION_DURATIONS_S = (0.1, 0.2, 0.4, 1.5)
PASSPHRASE = "a passphrase for tests"


class Injector:
    def __init__(
        self,
        network: Network,
        groups: Sequence[str],
        writer: RecordWriter,
        operator: Operator,
        seed: int,
    ):
        """`groups` run on this machine. At least CONCURRENT_FAULT_COUNT of them are sites."""
        self.operator = operator
        self.stewards = operator.stewards
        self.network = network
        self.writer = writer
        self.random = random.Random(seed)
        self.faults = dict(FAULTS)
        self.coordinator_rollback_count = 0
        self.outage_duration_s = FAULT_DURATION_RANGE_S[1]  # Before the drop, and again after it.
        self._free_groups = list(groups)
        self._groups = groups
        self._lock = threading.Lock()
        self._group_lock = threading.Lock()  # A holder of `_lock` can wait for the coordinator.
        self._rollback_permits = threading.Semaphore(CONCURRENT_FAULT_COUNT)

    def inject_faults(self, names: Sequence[str], duration_s: float, interval_s: float) -> None:
        """Inject every fault of `names` at least once, and continue for `duration_s`."""
        deadline_s = time.monotonic() + duration_s
        rounds = (self.random.sample(names, len(names)) for _ in itertools.count())
        schedule = enumerate(itertools.chain.from_iterable(rounds))

        def run_faults() -> None:
            while True:
                time.sleep(self.random.uniform(0.5, 1.5) * interval_s)
                with self._lock:
                    index, name = next(schedule)
                    if index >= len(names) and time.monotonic() > deadline_s:
                        return
                    group = self._take_group(name)
                try:
                    with self._acquire_permits(ROLLBACK_PERMIT_COUNTS.get(name, 0)):
                        self.inject_fault(name, group)
                except (TimeoutError, RuntimeError) as error:
                    return self.writer.write_event(Failure(f"fault {name} on {group}: {error}"))
                self._free_groups.append(group)

        with ThreadPoolExecutor(CONCURRENT_FAULT_COUNT) as executor:
            for future in [executor.submit(run_faults) for _ in range(CONCURRENT_FAULT_COUNT)]:
                future.result()

    def inject_fault(self, name: str, group: str) -> None:
        start_s, nodes = self.writer.get_time_s(), self.network.get_names(group)
        self._report_crashes(nodes)
        with self.faults[name](self, group) as affected_nodes:
            self.wait_randomly()
        self._report_crashes([node for node in nodes if node not in affected_nodes])
        self.finish_fault(name, group, affected_nodes, start_s)

    def finish_fault(
        self, name: str, group: str, affected_nodes: list[str], start_s: float
    ) -> None:
        self.start_group(group)
        nodes = self.network.get_names(group)
        has_own_hosts = len({self.network.nodes[node].host for node in nodes}) > 1
        end_s = self.writer.get_time_s()
        self.writer.write_event(Fault(name, affected_nodes, start_s, end_s, has_own_hosts))

    def check_replicas(self) -> None:
        self._report_crashes([x for group in self._groups for x in self.network.get_names(group)])

    def start_replicas(self, group: str) -> None:
        nodes = self.network.get_names(group)
        with ThreadPoolExecutor(len(nodes)) as executor:
            list(executor.map(self.network.start_node, nodes))

    def start_group(self, group: str) -> None:
        nodes = self.network.get_names(group)
        self.start_replicas(group)
        expected_states = ["follower"] * (len(nodes) - 1) + ["leader"]

        def is_recovered() -> bool:
            statuses = get_cluster_status(self.network.directory / group)
            problems = [x for status in statuses for x in status.details.get("problems", ())]
            is_check_slow = any("too slowly" in problem for problem in problems)
            return sorted(x.state for x in statuses) == expected_states and not is_check_slow

        wait_until(is_recovered, RECOVERY_TIMEOUT_S, f"every replica of {group} has caught up")

    def select_node(self, group: str) -> str:
        is_leader = self.random.random() < 0.6
        nodes = self.network.get_names(group)
        return self.network.get_leader(group) if is_leader else self.random.choice(nodes)

    def wait_randomly(self) -> None:
        time.sleep(self.random.uniform(*FAULT_DURATION_RANGE_S))

    @contextmanager
    def reserve_site(self) -> Iterator[str]:
        """Yield another group for the caller's fault."""
        with self._group_lock:
            sites = [group for group in self._free_groups if group != "coordinator"]
            self._free_groups.remove(site := self.random.choice(sites))
        yield site
        self._free_groups.append(site)

    @contextmanager
    def _acquire_permits(self, count: int) -> Iterator[None]:
        with ExitStack() as permits:
            for _ in range(count):
                permits.enter_context(self._rollback_permits)
            yield

    def _take_group(self, fault_name: str) -> str:
        if fault_name in COORDINATOR_ONLY_FAULTS:
            wait_until(lambda: "coordinator" in self._free_groups, 4 * RECOVERY_TIMEOUT_S)
        with self._group_lock:
            self._free_groups.remove(group := self._select_group(fault_name))
        return group

    def _select_group(self, fault_name: str) -> str:
        sites = [group for group in self._free_groups if group != "coordinator"]
        can_use_coordinator = len(sites) < len(self._free_groups) and fault_name not in SITE_FAULTS
        is_coordinator = can_use_coordinator and (
            not sites or fault_name in COORDINATOR_FAULTS or self.random.random() < 0.45
        )
        return "coordinator" if is_coordinator else self.random.choice(sites)

    def _report_crashes(self, nodes: list[str]) -> None:
        for node in nodes:
            if self.network.get_pid(node) is None:
                last_line = self.network.read_log(node)[-1:]
                self.writer.write_event(Failure(f"{node} exited without a fault: {last_line}"))


@contextmanager
def kill_replica(injector: Injector, group: str) -> Iterator[list[str]]:
    injector.network.kill_node(node := injector.select_node(group))
    yield [node]


@contextmanager
def stop_replica(injector: Injector, group: str) -> Iterator[list[str]]:
    injector.network.stop_node(node := injector.select_node(group))
    yield [node]


@contextmanager
def pause_replica(injector: Injector, group: str) -> Iterator[list[str]]:
    injector.network.pause_node(node := injector.select_node(group))
    injector.wait_randomly()
    yield [node]
    injector.network.resume_node(node)


@contextmanager
def throttle_replica(injector: Injector, group: str) -> Iterator[list[str]]:
    """The pauses are shorter than, close to or longer than the timeout for a silent leader."""
    node, paused_s = injector.select_node(group), injector.random.choice([0.05, 0.14, 0.3])
    throttle_process_trees([injector.network.get_pid(node)], THROTTLE_DURATION_S, paused_s)
    yield [node]


def _select_children(injector: Injector, group: str) -> list[int]:
    """Return one descendant, such as a front end or a worker, of each replica that has any."""
    network = injector.network
    trees = [list_process_tree(network.get_pid(node)) for node in network.get_names(group)]
    return [injector.random.choice(pids[1:]) for pids in trees if pids[1:]]


@contextmanager
def kill_children(injector: Injector, group: str) -> Iterator[list[str]]:
    signal_processes(_select_children(injector, group), signal.SIGKILL)
    yield []


@contextmanager
def pause_children(injector: Injector, group: str) -> Iterator[list[str]]:
    with pause_processes(_select_children(injector, group)):
        injector.wait_randomly()
        yield []


@contextmanager
def replace_keys(injector: Injector, group: str) -> Iterator[list[str]]:
    """Replace a site's signing and exchange keys, with the runbook's rolling restart."""
    directory = injector.network.directory / group
    with injector.operator.action_lock:
        if injector.operator.keeps_membership:  # Stewards approve the new keys' roster manually.
            injector.operator.activate_full_roster()
        replace_site_keys(directory)
        restart_replicas(directory)
        injector.operator.update_site_keys(directory)
    yield injector.network.get_names(group)


@contextmanager
def isolate_leaders(injector: Injector, group: str) -> Iterator[list[str]]:
    """Cut successive leaders off from their followers, while they still reach other groups."""
    with relay_group(injector.network, group) as isolate_node:
        injector.start_group(group)
        for duration_s in injector.random.sample(ISOLATION_DURATIONS_S, 3):
            isolate_node(injector.network.get_leader(group))
            time.sleep(duration_s)
            isolate_node(None)
            time.sleep(injector.random.choice(ISOLATION_DURATIONS_S))
    yield injector.network.get_names(group)


@contextmanager
def kill_drifted_replica(injector: Injector, group: str) -> Iterator[list[str]]:
    """Once the site has had time to notice a change, kill its only reader or else the leader."""
    steward = injector.stewards[group]
    with steward.action_lock, change_source(steward):
        time.sleep(FAULT_DURATION_RANGE_S[1])
        node = steward.source_holder or injector.network.get_leader(group)
        start_s = injector.writer.get_time_s()
        injector.network.kill_node(node)
        injector.wait_randomly()
    injector.finish_fault("kill_drifted", group, [node], start_s)
    yield []


@contextmanager
def kill_group(injector: Injector, group: str) -> Iterator[list[str]]:
    injector.network.kill_node(*(nodes := injector.network.get_names(group)))
    yield nodes


@contextmanager
def pause_group(injector: Injector, group: str) -> Iterator[list[str]]:
    injector.network.pause_node(*(nodes := injector.network.get_names(group)))
    yield nodes
    injector.network.resume_node(*nodes)


@contextmanager
def reboot_replica(injector: Injector, group: str) -> Iterator[list[str]]:
    injector.network.reboot_node(node := injector.select_node(group))
    yield [node]


@contextmanager
def reboot_group(injector: Injector, group: str) -> Iterator[list[str]]:
    with kill_group(injector, group) as nodes:
        for node in nodes:
            injector.network.reboot_node(node)
        yield nodes


@contextmanager
def wipe_replica(injector: Injector, group: str) -> Iterator[list[str]]:
    injector.network.wipe_node(node := injector.select_node(group))
    yield [node]


@contextmanager
def replace_every_disk(injector: Injector, group: str) -> Iterator[list[str]]:
    """Wipe each replica as soon as the status shows the one before it as a follower."""
    nodes = injector.random.sample(injector.network.get_names(group), 3)
    for node in nodes:
        injector.start_group(group)
        injector.network.wipe_node(node)
    yield nodes


@contextmanager
def drift_during_partitions(injector: Injector, group: str) -> Iterator[list[str]]:
    """Change the source while the leader is cut off, and restore it while a follower is."""
    network, writer, steward = injector.network, injector.writer, injector.stewards[group]
    nodes = network.get_names(group)
    hosts = {network.nodes[x].host for x in nodes if steward.source_holder in (None, x)}

    def wait_for_drift(expected_hosts: set[str]) -> None:
        wait_until(
            lambda: (
                set(get_dataset_status(steward.site_directory, DATASET).drifted_hosts)
                == expected_hosts
            ),
            description=f"the drifted hosts of {group} are {expected_hosts}",
        )

    # Each step is a fault of its own, so that the checks stay strict between the steps.
    @contextmanager
    def record_step(affected_nodes: list[str]) -> Iterator[None]:
        start_s = writer.get_time_s()
        yield
        isolate_node(None)
        injector.finish_fault("partition_drift", group, affected_nodes, start_s)

    with steward.action_lock, ExitStack() as relays, ExitStack() as drift:
        with record_step(nodes):
            isolate_node = relays.enter_context(relay_group(network, group))
        with record_step([leader := network.get_leader(group)]):
            isolate_node(leader)
            drift.enter_context(change_source(steward))
            time.sleep(FAULT_DURATION_RANGE_S[1])
        wait_for_drift(hosts)
        with record_step([follower := injector.random.choice(network.get_followers(group))]):
            isolate_node(follower)
            drift.close()
            injector.wait_randomly()
            isolate_node(None)
            wait_for_drift(set())
        with record_step(nodes):
            relays.close()
    yield []


@contextmanager
def restore_replica(injector: Injector, group: str) -> Iterator[list[str]]:
    network, node = injector.network, injector.select_node(group)
    network.pause_node(node)
    backup_directory = network.save_disk(node)
    network.resume_node(node)
    injector.wait_randomly()
    network.restore_disk(node, backup_directory)
    shutil.rmtree(backup_directory)
    yield [node]


@contextmanager
def lose_only_other_copy(injector: Injector, group: str) -> Iterator[list[str]]:
    """Commit on two replicas, wipe one and kill the other; start the two that lack the entries."""
    network = injector.network
    nodes = injector.random.sample(network.get_names(group), 3)
    lagging_node, wiped_node, complete_node = nodes
    network.kill_node(lagging_node)
    time.sleep(FAULT_DURATION_RANGE_S[1])
    network.kill_node(wiped_node, complete_node)
    network.wipe_node(wiped_node)
    network.start_node(lagging_node, wiped_node)
    yield nodes


@contextmanager
def roll_back_site(injector: Injector, group: str) -> Iterator[list[str]]:
    with injector.stewards[group].action_lock:
        start_s, disks = injector.writer.get_time_s(), save_group(injector.network, group)
        _restore_site(injector, group, disks, start_s)
    for directory in disks.values():
        shutil.rmtree(directory)
    yield list(disks)


@contextmanager
def roll_back_coordinator(
    injector: Injector, group: str, other_fault: Callable = nullcontext
) -> Iterator[list[str]]:
    """Lose some seconds of releases and a roster change, which the operator then repeats.

    The context `other_fault(injector)` lasts from before the stop until after the restart.
    """
    network, writer, operator = injector.network, injector.writer, injector.operator
    directory = network.directory / group
    injector.coordinator_rollback_count += 1

    def is_repaired() -> bool:
        """The command reads all history, so only every other rollback depends on it."""
        if injector.coordinator_rollback_count % 2 == 0:
            return not run_command("network", "repair", directory, check=False).returncode
        leaders = [status for status in get_cluster_status(directory) if status.state == "leader"]
        return any(not status.details.get("problems") for status in leaders)

    with operator.action_lock:
        backup_s, disks = writer.get_time_s(), save_group(network, group)
        saved_members = operator.list_members()
        time.sleep(FAULT_DURATION_RANGE_S[1])
        operator.change_roster()
        injector.wait_randomly()
        with other_fault(injector):
            start_s = writer.get_time_s()
            network.kill_node(*disks)
            writer.write_event(Action("lost_log", NETWORK, "", backup_s, writer.get_time_s()))
            roll_back_group(network, disks)
            injector.start_group(group)
        operator.repeat_lost_change(saved_members, start_s)
        wait_until(is_repaired, RECOVERY_TIMEOUT_S, "the coordinator is repaired")
        writer.write_event(Action("repair", NETWORK, "", start_s, writer.get_time_s()))
    for directory in disks.values():
        shutil.rmtree(directory)
    yield list(disks)


@contextmanager
def restore_site_backup(injector: Injector, group: str) -> Iterator[list[str]]:
    """Replace every disk with a backup, which has no store, and publish the current rows again."""
    network, writer, steward = injector.network, injector.writer, injector.stewards[group]
    with steward.action_lock, tempfile.TemporaryDirectory() as name:
        start_s, path, directory = writer.get_time_s(), Path(name, "backup"), Path(name, group)
        create_backup(network.directory / group, path, PASSPHRASE)
        restore_backup(path, directory, PASSPHRASE, confirm=lambda _: None)
        disks = {node: directory / node / "data" for node in network.get_names(group)}
        _restore_site(injector, group, disks, start_s)
        steward.publish_source(steward.live_sources[-1])
        for source in steward.live_sources[:-1]:
            steward.retire_source(source)
        writer.write_event(Action("store_loss", group, "", start_s, writer.get_time_s()))
    yield list(disks)


def _restore_site(injector: Injector, group: str, disks: dict[str, Path], start_s: float) -> None:
    """Roll every disk back past a confirmed change; the site must stop until it is restored."""
    steward = injector.stewards[group]
    injector.wait_randomly()
    raise_budget(steward)
    with steward.sample_lock:
        roll_back_group(injector.network, disks)
        restore_stopped_site(injector, group, start_s)


def restore_stopped_site(injector: Injector, group: str, start_s: float) -> None:
    network, writer = injector.network, injector.writer
    command = ("site", "restore", network.directory / group, "--yes")
    wait_until_stopped(network, group)
    injector.wait_randomly()
    wait_until(
        lambda: not run_command(*command, check=False).returncode,
        RECOVERY_TIMEOUT_S,
        f"{group} is restored",
    )
    writer.write_event(Action("rollback", group, "", start_s, writer.get_time_s()))


@contextmanager
def damage_file(pattern: str, injector: Injector, group: str) -> Iterator[list[str]]:
    """Overwrite bytes of a stopped replica's file that matches `pattern`, or truncate it."""
    injector.network.kill_node(node := injector.select_node(group))
    _damage_random_file(injector.network.get_data_directory(node), pattern, injector.random)
    yield [node]


@contextmanager
def damage_stores(injector: Injector, group: str) -> Iterator[list[str]]:
    """Damage every store of a running replica."""
    node = injector.select_node(group)
    for directory in injector.network.get_data_directory(node).glob("stores/*"):
        with suppress(FileNotFoundError):  # A retirement erases the store.
            _damage_random_file(directory, "*", injector.random)
    yield [node]


def _damage_random_file(directory: Path, pattern: str, source: random.Random) -> None:
    paths = [path for path in directory.glob(pattern) if path.is_file() and path.stat().st_size]
    if not paths:
        return
    with source.choice(sorted(paths)).open("r+b") as file:
        used_size_bytes = max(1, len(file.read().rstrip(b"\0")))
        if source.random() < 0.25:
            file.truncate(source.randrange(used_size_bytes))
            return
        for _ in range(source.choice([1, 20])):
            file.seek(source.randrange(used_size_bytes))
            file.write(source.randbytes(source.choice([1, 512])))


@contextmanager
def fill_disk(injector: Injector, group: str) -> Iterator[list[str]]:
    yield _run_on_full_disks(injector, group, [injector.select_node(group)])


@contextmanager
def fill_group_disks(injector: Injector, group: str) -> Iterator[list[str]]:
    steward = injector.stewards.get(group)
    with steward.action_lock if steward else nullcontext():  # A publication would be refused.
        nodes = _run_on_full_disks(injector, group, injector.network.get_names(group))
    yield nodes


def _run_on_full_disks(injector: Injector, group: str, nodes: list[str]) -> list[str]:
    """Leave `nodes` no free byte, and then no reserve file either. They must resume by themselves.

    Without the right to mount a tmpfs, they run under RLIMIT_FSIZE instead, which ends them.
    """
    network = injector.network
    directories = list(map(network.get_data_directory, nodes))
    network.kill_node(*nodes)
    with ExitStack() as volumes:
        are_mounted = [volumes.enter_context(move_to_tmpfs(path)) for path in directories]
        volumes.callback(network.kill_node, *nodes)
        injector.start_group(group)
        pids = list(map(network.get_pid, nodes))
        if not all(are_mounted):
            for pid in pids:
                resource.prlimit(pid, resource.RLIMIT_FSIZE, (8192, 8192))
            with suppress(TimeoutError):
                wait_until(lambda: not any(map(network.get_pid, nodes)), timeout_s=8)
            return nodes
        for take_space in (partial(set_free_space, free_bytes=0), take_reserve_file):
            for directory in directories:
                take_space(directory)
            time.sleep(FAULT_DURATION_RANGE_S[1])
            injector.wait_randomly()
        for directory in directories:
            set_free_space(directory, None)
        if list(map(network.get_pid, nodes)) != pids:
            raise RuntimeError(f"one of {nodes} exited on a full disk")

        def has_resumed() -> bool:
            statuses = get_cluster_status(network.directory / group)
            return all(status.details.get("disk_level") == "ok" for status in statuses)

        wait_until(has_resumed, RECOVERY_TIMEOUT_S, f"{group} has noticed its free space")
    return nodes


@contextmanager
def cut_power(injector: Injector, group: str) -> Iterator[list[str]]:
    """Reboot every replica at once, and lose what it has not synced."""
    network, nodes = injector.network, injector.network.get_names(group)
    network.kill_node(*nodes)
    with ExitStack() as volumes:
        directories = map(network.get_data_directory, nodes)
        discard_functions = [volumes.enter_context(move_to_image(path)) for path in directories]
        injector.start_group(group)
        time.sleep(FAULT_DURATION_RANGE_S[1])
        injector.wait_randomly()
        network.kill_node(*nodes)
        for node, discard_unsynced_writes in zip(nodes, discard_functions, strict=True):
            discard_unsynced_writes()
            network.reboot_node(node)
    yield nodes


@contextmanager
def lose_location(injector: Injector, group: str) -> Iterator[list[str]]:
    """Destroy a coordinator replica, and replace it at addresses that the sites must learn."""
    network, node = injector.network, injector.select_node(group)
    network.reboot_node(node)
    shutil.rmtree(network.nodes[node].config_path.parent)
    injector.wait_randomly()
    host, old_url = network.nodes[node].host, network.urls[node]
    addresses = Addresses(*(f"{host}:{port}" for port in allocate_ports(3)))
    network.nodes[node] = replace_replica(network.directory / group, node, addresses).node
    network.urls[node] = f"{old_url.partition('://')[0]}://{addresses.api}"
    injector.operator.record_move(old_url, network.urls[node])
    yield [node]


@contextmanager
def partition_site(injector: Injector, group: str) -> Iterator[list[str]]:
    """Cut a site's replicas off from the coordinator's first addresses: some, then all."""
    network, nodes, is_open = injector.network, injector.network.get_names(group), threading.Event()
    is_open.set()
    with ExitStack() as cleanup:
        relays = []
        for node in nodes:
            config_path = network.nodes[node].config_path
            cleanup.callback(write_private_file, config_path, config_path.read_bytes())
            relays += route_through_relays(network, node, is_open, cleanup).values()
        injector.start_group(group)
        for relay_count in (len(relays) // 2, len(relays)):
            injector.wait_randomly()
            for relay in injector.random.sample(relays, relay_count):
                relay.is_path_up.clear()
            time.sleep(injector.random.choice(ISOLATION_DURATIONS_S))
            for relay in relays:
                relay.is_path_up.set()
        injector.wait_randomly()
        network.kill_node(*nodes)
    yield nodes


@contextmanager
def drop_dead_site(injector: Injector, group: str) -> Iterator[list[str]]:
    """Kill a whole site, which the operator drops, and returns after its restart."""
    network, operator = injector.network, injector.operator
    with operator.action_lock, ExitStack() as outage:
        operator.activate_full_roster()
        with injector.stewards[group].action_lock:
            network.kill_node(*network.get_names(group))
            time.sleep(injector.outage_duration_s)
            outage.enter_context(operator.drop_unreachable_site(group))
            time.sleep(injector.outage_duration_s)
            injector.start_group(group)
    yield network.get_names(group)


FAULTS: dict[str, Callable] = {
    "kill": kill_replica,
    "stop": stop_replica,
    "pause": pause_replica,
    "throttle": throttle_replica,
    "kill_children": kill_children,
    "pause_children": pause_children,
    "isolate_leaders": isolate_leaders,
    "kill_drifted": kill_drifted_replica,
    "replace_keys": replace_keys,
    "reboot": reboot_replica,
    "wipe": wipe_replica,
    "replace_disks": replace_every_disk,
    "partition_drift": drift_during_partitions,
    "restore": restore_replica,
    "kill_group": kill_group,
    "pause_group": pause_group,
    "reboot_group": reboot_group,
    "lose_copy": lose_only_other_copy,
    "roll_back_site": roll_back_site,
    "roll_back_coordinator": roll_back_coordinator,
    "restore_backup": restore_site_backup,
    "damage_log": partial(damage_file, "log/*.log"),
    "damage_database": partial(damage_file, "records.sqlite*"),
    "damage_stores": damage_stores,
    "fill_disk": fill_disk,
    "fill_group_disks": fill_group_disks,
    "cut_power": cut_power,
    "lose_location": lose_location,
    "partition_site": partition_site,
    "drop_dead_site": drop_dead_site,
}
SITE_FAULTS = {
    "damage_stores",
    "roll_back_site",
    "restore_backup",
    "replace_disks",
    "partition_drift",
    "kill_drifted",
    "replace_keys",
    "partition_site",
    "drop_dead_site",
    "restore_site_directory",
    "interrupt_proxy",
    "drop_voting_site",
    "roll_back_voting_site",
    "roll_back_dropped_site",
}
COORDINATOR_ROLLBACKS = (
    "roll_back_coordinator",
    "restore_coordinator",
    "restore_both",
    "roll_back_both",
    "roll_back_decisions",
)
COORDINATOR_ONLY_FAULTS = {*COORDINATOR_ROLLBACKS, "lose_location"}
# They go to the coordinator if it is free.
COORDINATOR_FAULTS = {"kill_children", "pause_children", *COORDINATOR_ONLY_FAULTS}
# A site's cold start during a rollback of the coordinator counts as a rollback of both, which can
# lose confirmed data. `restore_both` and `roll_back_both` have that case, and record it.
SITE_ROLLBACKS = ("roll_back_site", "restore_backup", "restore_site_directory")
SITE_ROLLBACKS += ("roll_back_voting_site", "roll_back_dropped_site")
ROLLBACK_PERMIT_COUNTS = dict.fromkeys(COORDINATOR_ROLLBACKS, CONCURRENT_FAULT_COUNT)
ROLLBACK_PERMIT_COUNTS |= dict.fromkeys(
    (*SITE_ROLLBACKS, "reboot_group", "cut_power", "lose_copy"), 1
)
