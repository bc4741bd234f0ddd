"""Hosts of one group on one event loop, with real files and real TLS connections."""

import asyncio
import errno
import gc
import os
import shutil
import sqlite3
from contextlib import closing, suppress
from pathlib import Path

import msgspec
import pytest
import uvloop

from stickystats.cluster.provisioning.groups import create_site_directory
from stickystats.cluster.provisioning.ports import allocate_ports
from stickystats.consensus.errors import DamagedState, RestartRequired
from stickystats.consensus.settings import Settings
from stickystats.consensus.storage.disk import DiskLevel
from stickystats.runtime import host as host_module
from stickystats.runtime.config import load_group_config, load_node_config
from stickystats.runtime.host import Host
from stickystats.runtime.memory import pause_garbage_collection
from stickystats.runtime.net.certificates import create_authority
from stickystats.runtime.net.rpc import GroupClient
from stickystats.runtime.net.transport import Transport
from stickystats.runtime.records import database, record_reader
from stickystats.runtime.records.record_blocks import CorruptData
from stickystats.runtime.reinstatement import delete_old_copies
from tests.support.raft_cluster import HashChain

SETTINGS = Settings(checkpoint_bytes=20_000, retained_log_bytes=2000, segment_bytes=10_000)


async def wait_until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.002)


def is_durable(host):
    return host.get_status()["durable_index"] == host.get_status()["last_index"]


class HostGroup:
    def __init__(self, directory):
        self.directory = directory / "site"
        ports = allocate_ports(3)
        peers = {name: f"127.0.0.1:{port}" for name, port in zip("abc", ports, strict=True)}
        authority = create_authority("coordinator").certificate
        create_site_directory(self.directory, "site", peers, {}, authority)
        self.configs = {
            name: msgspec.structs.replace(
                load_node_config(self.directory / name / "node.toml"),
                witness_path=directory / f"{name}.witness",
            )
            for name in peers
        }
        self.hosts, self.tasks = {}, {}
        self.commands = []

    def start(self, name):
        config = self.configs[name]
        self.hosts[name] = Host(config, Transport(config), HashChain, settings=SETTINGS)
        self.tasks[name] = asyncio.create_task(self.hosts[name].run())

    async def stop(self, name):
        del self.hosts[name]
        task = self.tasks.pop(name)
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled() or task.result()

    async def wait_for_failure(self, name):
        del self.hosts[name]
        await asyncio.wait_for(self.tasks.pop(name), 60)

    async def get_leader(self):
        await wait_until(lambda: any(h.get_state() == "leader" for h in self.hosts.values()))
        return next(name for name, host in self.hosts.items() if host.get_state() == "leader")

    async def commit(self, commands):
        leader = self.hosts[await self.get_leader()]
        leader.wake()
        for command in commands:
            leader.group.propose(command)
        self.commands += commands
        await wait_until(
            lambda: all(
                host.group.is_trusted
                and is_durable(host)
                and host.application.command_count == len(self.commands)
                for host in self.hosts.values()
            )
        )
        assert all(host.application.get_commands() == self.commands for host in self.hosts.values())


def use_group(scenario):
    """Turn `scenario(group)` into a test on a running group that has checkpointed."""

    async def run_scenario(directory):
        group = HostGroup(directory)
        try:
            for name in group.configs:
                group.start(name)
            await group.commit([b"command %d" % number for number in range(300)])
            await wait_until(
                lambda: all(host.get_status()["checkpoint_index"] for host in group.hosts.values())
            )
            await scenario(group)
        finally:
            for name in list(group.tasks):
                await group.stop(name)

    def test(tmp_path):
        uvloop.run(run_scenario(tmp_path))

    return test


@use_group
async def test_restart_is_trusted_only_with_its_own_witness_and_a_current_disk(group):
    config = group.configs["a"]
    backup_directory = group.directory / "backup"
    await group.stop("a")
    shutil.copytree(config.data_directory, backup_directory)
    group.start("a")
    assert group.hosts["a"].get_state() == "follower"
    await group.commit([b"after the backup"])

    await group.stop("a")
    shutil.rmtree(config.data_directory)
    backup_directory.rename(config.data_directory)
    group.start("a")
    assert group.hosts["a"].get_state() == "recovering"
    await group.commit([b"after the restore"])

    await group.stop("a")
    shutil.copytree(config.data_directory, backup_directory)
    group.configs["a"] = msgspec.structs.replace(config, data_directory=backup_directory)
    group.start("a")
    assert group.hosts["a"].get_state() == "recovering"
    await group.commit([b"in the copy"])


@use_group
async def test_emptied_replica_catches_up_with_large_entries(group):
    await group.commit([os.urandom(6 << 20), b"small", os.urandom(3 << 20)])
    await group.stop("b")
    shutil.rmtree(group.configs["b"].data_directory)
    group.start("b")
    await group.commit([b"after the transfer"])
    assert group.hosts["b"].get_status()["state_transfer_count"] > 0


@use_group
async def test_full_restart_without_witnesses_keeps_every_command(group):
    await group.commit([b"only in the log"])
    for name, config in group.configs.items():
        await group.stop(name)
        config.witness_path.unlink()
    for name in group.configs:
        group.start(name)
    await group.commit([b"after the reboot"])


@use_group
async def test_torn_tail_is_copied_aside_after_a_reboot(group):
    config = group.configs["a"]
    await group.stop("a")
    config.witness_path.unlink()
    with max((config.data_directory / "log").iterdir()).open("ab") as file:
        file.write(b"torn write")
    group.start("a")
    await group.commit([b"after the reboot"])
    (copy_path,) = (config.data_directory / "damaged").iterdir()
    assert copy_path.read_bytes().endswith(b"torn write")


@use_group
async def test_damaged_record_stops_the_host_and_the_next_boot_recovers(group):
    data_directory = group.configs["c"].data_directory
    with closing(sqlite3.connect(data_directory / "records.sqlite")) as connection, connection:
        connection.execute("UPDATE contents SET value = x'00'")
    with pytest.raises(DamagedState):
        group.hosts["c"].application.get_commands()
    with pytest.raises(DamagedState):
        await group.wait_for_failure("c")
    group.start("c")
    assert group.hosts["c"].get_state() == "recovering"
    await group.commit([b"after the damage"])
    assert list((data_directory / "damaged").glob("*records.sqlite"))


@use_group
async def test_old_set_aside_files_are_deleted_only_after_the_replica_has_caught_up(group):
    for name in group.configs:
        await group.stop(name)
    group.configs["a"].witness_path.unlink()
    (directory := group.configs["a"].data_directory / "damaged").mkdir()
    names = ["000000000001.log", "records.sqlite-wal", "records.sqlite", "000000000002.torn"] * 5
    paths = [directory / f"{100 + index}-{name}" for index, name in enumerate(names)]
    paths.append(directory / "0-notes.txt")
    for path in paths:
        path.touch()
    group.start("a")
    await asyncio.sleep(0.05)  # Allows a premature deletion. The test passes after any duration.
    assert set(directory.iterdir()) == set(paths)
    for name in "bc":
        group.start(name)
    await group.commit([b"after the reboot"])
    await wait_until(lambda: set(directory.iterdir()) == set(paths[8:]))


async def start_new_segments(group):
    """Return, by replica, the path of the segment that its next write creates."""
    await group.commit([bytes(SETTINGS.segment_bytes)])
    paths = {}
    for name, config in group.configs.items():
        path = max((config.data_directory / "log").iterdir())
        paths[name] = path.with_stem(f"{int(path.stem) + 1:012}")
    return paths


def redirect_open_segments(group, device_path):
    """Replace the file behind each log thread's descriptor with `device_path`.

    Return the replaced paths, by descriptor.
    """
    paths = {}
    with open(device_path, "wb") as device:
        for link in Path("/proc/self/fd").iterdir():
            with suppress(FileNotFoundError):  # The descriptor was closed after the listing.
                if (path := link.readlink()).match(f"{group.directory.resolve()}/*/data/log/*.log"):
                    os.dup2(device.fileno(), int(link.name), inheritable=False)
                    paths[int(link.name)] = path
    return paths


async def redirect_new_segments(group, device_path):
    for path in (await start_new_segments(group)).values():
        path.symlink_to(device_path)


async def check_failed_entry(group, expected_errno):
    hosts = list(group.hosts.values())
    leader = group.hosts[await group.get_leader()]
    leader.deliver_input(leader.group.propose, b"never synced")
    results = await asyncio.gather(
        *map(group.wait_for_failure, group.configs), return_exceptions=True
    )
    assert [error.errno for error in results] == [expected_errno] * 3
    assert all(host.application.command_count == len(group.commands) for host in hosts)


@use_group
async def test_failed_sync_stops_the_host_before_the_entry_counts(group):
    await start_new_segments(group)
    await group.commit([b"opens the segment"])
    redirect_open_segments(group, "/dev/null")  # It accepts writes, but no sync.
    await check_failed_entry(group, errno.EINVAL)


@use_group
async def test_failed_sync_of_a_new_segment_stops_the_host_before_the_entry_counts(group):
    await redirect_new_segments(group, "/dev/null")
    await check_failed_entry(group, errno.EINVAL)


@use_group
async def test_write_without_space_waits_and_the_entry_counts_only_after_it(group):
    await start_new_segments(group)
    await group.commit([b"opens the segment"])
    paths, hosts = redirect_open_segments(group, "/dev/full"), list(group.hosts.values())
    leader = group.hosts[await group.get_leader()]
    leader.deliver_input(leader.group.propose, b"waits for space")
    await wait_until(lambda: all(host.group.disk_level == DiskLevel.EXHAUSTED for host in hosts))
    assert all(host.application.command_count == len(group.commands) for host in hosts)
    assert not any(map(is_durable, hosts))
    for descriptor, path in paths.items():
        with path.open("r+b") as file:
            os.dup2(file.fileno(), descriptor, inheritable=False)
    group.commands.append(b"waits for space")
    await group.commit([b"follows it"])
    await wait_until(lambda: all(host.get_status()["disk_level"] == "ok" for host in hosts))
    await group.stop("a")
    group.start("a")
    assert group.hosts["a"].get_state() == "follower"  # Its log has all that it acknowledged.


@use_group
async def test_blocked_log_write_does_not_block_the_event_loop(group):
    paths = await start_new_segments(group)
    name = await group.get_leader()
    leader = group.hosts[name]
    os.mkfifo(paths[name])  # Opening it blocks until it has a reader.
    leader.deliver_input(leader.group.propose, b"committed by the followers")
    await wait_until(lambda: leader.application.command_count > len(group.commands))
    assert not is_durable(leader)
    with paths[name].open("rb"), pytest.raises(OSError, match=os.strerror(errno.ESPIPE)):
        await group.wait_for_failure(name)


@use_group
async def test_follower_starts_its_sync_before_it_applies_earlier_entries(group):
    leader = group.hosts[await group.get_leader()]
    follower = next(host for host in group.hosts.values() if host is not leader)
    raft, is_writing = follower._replica.raft, []
    follower.application._on_apply = lambda *_: is_writing.append(raft._is_writing)
    # The leader proposes this as it applies the first, so one append has it and the commit index.
    commands = [b"second"]
    leader.application._on_apply = lambda *_: commands and leader.group.propose(commands.pop())
    leader.deliver_input(leader.group.propose, b"first")
    await wait_until(lambda: is_writing)
    assert is_writing[0]


@use_group
async def test_exception_of_a_background_task_stops_the_host(group):
    async def fail_task(self):
        raise RuntimeError("the task failed")

    await group.stop("a")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Host, "_release_idle_memory", fail_task)
        group.start("a")
        with pytest.raises(RuntimeError, match="the task failed"):
            await group.wait_for_failure("a")


@use_group
async def test_data_directory_is_locked(group):
    with pytest.raises(OSError, match="in use by another process"):
        group.start("a")


@use_group
async def test_leadership_is_handed_over_on_request_and_on_shutdown(group):
    first_leader = await group.get_leader()
    async with GroupClient(load_group_config(group.directory)) as client:
        status = msgspec.msgpack.decode(await client.call_leader("transfer_leadership", b"", 30))
    assert status["leader"] not in (None, first_leader)
    second_leader = await group.get_leader()
    host = group.hosts[second_leader]
    await group.stop(second_leader)
    assert host.group.leader_name in group.hosts


@pytest.fixture
def short_idle_interval(monkeypatch):
    monkeypatch.setattr("stickystats.runtime.host.IDLE_CHECK_INTERVAL_S", 0.01)


@pytest.mark.usefixtures("short_idle_interval")
@use_group
async def test_idle_group_drops_its_retained_log_and_a_stopped_follower_catches_up(group):
    leader_name = await group.get_leader()
    name = next(name for name in group.hosts if name != leader_name)
    await group.stop(name)
    await group.commit([b"during the outage"])
    for host in group.hosts.values():
        log = host._replica.raft.log
        await wait_until(
            lambda host=host, log=log: host.request_checkpoint() or log.base_index == log.last_index
        )
    group.start(name)
    await group.commit([b"after the outage"])


async def stop_group(group):
    for name in group.configs:
        await group.stop(name)


def fail_reads(patch, directories):
    """Make every read of a log segment below `directories` fail with EIO."""
    read_bytes = Path.read_bytes

    def read_or_fail(path):
        if path.suffix == ".log" and any(map(path.is_relative_to, directories)):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read_bytes(path)

    patch.setattr(Path, "read_bytes", read_or_fail)


def raise_corruption(*arguments):
    raise CorruptData("database disk image is malformed")


@use_group
async def test_one_failed_read_in_every_replica_sets_nothing_aside(group):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(record_reader, "read_block", raise_corruption)
        for host in group.hosts.values():
            with pytest.raises(DamagedState):
                host.application.get_commands()
    for name, config in group.configs.items():
        with pytest.raises(DamagedState):
            await group.wait_for_failure(name)
        group.start(name)
        assert group.hosts[name].get_state() == "follower"
        assert not (config.data_directory / "damaged").exists()
    await group.commit([b"after the read errors"])


@use_group
async def test_intact_files_that_every_replica_set_aside_return_at_the_next_boot(group):
    await stop_group(group)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(record_reader, "read_block", raise_corruption)
        for name, config in group.configs.items():
            (config.data_directory / "records.damaged").touch()
            group.start(name)
            assert group.hosts[name].get_status()["last_index"] == 0
    await asyncio.sleep(0)  # A task that never started would not close its files.
    await stop_group(group)
    for name in group.configs:
        group.start(name)
        assert group.hosts[name].get_state() == "recovering"
    await group.commit([b"after the outage"])


@use_group
async def test_group_resumes_by_itself_after_an_outage_that_outlasts_its_boot(group):
    await stop_group(group)
    with pytest.MonkeyPatch.context() as delay_patch:
        delay_patch.setattr(host_module, "RECHECK_DELAY_RANGE_S", (0.01, 0.01))
        with pytest.MonkeyPatch.context() as patch:
            fail_reads(patch, [group.directory])
            for name in group.configs:
                group.start(name)
        for name in group.configs:
            with pytest.raises(RestartRequired):
                await group.wait_for_failure(name)
            group.start(name)
    await group.commit([b"after the outage"])


@use_group
async def test_unreadable_log_is_replaced_from_the_group(group):
    await group.stop("a")
    with pytest.MonkeyPatch.context() as patch:
        fail_reads(patch, [group.configs["a"].data_directory])
        group.start("a")
        assert group.hosts["a"].get_state() == "recovering"
        await group.commit([b"after the bad sector"])


async def fail_boot_on_damaged_record(group, name):
    await group.stop(name)
    path = group.configs[name].data_directory / "records.sqlite"
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("UPDATE contents SET value = x'00'")
    with pytest.MonkeyPatch.context() as patch, pytest.raises(DamagedState):
        patch.setattr(HashChain, "restore", lambda self, state: self.get_commands())
        group.start(name)


@use_group
async def test_damaged_record_that_is_read_while_the_state_loads_is_repaired(group):
    await fail_boot_on_damaged_record(group, "c")
    group.start("c")
    assert group.hosts["c"].get_state() == "recovering"
    await group.commit([b"after the damage"])


@use_group
async def test_collection_of_a_failed_cursor_does_not_interrupt_setting_files_aside(group):
    def collect_and_set_aside(*arguments, set_aside_file=database.set_aside_file):
        gc.collect()
        set_aside_file(*arguments)

    await fail_boot_on_damaged_record(group, "c")
    with pytest.MonkeyPatch.context() as patch, pause_garbage_collection():
        patch.setattr(database, "set_aside_file", collect_and_set_aside)
        group.start("c")
    await group.commit([b"after the damage"])


@use_group
async def test_state_that_the_operator_discarded_is_not_reinstated(group):
    for name in "ab":
        await group.stop(name)
    group.hosts["c"].discard_state()
    with pytest.raises(DamagedState):
        await group.wait_for_failure("c")
    for _ in range(2):
        group.start("c")
        assert group.hosts["c"].get_status()["last_index"] == 0
        await asyncio.sleep(0)  # A task that never started would not close its files.
        await group.stop("c")


def test_files_of_a_resync_are_never_deleted(tmp_path):
    (directory := tmp_path / "damaged").mkdir()
    copy_names = ["000000000001.log", "records.sqlite"]
    names = [*copy_names * 2, "diverged", *copy_names * 3]
    paths = [directory / f"{100 + index}-{name}" for index, name in enumerate(names)]
    for path in paths:
        path.touch()
    delete_old_copies(tmp_path)
    assert set(directory.iterdir()) == set(paths[2:])
