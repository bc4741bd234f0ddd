"""A boot, log writes and a checkpoint on real files, with each system call failing in turn."""

import itertools
import os
import shutil
import signal
from contextlib import ExitStack
from functools import partial
from random import Random
from types import SimpleNamespace

import pytest

from stickystats.consensus.errors import DamagedState, UnrecoverableState
from stickystats.consensus.replica import Replica
from stickystats.consensus.settings import Settings
from stickystats.runtime.storage import open_disk
from tests.support.raft_cluster import HashChain, flush_replica, list_disk_jobs
from tests.support.system_call_faults import MODES, start_fault_server

SETTINGS = Settings(segment_bytes=500, retained_log_bytes=0)
COMMANDS = [b"%0200d" % number for number in range(14)]
INITIAL_COMMAND_COUNT = 8


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with start_fault_server(tmp_path_factory.mktemp("faults"), [__name__]) as server:
        yield server


def boot_replica(directory, has_peers):
    """The files stay open until the process ends, so the database keeps its WAL."""
    config = SimpleNamespace(
        role="site",
        data_directory=directory / "data",
        genesis_file=directory / "genesis",
        witness_path=directory / "witness",
    )
    disk, _ = open_disk(config, ExitStack(), lambda error: None)
    names = "abc" if has_peers else "a"
    replica = Replica("a", names, disk, HashChain, settings=SETTINGS, random=Random(), now_ms=0)
    run_disk_jobs(replica)
    while not has_peers and replica.get_state() != "leader":
        assert replica.raft.now_ms < 60_000, "the replica does not become the leader"
        replica.tick(replica.raft.now_ms + 100)
        run_disk_jobs(replica)
    return replica


def run_disk_jobs(replica):
    while jobs := list_disk_jobs(replica, flush_replica(replica)):
        for job in jobs:
            job.complete(job.run())


def commit_commands(directory, command_count):
    """Commit the first `command_count` of COMMANDS, the last three after a checkpoint."""
    replica = boot_replica(directory, has_peers=False)
    for index in range(replica.application.command_count, command_count):
        if index == command_count - 3:
            replica.checkpoints.request_checkpoint()
        replica.propose(COMMANDS[index])
        run_disk_jobs(replica)
        directory.with_name("committed").write_text(str(replica.application.command_count))


def run_replica(directory, has_peers):
    """Return 1 after one of the errors that `run_node` reports."""
    try:
        if has_peers:
            replica = boot_replica(directory, has_peers)
            replica.checkpoints.request_checkpoint()
            run_disk_jobs(replica)
        else:
            commit_commands(directory, len(COMMANDS))
    except (OSError, DamagedState, UnrecoverableState):
        return 1


def check_commands(directory, min_count):
    """No peer can help, since every replica of a group may have had the same fault."""
    commands = boot_replica(directory, has_peers=False).application.get_commands()
    assert len(commands) >= min_count and commands == COMMANDS[: len(commands)]


def prepare_disk(server, directory, start):
    directory.mkdir()
    (directory / "genesis").write_bytes(b"genesis")
    assert server.run_child(partial(commit_commands, directory, INITIAL_COMMAND_COUNT)) == 0
    if start == "power loss":
        (directory / "witness").unlink()
        with max((directory / "data" / "log").iterdir()).open("ab") as file:
            file.write(b"torn write")
    elif start == "read error":
        (directory / "data" / "records.damaged").touch()
    elif start in ("discarded", "set aside"):
        (directory / "data" / "records.discarded").touch()
    if start == "set aside":
        assert server.run_child(partial(run_replica, directory, True)) == 0
        assert list((directory / "data" / "damaged").glob("*records.sqlite"))


@pytest.mark.parametrize(
    ("start", "has_peers", "mode"),
    [
        *(("crash", False, mode) for mode in MODES),
        *(("power loss", True, mode) for mode in MODES),
        ("read error", True, "persistent"),
        ("discarded", True, "killed"),
        ("set aside", True, "once"),
        ("set aside", True, "killed"),
    ],
)
def test_no_failed_call_loses_a_committed_command(server, tmp_path, start, has_peers, mode):
    prepare_disk(server, directory := tmp_path / "replica", start)
    template, calls = shutil.copytree(directory, tmp_path / "template"), set()
    run = partial(run_replica, directory, has_peers)
    for call_index in itertools.count():
        shutil.rmtree(directory)
        shutil.copytree(template, directory)
        (tmp_path / "committed").write_text(str(INITIAL_COMMAND_COUNT))
        status = server.run_child(run, directory, call_index, mode)
        if not (failed_call := server.get_failed_call()):
            break
        calls.add(failed_call.split()[0])
        context = f"call {call_index}: {failed_call}"
        assert status in ((-signal.SIGKILL,) if mode == "killed" else (0, 1)), context
        for _ in range(2 * has_peers):  # One boot can set files aside, and the next returns them.
            assert server.run_child(run) == 0, context
        count = int((tmp_path / "committed").read_text())
        assert server.run_child(partial(check_commands, directory, count)) == 0, context
    assert status == 0
    for kind in ("open", "stat", "read", "write", "sync"):
        assert any(kind in call for call in calls), kind


def check_log_is_empty(directory):
    raft = boot_replica(directory, has_peers=True).raft
    assert raft.required_index and not raft.log.last_index


def test_old_files_do_not_replace_a_later_log_that_was_set_aside(server, tmp_path):
    prepare_disk(server, directory := tmp_path / "replica", "set aside")
    assert server.run_child(partial(commit_commands, directory, len(COMMANDS))) == 0
    for path in (directory / "data").glob("records.sqlite*"):
        os.truncate(path, 0)
    for _ in range(3):
        assert server.run_child(partial(check_log_is_empty, directory)) == 0
