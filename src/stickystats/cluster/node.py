"""Runs one replica in the foreground: `python -m stickystats.cluster.node CONFIG`.

A running replica holds a POSIX lock on `node.lock` beside its configuration. The kernel reports
the holder's pid and releases the lock on exit, so a zombie or a reused pid is never mistaken for
a replica.
"""

from stickystats.runtime._huge_pages import collapse_pages, reserve_arenas

if __name__ == "__main__":  # Before the other imports, whose objects every wake-up reads.
    reserve_arenas()

import asyncio
import fcntl
import gc
import logging
import os
import resource
import signal
import struct
import sys
import time
from collections.abc import Coroutine
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

import msgspec
import uvloop

from stickystats.consensus.errors import DamagedState, RestartRequired, UnsupportedFormat
from stickystats.filesystem.errors import format_error
from stickystats.filesystem.presence import is_present, list_matches
from stickystats.runtime.config import (
    ConfigError,
    NodeConfig,
    load_node_config,
    parse_address,
    write_config,
)
from stickystats.runtime.disk_reserve import NO_SPACE_ERRORS, wait_for_boot_space
from stickystats.runtime.genesis import read_genesis
from stickystats.runtime.logs import configure_logging
from stickystats.runtime.memory import use_single_arena
from stickystats.runtime.net.connection import create_tls_context
from stickystats.runtime.net.restore_guard import OriginalStillRunning
from stickystats.runtime.net.revocations import LIST_SUFFIX, check_file_content
from stickystats.runtime.scheduling import disable_wakeup_preemption
from stickystats.runtime.tasks import set_callback_error_handler
from stickystats.store.mounts import MountTable

if TYPE_CHECKING:
    from stickystats.runtime.operations import Lifecycle

LOCK_NAME = "node.lock"
LOG_NAME = "node.log"
MAX_OPEN_FILES = 65536
RESTART_DELAY_S = 0.5
RESPONSE_DELAY_S = 0.01  # Lets the response to a restart call leave first.
OVERRIDE_ARGUMENT = "--override-quorum"
# The systemd unit does not restart after it: a retry could displace an original that restarts.
NO_RESTART_STATUS = os.EX_CONFIG

_FLOCK = struct.Struct("hhqqi4x")  # Linux's struct flock: type, whence, start, length, pid.

logger = logging.getLogger("stickystats.node")


class Restart(NamedTuple):
    overrides_quorum: bool = False
    executable: str = sys.executable


def get_node_command(config_path: Path, overrides_quorum: bool = False) -> list[str]:
    command = [sys.executable, "-P", "-m", "stickystats.cluster.node", str(config_path)]
    return [*command, OVERRIDE_ARGUMENT] if overrides_quorum else command


def get_node_pid(config_path: Path) -> int | None:
    """Return the pid of the replica that runs from `config_path` on this machine, if any."""
    try:
        with open(config_path.with_name(LOCK_NAME), "rb") as lock_file:
            query = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
            lock_type, _, _, _, pid = _FLOCK.unpack(fcntl.fcntl(lock_file, fcntl.F_GETLK, query))
    except FileNotFoundError:
        return None
    # The pid is not positive if the holder is in another pid namespace or on another machine.
    return int(pid) if lock_type != fcntl.F_UNLCK and pid > 0 else None


def raise_open_file_limit() -> None:
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = max(soft_limit, min(hard_limit, MAX_OPEN_FILES))
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))


def run_node(config_path: Path, overrides_quorum: bool = False) -> int:
    """Run the replica until SIGTERM or SIGINT, and return the exit status.

    A restart replaces the process image, and never inherits `overrides_quorum`.
    """
    config = load_node_config(config_path)
    os.umask(0o077)
    lock_descriptor = _acquire_lock(config_path.resolve(), config.name)
    config = _replace_foreign_witness(config_path, config)
    raise_open_file_limit()
    if config.role == "coordinator":
        use_single_arena()
    elif _shares_host_with_coordinator(config):
        disable_wakeup_preemption()
    for variable in ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"):
        os.environ.setdefault(variable, "1")  # Read when NumPy is imported.
    configure_logging(config.name, config.log_level, config_path.with_name(LOG_NAME))
    try:
        _check_data_directory(config.data_directory)
        restart = uvloop.run(_run_service(config_path, config, overrides_quorum))
    except (DamagedState, RestartRequired) as error:
        logger.error("restarting to recover: %s", error)
        time.sleep(RESTART_DELAY_S)
        restart = Restart()
    except Exception as error:
        if not (isinstance(error, OSError) and error.errno in NO_SPACE_ERRORS):
            is_expected = isinstance(error, ConfigError | UnsupportedFormat)
            logger.critical("replica failed: %s", format_error(error), exc_info=not is_expected)
            return NO_RESTART_STATUS if isinstance(error, OriginalStillRunning) else 1
        logger.error("waiting for disk space, to restart: %s", format_error(error))
        wait_for_boot_space(config)
        restart = Restart()
    if restart is not None:
        logger.info("restarting", extra={"overrides_quorum": restart.overrides_quorum})
        os.set_inheritable(lock_descriptor, True)  # The pid and its lock survive the exec.
        _, *arguments = get_node_command(config_path, restart.overrides_quorum)
        os.execv(restart.executable, [restart.executable, *arguments])
    logger.info("stopped")
    return 0


def _check_data_directory(directory: Path) -> None:
    if file_system_type := MountTable().find_network_type(directory):
        raise ConfigError(
            f"data_directory {directory} is on {file_system_type}, and SQLite's WAL is not safe on "
            "a network file system; move it to a local disk, and set data_directory in node.toml"
        )


def _replace_foreign_witness(config_path: Path, config: NodeConfig) -> NodeConfig:
    """After a `chown` of the directory, its owner can neither trust nor delete the old witness."""
    path, user_id = config.witness_path, os.geteuid()
    is_foreign = is_present(path) and path.stat().st_uid != user_id
    if not is_foreign or config_path.stat().st_uid != user_id:
        return config
    from stickystats.cluster.provisioning.groups import create_witness_path

    new_path = create_witness_path(config.name, path.parent)
    write_config(config_path, config := msgspec.structs.replace(config, witness_path=new_path))
    return config


def _shares_host_with_coordinator(config: NodeConfig) -> bool:
    host, _ = parse_address(config.peers[config.name])
    return any(parse_address(address)[0] == host for address in config.coordinators.values())


def _acquire_lock(config_path: Path, name: str) -> int:
    descriptor = os.open(config_path.with_name(LOCK_NAME), os.O_RDWR | os.O_CREAT, 0o600)
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except (BlockingIOError, PermissionError):
        pid = get_node_pid(config_path)
        raise ConfigError(f"replica {name} is already running, with pid {pid}") from None
    return descriptor


async def _run_service(
    config_path: Path, config: NodeConfig, overrides_quorum: bool
) -> Restart | None:
    """Return `None` after a signal, or the next boot's options after a restart call."""
    from stickystats.migrations.replay import LogMigration
    from stickystats.runtime.operations import Lifecycle

    loop = asyncio.get_running_loop()
    next_restart: Restart | None = None

    def stop_service(restart: Restart | None) -> None:
        nonlocal next_restart
        if not task.cancelling():
            next_restart = restart
            task.cancel()
        elif restart is None:
            next_restart = None

    def request_restart(override: bool, executable: str) -> None:
        check_node_files(load_node_config(config_path))
        loop.call_later(RESPONSE_DELAY_S, stop_service, Restart(override, executable))

    def restart_after_error(context: dict[str, Any]) -> None:
        if not task.done():  # Otherwise the service failed to start, and reports its own error.
            loop.default_exception_handler(context)
            stop_service(Restart())

    set_callback_error_handler(restart_after_error)
    create_migration = partial(LogMigration, role=config.role)
    lifecycle = Lifecycle(overrides_quorum, request_restart, config_path, create_migration)
    service = _create_service(config, lifecycle)
    gc.freeze()  # Keeps the imported modules out of every later collection.
    task = asyncio.create_task(service)
    loop.call_soon(collapse_pages)  # After the task's first step, in which a coordinator forks.
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(signal_number, stop_service, None)
    logger.info("started", extra={"pid": os.getpid()})
    await asyncio.wait([task])
    if not task.cancelled():
        task.result()
    return next_restart


def _create_service(config: NodeConfig, lifecycle: "Lifecycle") -> Coroutine[None, None, None]:
    if config.role == "site":
        from stickystats.site.server.service import run_site

        return run_site(config, lifecycle)
    from stickystats.console.routes import get_console_routes
    from stickystats.coordinator.server.service import run_coordinator

    return run_coordinator(config, lifecycle, get_console_routes())


def check_node_files(config: NodeConfig) -> None:
    """Raise `ConfigError` unless the files that a boot reads are valid, except the keys file."""
    try:
        for path in filter(None, (config.authority_file, config.coordinator_authority_file)):
            subject = f"{config.certificate_file}, {config.key_file} and {path}"
            create_tls_context(config.certificate_file, config.key_file, path, is_server=True)
        if (certificate_file := config.api_certificate_file) is not None:
            key_file = config.api_key_file or certificate_file
            subject = f"{certificate_file} and {key_file}"
            create_tls_context(certificate_file, key_file, config.authority_file, is_server=True)
        subject = str(config.genesis_file)
        msgspec.msgpack.decode(read_genesis(config.genesis_file))
        for directory in (config.key_file.parent, config.authority_file.parent):
            for path in list_matches(directory, f"*{LIST_SUFFIX}"):
                subject = f"{path}, which another replica's {path.name} can replace"
                check_file_content(path.read_bytes(), _read_list_authority(config, path.stem))
    except (OSError, ValueError, msgspec.DecodeError, UnsupportedFormat) as error:
        raise ConfigError(f"cannot load {subject}: {error}") from error


def _read_list_authority(config: NodeConfig, group: str) -> bytes | None:
    """Return None for a site's list at a coordinator, whose authority is replicated state."""
    path = config.authority_file if group == config.group else config.coordinator_authority_file
    return None if path is None else path.read_bytes()


if __name__ == "__main__":
    try:
        sys.exit(run_node(Path(sys.argv[1]), OVERRIDE_ARGUMENT in sys.argv[2:]))
    except (ConfigError, OSError) as start_error:
        sys.exit(f"error: {format_error(start_error)}")
