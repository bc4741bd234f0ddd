"""What an operator can ask of any replica: its problems, its metrics and a restart.

Nothing here may depend on a site's records. That excludes values and row counts, and also the
memory and CPU use of a site's process, which grow with its row count. Free disk space is rounded.
"""

import asyncio
import logging
import secrets
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import msgspec

from stickystats.consensus.interface import Group, Migration
from stickystats.privacy.amounts import format_amount
from stickystats.protocol.times import format_date
from stickystats.runtime.backup_directory import delete_abandoned_backup, read_backup_time_s
from stickystats.runtime.commitments import CommitmentServer
from stickystats.runtime.config import NodeConfig, load_node_config, write_config
from stickystats.runtime.host import Host
from stickystats.runtime.interpreter import take_next_interpreter
from stickystats.runtime.net.certificates import (
    find_oldest_issuer,
    get_expiry,
    list_fingerprints,
    read_certificate_in_use,
)
from stickystats.runtime.net.rpc import RpcError
from stickystats.runtime.net.transport import Transport

PROBLEM_CHECK_INTERVAL_S = 1.0
PROBLEM_END_DELAY_S = 300.0  # One that returns sooner, as many do under load, is logged once.
FILE_CHECK_INTERVAL_S = 5.0
EXPIRY_WARNING_DAYS = 30
SECONDS_PER_DAY = 86_400
MOVE_PEER_METHOD = "move_peer"
READ_PEERS_METHOD = "read_peers"

logger = logging.getLogger(__name__)


class Sample(NamedTuple):
    """One value of a metric that `cluster.monitoring.metrics` defines."""

    name: str
    value: float
    labels: dict[str, str] = {}  # noqa: RUF012


class Health(Protocol):
    """The part of a replica's report that depends on its role."""

    def list_problems(self) -> Iterable[str]: ...

    def list_samples(self) -> Iterable[Sample]: ...


@dataclass(frozen=True)
class Lifecycle:
    """How the process was started.

    `request_restart` takes the next boot's `overrides_quorum` and Python interpreter.
    """

    overrides_quorum: bool
    request_restart: Callable[[bool, str], None]
    config_path: Path
    create_migration: Callable[[Group, Any], Migration] | None = None


class OperationsServer:
    def __init__(
        self,
        config: NodeConfig,
        host: Host[Any],
        transport: Transport,
        health: Health,
        lifecycle: Lifecycle,
        get_details: Callable[[], dict[str, object]] = dict,
    ) -> None:
        self._get_details = get_details
        # Raises `ValueError` if a file of this role would make the next boot fail.
        self.check_files: Callable[[], None] = lambda: None
        self.list_vocabulary_problems: Callable[[], Iterable[str]] = list
        self.list_pending_vocabularies: Callable[[], list[str]] = list
        self._config = config
        self._host = host
        self._transport = transport
        self._health = health
        self._lifecycle = lifecycle
        self._boot_id = secrets.token_hex(8)
        self._file_check_deadline_s = 0.0
        self._file_problems: list[str] = []
        self._start_time_s = time.time()
        # Read now, because a renewal replaces the files while the old certificates are in use.
        files = {
            "replica": (config.certificate_file, config.key_file),
            "api": (config.api_certificate_file, config.api_key_file),
            "authority": (config.authority_file, None),
        }
        contents = {
            name: read_certificate_in_use(path, key_path)
            for name, (path, key_path) in files.items()
            if path
        }
        self._expiry_times_s = {name: get_expiry(pem).timestamp() for name, pem in contents.items()}
        authorities = contents.pop("authority")
        self._authorities = {
            "newest_authority": list_fingerprints(authorities)[0],
            "issuing_authority": find_oldest_issuer(list(contents.values()), authorities),
        }
        transport.register_method("status", self._get_status)
        transport.register_method("metrics", self._get_metrics)
        transport.register_method("checkpoint", self._request_checkpoint)
        CommitmentServer(host, transport)
        transport.register_method("restart", self._restart)
        transport.register_method(MOVE_PEER_METHOD, self._move_peer)
        transport.register_method(READ_PEERS_METHOD, self._read_peers)

    async def log_problems(self) -> None:
        """Log each problem when it appears and when it ends, until cancelled."""
        seen_times_s: dict[str, float] = {}
        while True:
            await asyncio.sleep(PROBLEM_CHECK_INTERVAL_S)
            problems, now_s = set(self._list_problems()), time.monotonic()
            for problem in problems - seen_times_s.keys():
                logger.error("problem detected", extra={"problem": problem})
            seen_times_s |= dict.fromkeys(problems, now_s)
            for problem, seen_s in list(seen_times_s.items()):
                if now_s - seen_s >= PROBLEM_END_DELAY_S:
                    logger.info("problem ended", extra={"problem": problem})
                    del seen_times_s[problem]
            await delete_abandoned_backup(self._lifecycle.config_path)

    def _list_problems(self) -> list[str]:
        problems = [*self._host.list_problems(), *self._health.list_problems()]
        problems += self.list_vocabulary_problems()
        if time.monotonic() >= self._file_check_deadline_s:
            self._file_check_deadline_s = time.monotonic() + FILE_CHECK_INTERVAL_S
            try:
                self.check_files()
                self._file_problems = []
            except ValueError as error:
                self._file_problems = [str(error)]
        problems += [*self._file_problems, *self._transport.trust.revocations.problems.values()]
        if (proxy := self._transport.proxy) and proxy.login_problem:
            problems.append(f"{proxy.login_problem}; correct `proxy` in node.toml, and restart")
        for name, expiry_s in self._expiry_times_s.items():
            if expiry_s - time.time() < EXPIRY_WARNING_DAYS * SECONDS_PER_DAY:
                problems.append(
                    f"the {name} certificate is valid until {format_date(expiry_s)}; "
                    "see `stickystats certificates renew`"
                )
        return problems

    async def _get_status(self, _: bytes) -> bytes:
        details = {
            "boot_id": self._boot_id,
            "site_address": self._config.site_address,
            "api_address": self._config.api_address,
            "has_api_tls": self._config.api_certificate_file is not None,
            "certificate_expiry_s": min(self._expiry_times_s.values()),
            "problems": self._list_problems(),
            "revoked_replicas": sorted(self._transport.revoked_replicas),
            "pending_vocabularies": self.list_pending_vocabularies(),
            **self._authorities,
        }
        return msgspec.msgpack.encode(self._host.get_status() | details | self._get_details())

    async def _get_metrics(self, _: bytes) -> bytes:
        status = self._host.get_status()
        samples = [
            Sample("is_leader", status["state"] == "leader"),
            Sample("is_recovering", status["state"] == "recovering"),
            Sample("has_leader", status["leader"] is not None and not status["is_disputed"]),
            *(Sample(name, status[name]) for name in ("term", "commit_index", "applied_index")),
            Sample("build_info", 1, {"version": status["version"]}),
            *(Sample(name, status[name]) for name in ("protocol_version", "max_protocol_version")),
            *(Sample(name, status[name]) for name in ("disk_free_bytes", "disk_size_bytes")),
            Sample("is_disk_full", status["disk_level"] != "ok"),
            Sample("is_group_disk_full", status["group_disk_level"] != "ok"),
            Sample("elections_total", status["election_count"]),
            Sample("state_transfers_total", status["state_transfer_count"]),
            Sample("start_time_seconds", self._start_time_s),
            Sample("last_backup_time_seconds", read_backup_time_s(self._lifecycle.config_path)),
            Sample("problems", len(self._list_problems())),
            Sample("peer_connections", len(self._transport.get_connected_peers())),
            *(
                Sample("certificate_expiry_time_seconds", expiry_s, {"certificate": name})
                for name, expiry_s in self._expiry_times_s.items()
            ),
            *(
                Sample("replica_score_seconds", score_ms / 1000, {"scored_replica": name})
                for name, score_ms in status["scores_ms"].items()
            ),
            *self._health.list_samples(),
        ]
        return msgspec.msgpack.encode([(name, float(value), it) for name, value, it in samples])

    async def _request_checkpoint(self, _: bytes) -> bytes:
        self._host.request_checkpoint()
        return await self._get_status(b"")

    async def _read_peers(self, _: bytes) -> bytes:
        """Return the addresses that the next boot uses."""
        try:
            return msgspec.msgpack.encode(load_node_config(self._lifecycle.config_path).peers)
        except ValueError as error:
            raise RpcError(str(error)) from error

    async def _move_peer(self, payload: bytes) -> bytes:
        """Save a peer's new address, and dial it. `payload` has its name and that address."""
        name, address = msgspec.msgpack.decode(payload, type=tuple[str, str])
        try:
            config = load_node_config(path := self._lifecycle.config_path)
            field = "coordinators" if name in config.coordinators else "peers"
            if name not in (addresses := getattr(config, field)):
                raise ValueError(f"{config.name} has no peer {name!r}")
            changes = {field: addresses | {name: address}}
            write_config(path, msgspec.structs.replace(config, **changes))
            self._transport.addresses.set_address(name, address)
        except (ValueError, OSError) as error:
            raise RpcError(str(error)) from error
        return await self._get_status(b"")

    async def _restart(self, payload: bytes) -> bytes:
        """`payload` is the MessagePack boolean `overrides_quorum`."""
        try:
            self.check_files()
            overrides_quorum = msgspec.msgpack.decode(payload, type=bool)
            executable = await asyncio.to_thread(take_next_interpreter, self._lifecycle.config_path)
            self._lifecycle.request_restart(overrides_quorum, executable)
        except (ValueError, OSError) as error:
            raise RpcError(f"{self._config.name} was not restarted: {error}") from error
        return await self._get_status(b"")


def list_budget_samples(amounts: dict[str, int], labels: dict[str, str]) -> Iterable[Sample]:
    """`amounts` has the keys "total", "charged" and "reserved"."""
    for name, amount in amounts.items():
        yield Sample(f"budget_{name}", float(format_amount(amount)), labels)
