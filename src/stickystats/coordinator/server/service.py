"""One coordinator replica as a process: consensus host, transport, workers and HTTP API."""

import asyncio
import logging
import os
import sys
from collections.abc import Coroutine, Sequence
from contextlib import closing
from functools import partial
from typing import Any

import msgspec
from aiohttp import web

from stickystats.consensus.interface import Group
from stickystats.coordinator.api.access_log import log_operator_command
from stickystats.coordinator.api.backend import Backend, get_time_ms
from stickystats.coordinator.api.cache import clear_idle_caches
from stickystats.coordinator.api.front_end.process import run_front_end
from stickystats.coordinator.api.front_end.server import bind_api_sockets
from stickystats.coordinator.api.indexing import CatalogueIndex
from stickystats.coordinator.api.responses import Problem
from stickystats.coordinator.api.router import Router
from stickystats.coordinator.commit.coordinator import Coordinator
from stickystats.coordinator.server.assembly import Assembler
from stickystats.coordinator.server.fork_server import ForkServer
from stickystats.coordinator.server.front_ends import FrontEnds
from stickystats.coordinator.server.health import CoordinatorHealth
from stickystats.coordinator.server.membership import MembershipServer
from stickystats.coordinator.server.replica_origins import ReplicaOrigins
from stickystats.coordinator.server.restored_token import confirm_restored_token
from stickystats.coordinator.state.commands import (
    SUBMIT_METHOD,
    Admit,
    Call,
    Command,
    decode_genesis,
)
from stickystats.coordinator.state.logical_view import create_logical_view
from stickystats.coordinator.state.registry.schemas import list_used_schemas
from stickystats.runtime.config import NodeConfig
from stickystats.runtime.genesis import read_genesis
from stickystats.runtime.host import Host
from stickystats.runtime.memory import (
    enlarge_young_generation,
    retain_freed_memory,
    trim_heap_periodically,
)
from stickystats.runtime.net.rpc import NotLeader, RpcError
from stickystats.runtime.net.transport import Transport
from stickystats.runtime.operations import Lifecycle, OperationsServer
from stickystats.runtime.pool import WorkerPool, get_core_count
from stickystats.store.vocabulary.directory import VocabularyDirectory
from stickystats.vocabulary_sync import VocabularySync

logger = logging.getLogger(__name__)

MAINTENANCE_INTERVAL_S = 0.5
ORIGIN_SIZE_BYTES = 16
SKIPPED_SITES_MESSAGE = (
    "the coordinator has rebooted, and has no report from {sites} to show that it lost no charge "
    "or revocation; if its disks are current, run `stickystats network confirm-sites` first"
)
SKIPPED_SITES_AFTER_ROLLBACK_MESSAGE = (
    "the coordinator was rolled back, and has no report from {sites}, which can hold the only "
    "record of a lost revocation; run `stickystats network confirm-sites` first, and repeat the "
    "revocations and replacements of tokens since the time of its disks"
)

_decode_command = msgspec.msgpack.Decoder(tuple[Command, Call]).decode


class CoordinatorService:
    def __init__(self, config: NodeConfig, lifecycle: Lifecycle, fork_server: ForkServer) -> None:
        self._lifecycle = lifecycle
        self._fork_server = fork_server
        self._config = config
        self._failure: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._tasks: dict[asyncio.Task[None], None] = {}  # In order of creation.
        self._pool = WorkerPool(fork_server, get_core_count())
        # No analyst's job, however heavy, delays a document.
        self._assembly_pool = WorkerPool(fork_server, get_core_count())
        self._transport = Transport(config)
        self._assembler = Assembler(self._assembly_pool)
        self._host = Host(
            config,
            self._transport,
            self._create_coordinator,
            overrides_quorum=lifecycle.overrides_quorum,
            create_migration=lifecycle.create_migration,
        )
        self._host.comparison.view = create_logical_view(lambda: self._host.application.machine)
        self._health = CoordinatorHealth(self._host, self._assembler)
        self._operations = OperationsServer(
            config, self._host, self._transport, self._health, lifecycle, self._health.get_details
        )
        self._transport.on_version_mismatch = self._health.record_version_mismatch
        self._backend = Backend(config.name, self._host)
        self._membership = MembershipServer(self._backend, self._transport)
        self._vocabulary_sync = VocabularySync(
            config,
            self._transport,
            lambda: self._host.application.machine.state.datasets,
            lambda: list_used_schemas(self._host.application.machine.state),
        )
        self._operations.list_vocabulary_problems = self._vocabulary_sync.list_problems
        self._operations.list_pending_vocabularies = self._vocabulary_sync.list_pending_digests
        self._transport.register_method(SUBMIT_METHOD, self._submit_operator_command)

    async def run(self, extra_routes: Sequence[web.RouteDef] = ()) -> None:
        """Serve until cancelled. The first exception of any task ends the replica."""
        retain_freed_memory()
        enlarge_young_generation()
        index = CatalogueIndex(self._backend, self._pool, self._config.data_directory)
        get_vocabulary = VocabularyDirectory(self._config.data_directory).get_vocabulary
        router = Router(self._backend, self._transport, self._pool, index, get_vocabulary)
        origins = ReplicaOrigins(self._config, self._transport)
        front_ends = FrontEnds(
            self._fork_server, router, origins.get_origins, self._health.record_responses
        )
        front_end_main = partial(run_front_end, self._config, list(router.routes), extra_routes)
        servers = bind_api_sockets(self._config)
        # It is cancelled first, because its handlers read the host's records.
        self._start_task(front_ends.run(front_end_main, servers, self._pool.core_count))
        self._start_task(confirm_restored_token(self._backend, self._config.data_directory))
        self._start_task(self._host.run())
        self._start_task(self._operations.log_problems())
        self._start_task(self._run_maintenance())
        self._start_task(index.run())
        self._start_task(self._vocabulary_sync.run())
        self._start_task(origins.run())
        self._start_task(clear_idle_caches([router.releases.cache, router.expanded_bodies]))
        self._start_task(trim_heap_periodically())
        try:
            await self._failure
        finally:
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)
            self._pool.close()
            self._assembly_pool.close()

    def _create_coordinator(self, group: Group) -> Coordinator:
        def update_site_authorities() -> None:
            self._membership.update_authorities()

        coordinator = Coordinator(
            group,
            os.urandom(ORIGIN_SIZE_BYTES),
            decode_genesis(read_genesis(self._config.genesis_file)),
            lambda job: self._start_task(
                self._assembler.assemble_batch(job, self._finish_assembly)
            ),
            get_time_ms,
        )
        # Deferred, because closing a connection calls back into the coordinator.
        loop = asyncio.get_running_loop()
        coordinator.on_registry_change = lambda: loop.call_soon(update_site_authorities)
        return coordinator

    async def _submit_operator_command(self, payload: bytes) -> bytes:
        command, call = _decode_command(payload)
        if isinstance(command, Admit):
            raise RpcError("a release is requested through the HTTP API, which validates it")
        try:
            await self._backend.wait_for_read_barrier()
            if self._host.application.machine.list_skipped_sites(command):
                await self._backend.wait_for_revocations()
            if sites := ", ".join(self._host.application.machine.list_skipped_sites(command)):
                check = self._host.application.machine.state.get_open_check()
                if check is not None and check.has_rollback_id:
                    raise RpcError(SKIPPED_SITES_AFTER_ROLLBACK_MESSAGE.format(sites=sites))
                raise RpcError(SKIPPED_SITES_MESSAGE.format(sites=sites))
            outcome = await self._backend.submit_command(command, call)
        except Problem as problem:
            raise NotLeader(problem.detail) from None
        if outcome.refusal is not None:
            raise RpcError(outcome.refusal.detail)
        log_operator_command(command)
        return b""

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks[task] = None
        task.add_done_callback(self._finish_task)

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        del self._tasks[task]
        if not task.cancelled() and (error := task.exception()) and not self._failure.done():
            self._failure.set_exception(error)

    def _finish_assembly(self, call_id: bytes, documents: dict[int, bytes]) -> None:
        self._host.deliver_input(self._host.application.finish_assembly, call_id, documents)

    async def _run_maintenance(self) -> None:
        while True:
            await asyncio.sleep(MAINTENANCE_INTERVAL_S)
            await self._backend.check_long_polls()
            self._pool.stop_idle_workers()
            self._assembly_pool.stop_idle_workers()
            if not self._fork_server.is_running():
                logger.error("the fork server died or hangs; only a restart can replace it")
                return self._lifecycle.request_restart(False, sys.executable)


async def run_coordinator(
    config: NodeConfig, lifecycle: Lifecycle, extra_routes: Sequence[web.RouteDef] = ()
) -> None:
    with closing(ForkServer()) as fork_server:
        await CoordinatorService(config, lifecycle, fork_server).run(extra_routes)
