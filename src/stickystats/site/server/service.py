"""A site replica's process: the consensus host, the draw workers and the background tasks."""

import asyncio
import logging
from contextlib import ExitStack
from functools import partial

from stickystats.consensus.interface import Group
from stickystats.runtime.config import NodeConfig
from stickystats.runtime.genesis import read_genesis
from stickystats.runtime.host import Host
from stickystats.runtime.memory import enlarge_young_generation, trim_heap_periodically
from stickystats.runtime.net.transport import Transport
from stickystats.runtime.operations import Lifecycle, OperationsServer
from stickystats.site.commit.jobs import DrawJob
from stickystats.site.commit.participant import Participant
from stickystats.site.server.backup_marker import (
    read_backup_marker,
    read_join_rollback_id,
)
from stickystats.site.server.check_workers import CheckWorkers
from stickystats.site.server.health import SiteHealth
from stickystats.site.server.keys_file import check_keys_file, load_keys
from stickystats.site.server.replica import SiteReplica
from stickystats.site.server.sources.drift import DriftMonitor
from stickystats.site.server.sources.source_checks import SourceChecks
from stickystats.site.server.sources.source_routes import SourceRoutes
from stickystats.site.server.steward.audit_server import AuditServer
from stickystats.site.server.steward.code_lookup import register_code_lookup
from stickystats.site.server.steward.history_server import HistoryServer
from stickystats.site.server.steward.key_replacement import KeyReplacement
from stickystats.site.server.steward.steward_server import StewardServer
from stickystats.site.server.steward.unconfirmed_changes import read_unconfirmed_events
from stickystats.site.server.storage.builds import BuildRecords
from stickystats.site.server.storage.memory_limit import sample_memory_limit_bytes
from stickystats.site.server.storage.store_sync import StoreSync
from stickystats.site.server.storage.stores import StoreDirectory
from stickystats.site.server.storage.uploads import UploadReceiver
from stickystats.site.server.workers import DrawWorkers
from stickystats.site.state.commands import decode_genesis
from stickystats.site.state.logical_view import create_logical_view
from stickystats.store.vocabulary.directory import VocabularyDirectory
from stickystats.vocabulary_sync import VocabularySync

logger = logging.getLogger(__name__)


async def run_site(config: NodeConfig, lifecycle: Lifecycle) -> None:
    """Run one site replica until cancelled. An exception in any of its tasks ends it."""
    enlarge_young_generation()
    transport = Transport(config)
    cleanup = ExitStack()
    try:
        async with asyncio.TaskGroup() as task_group:
            # A cancellation reaches the host first, so jobs run while it hands over leadership.
            await _start_services(config, lifecycle, transport, cleanup, task_group).run()
    except ExceptionGroup as errors:
        for error in errors.exceptions[1:]:
            logger.error("another task failed", exc_info=error)
        raise errors.exceptions[0] from errors.exceptions[0].__cause__
    finally:
        transport.close()
        cleanup.close()


def _start_services(
    config: NodeConfig,
    lifecycle: Lifecycle,
    transport: Transport,
    cleanup: ExitStack,
    task_group: asyncio.TaskGroup,
) -> Host[Participant]:
    keys = load_keys(config)
    genesis = decode_genesis(read_genesis(config.genesis_file))
    host_names = transport.addresses.hosts

    def start_job(job: DrawJob) -> None:
        drift_monitor.begin_job(job)
        workers.start_job(job)

    def create_participant(group: Group) -> Participant:
        return Participant(
            group,
            config.group,
            keys,
            genesis,
            start_job,
            SiteReplica.get_time_ms,
            config.fault_rate,
        )

    stores = StoreDirectory(
        config.data_directory, sample_memory_limit_bytes(config.store_memory_mib)
    )
    stores.check_formats()
    host = Host(
        config,
        transport,
        create_participant,
        overrides_quorum=lifecycle.overrides_quorum,
        create_migration=lifecycle.create_migration,
    )
    host.application.backup_chain_hash = read_backup_marker(config.data_directory)
    host.application.may_have_lost_ledger = True  # A copy of its directory may have run elsewhere.
    host.application.join_rollback_id = read_join_rollback_id(lifecycle.config_path.parent)
    host.application.unconfirmed_events = read_unconfirmed_events(config.authority_file.parent)
    replica = SiteReplica(host)
    host.comparison.view = create_logical_view(lambda: replica.machine)
    stores.discard_idle_uploads(idle_timeout_s=0)
    peers = {
        name: partial(transport.call_replica, name) for name in config.peers if name != config.name
    }
    uploads = UploadReceiver(replica, stores, config.data_directory)
    store_sync = StoreSync(replica, stores, uploads, peers, task_group)
    host.is_ready = store_sync.can_lead
    source_checks = SourceChecks(replica, host_names[config.name], config.data_directory)
    routes = SourceRoutes(host_names, peers)
    routes.register_methods(transport)
    drift_monitor = DriftMonitor(
        replica, config.name, host_names, store_sync.copies, routes, source_checks, task_group
    )
    confirmation = drift_monitor.confirmation
    workers = DrawWorkers(
        replica,
        stores,
        store_sync,
        confirmation.finish_job,
        task_group,
        keys.noise_key,
        config.event_threads,
    )
    check_workers = CheckWorkers(replica, host.application.checks, task_group)
    host.application.checks.start_job = check_workers.start_job
    cleanup.callback(workers.close)
    cleanup.callback(drift_monitor.close)
    store_sync.register_methods(transport)
    source_checks.register_methods(transport)
    build_records = BuildRecords(config.data_directory)
    build_records.register_methods(transport)
    for peer in peers.values():
        task_group.create_task(build_records.copy_records(peer))
    AuditServer(replica).register_methods(transport)
    key_replacement = KeyReplacement(replica, config.name, peers)
    key_replacement.register_methods(transport)
    StewardServer(replica, store_sync, drift_monitor, key_replacement).register_methods(transport)
    HistoryServer(replica).register_methods(transport)
    register_code_lookup(transport, VocabularyDirectory(config.data_directory))
    health = SiteHealth(
        replica, transport, store_sync.copies, confirmation, store_sync.migration_statuses, workers
    )
    host.application.find_blocked_datasets = health.find_blocked_datasets
    operations = OperationsServer(config, host, transport, health, lifecycle, health.get_details)
    drift_monitor.request_check()
    operations.check_files = partial(check_keys_file, config, keys)
    vocabulary_sync = VocabularySync(
        config,
        transport,
        lambda: replica.machine.state.datasets,
        lambda: replica.machine.state.list_used_schemas(),
    )
    operations.list_vocabulary_problems = vocabulary_sync.list_problems
    operations.list_pending_vocabularies = vocabulary_sync.list_pending_digests
    task_group.create_task(vocabulary_sync.run())
    task_group.create_task(operations.log_problems())
    task_group.create_task(store_sync.run())
    task_group.create_task(source_checks.run())
    task_group.create_task(check_workers.run())
    task_group.create_task(workers.run())
    task_group.create_task(trim_heap_periodically())
    return host
