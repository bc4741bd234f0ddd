"""A Prometheus exporter. It asks each replica over its authenticated group port at every scrape.

So a replica opens no further port, imports no metrics library, and does nothing between scrapes.
"""

import asyncio
import os
from collections.abc import Iterable, Sequence
from pathlib import Path
from socketserver import BaseServer

import msgspec
from prometheus_client import CollectorRegistry, Metric, generate_latest, make_wsgi_app
from prometheus_client.registry import Collector

from stickystats.cluster.monitoring.status import (
    Node,
    StatusClient,
    list_members,
    list_replica_credentials,
)
from stickystats.cluster.monitoring.wsgi_server import ServerCredentials, start_server
from stickystats.runtime.config import is_loopback, parse_address
from stickystats.runtime.net.rpc import RpcError
from stickystats.runtime.operations import Sample

PREFIX = "stickystats_"
GAUGES = {
    "up": "Whether the replica answered this scrape.",
    "is_leader": "Whether the replica leads its group.",
    "is_recovering": "Whether the replica's disk is not trusted yet.",
    "has_leader": "Whether the replica knows a leader, and its state is not disputed.",
    "replica_score_seconds": "The delay if `scored_replica` led, when work was last open.",
    "build_info": "Always 1. `version` is that of the package that the replica runs.",
    "protocol_version": "The protocol version that the replica's group has logged.",
    "max_protocol_version": "The latest protocol version that the replica supports.",
    "term": "The replica's consensus term.",
    "commit_index": "The last log entry known to be committed.",
    "applied_index": "The last log entry applied.",
    "start_time_seconds": "When the replica started, as Unix time.",
    "last_backup_time_seconds": "When `backup create` last used this replica, as Unix time, or 0.",
    "problems": "The problems that `cluster status` lists for the replica.",
    "disk_free_bytes": "The free space of the data directory's disk, rounded down to 16 MiB.",
    "disk_size_bytes": "The size of the data directory's disk.",
    "is_disk_full": "Whether the replica's free space is below the reserve.",
    "is_group_disk_full": "Whether no majority has space, so the group accepts no new release.",
    "peer_connections": "Connections between this replica and replicas of other groups.",
    "certificate_expiry_time_seconds": "When a certificate in use expires, as Unix time.",
    "budget_total": "A site's budget, in `unit`.",
    "budget_charged": "The charged part of a site's budget.",
    "budget_reserved": "The part of a site's budget that open releases hold.",
    "is_rolled_back": "Whether the site has stopped until its ledger is restored.",
    "ledger_sequence": "The length of the site's audit chain.",
    "missing_stores": "Snapshots of which the site replica has no verified store.",
    "is_drifted": "Whether the sources of the current snapshot changed.",
    "skipped_source_hosts": "Hosts that are down, and whose source files releases do not check.",
    "is_paused": "Whether the steward has paused the dataset.",
    "pending_offers": "Offers that await the steward's approval, at the site's leader.",
    "is_excluded": "Whether no roster lists the site, although its dataset is not paused.",
    "roster_awaited_sites": "Sites whose approval or snapshot the proposed roster waits for.",
    "roster_excluded_sites": "Sites that could serve the dataset, but are in no roster of it.",
    "pending_releases": "Accepted releases that are not finished.",
    "catalogue_entries": "Saved releases, and charges recorded without a release.",
    "site_protocol_version": "The protocol version that the site last reported.",
    "site_is_up": "Whether the coordinator's leader hears from a serving leader of the site.",
    "site_state": "Always 1. `state` is `serving`, or why the site answers no new request.",
    "site_commit_round_trip_seconds": "The smoothed round trip of a commit call to the site.",
}
COUNTERS = {
    "assembled_documents": "Documents that the coordinator replica assembled.",
    "computed_draws": "Draws that the site replica computed, as the leader or for it.",
    "site_calls": "Calls to single sites in this term of leadership, without resends.",
    "site_call_resends": "Calls and probes that followed an error or a timeout.",
    "elections": "Elections that the replica started.",
    "state_transfers": "Checkpoints that the replica installed from a leader.",
    "http_responses": "Responses of the API. Status 499: the client closed the connection.",
}
HISTOGRAMS = {"http_duration_seconds": "The duration of API requests, long-polls included."}


class ReplicaCollector(Collector):
    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def collect(self) -> Iterable[Metric]:
        definitions = {"gauge": GAUGES, "counter": COUNTERS, "histogram": HISTOGRAMS}
        metrics = {
            name: Metric(PREFIX + name, description, metric_type)
            for metric_type, descriptions in definitions.items()
            for name, description in descriptions.items()
        }
        nodes = list_members(self._directory)
        for node, samples in zip(nodes, asyncio.run(_fetch_samples(nodes)), strict=True):
            identity = {"group": node.config.group, "replica": node.name}
            for name, value, labels in samples:
                # During an upgrade, a replica may report a metric that this version lacks.
                if metric := metrics.get(name) or metrics.get(name.rpartition("_")[0]):
                    metric.add_sample(PREFIX + name, identity | labels, value)
        return [metric for metric in metrics.values() if metric.samples]


def format_metrics(directory: Path) -> str:
    """Return one scrape of the replicas under `directory`, in the Prometheus text format."""
    return generate_latest(_create_registry(directory)).decode()


def start_exporter(
    directory: Path, address: str, credentials: ServerCredentials | None
) -> BaseServer:
    """Serve scrapes on a thread. An address that is not loopback requires `credentials`."""
    host, port = parse_address(address)
    if credentials is None and not is_loopback(host):
        raise ValueError(
            f"{host} is not loopback; set --certificate, --key and --client-authority, "
            "so that only your Prometheus server can read the metrics"
        )
    application = make_wsgi_app(_create_registry(directory))
    try:
        return start_server(application, host, port, credentials)
    except OSError as error:
        raise ValueError(f"cannot listen on {address}: {error.strerror}") from error


def _create_registry(directory: Path) -> CollectorRegistry:
    list_members(directory)  # Fails now, not at the first scrape, if there is no replica.
    registry = CollectorRegistry()
    registry.register(ReplicaCollector(directory))
    return registry


async def _fetch_samples(nodes: Sequence[Node]) -> list[list[Sample]]:
    async def fetch_replica_samples(node: Node) -> list[Sample]:
        try:
            samples = msgspec.convert(await client.call(node, "metrics"), list[Sample])
        except RpcError:
            return [Sample("up", 0)]
        # The exporter on a remote replica's own machine reports its other samples.
        # Unlike `is_present`, this does not fail the scrape if one replica's disk has failed.
        return [Sample("up", 1), *(samples if os.path.exists(node.config_path) else ())]

    async with StatusClient(list_replica_credentials(nodes)) as client:
        client.prepare_clients(nodes)
        return await asyncio.gather(*map(fetch_replica_samples, nodes))
