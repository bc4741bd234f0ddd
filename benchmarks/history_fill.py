"""Appends releases to a stopped network through its state machines, without sockets or a log.

Every step of a release is production code: canonical form, validation, scan, noise, seal, assembly,
both ledgers, the audit chain and checkpoints. Each cohort is scanned once and released at several
privacy costs, which the timed traffic never uses.
"""

import fcntl
import json
import os
import shutil
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing
from functools import cache
from hashlib import sha256
from pathlib import Path
from typing import Any, NamedTuple

from msgspec.structs import replace

from benchmarks.report import log
from benchmarks.traffic import DATASET, Traffic
from benchmarks.workers import create_pool
from stickystats.cluster.monitoring.status import list_nodes
from stickystats.consensus.machine import Machine
from stickystats.consensus.messages import Entry
from stickystats.consensus.settings import Settings
from stickystats.consensus.storage.overlay import Overlay
from stickystats.coordinator.commit.signatures import Signer
from stickystats.coordinator.server.canonicalization import canonicalize_body
from stickystats.coordinator.state.commands import (
    Admit,
    Publish,
    RecordVotes,
    Submission,
    decode_genesis,
)
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.privacy.noise import sample_noise
from stickystats.protocol.document import AssemblyJob, assemble_document, expand_document
from stickystats.protocol.keys import decode_site_keys
from stickystats.protocol.messages import DecisionRecord, Prepare, ReleaseRequest
from stickystats.protocol.seal import Sealer, SiteValues, open_replies
from stickystats.protocol.state_format import encode_state
from stickystats.query.identity import get_release_id
from stickystats.query.request import Pooling
from stickystats.runtime.genesis import read_genesis
from stickystats.runtime.records.database import DATABASE_NAME, RecordDatabase
from stickystats.site.commit.sources.store_copies import StoreKey
from stickystats.site.commit.votes.requests import RequestValidator
from stickystats.site.server.storage.stores import StoreDirectory
from stickystats.site.state.commands import AttemptBatch, CommitAttempt, PrepareAttempt
from stickystats.site.state.machine import SiteMachine

COHORTS_PER_JOB = 250
COSTS = [f"0.0{digits}" for digits in (11, 13, 17, 19, 23, 29, 31, 37)]
MAX_QUEUED_SITE_JOBS = 4


class Sample(NamedTuple):
    """A saved release: its request, and the SHA-256 of its document."""

    body: bytes
    digest: bytes


class _Release(NamedTuple):
    sample: Sample
    release_id: bytes
    command: Admit
    prepares: list[PrepareAttempt]  # In roster order, with attempt number 0.
    document: bytes


class OfflineGroup:
    """The checkpoint of a group's first replica, and the application of `consensus.Machine`."""

    def __init__(self, cluster_directory: Path, group: str) -> None:
        self._configs = [node.config for node in list_nodes(cluster_directory / group)]
        self.config = self._configs[0]
        directory = self.config.data_directory
        self.database = RecordDatabase(directory, directory / "damaged", lambda _: None)
        self._overlay = Overlay(self.database)
        self._replicated = Machine(self, self._overlay, Settings().max_protocol_version)
        self._replicated.restore_checkpoint(self.database.open())

    def restore(self, state: bytes) -> None:
        self.machine: Any
        if self.config.role == "coordinator":
            self.machine = CoordinatorMachine(self._overlay, state, self)
        else:
            self.keys = decode_site_keys(self.config.keys_file.read_bytes())
            self.machine = SiteMachine(self.config.group, self.keys, self._overlay, state)

    def serialize(self) -> bytes:
        return encode_state(self.machine.state)

    def apply(self, _: bytes) -> None:
        self.machine.apply(self._entry)

    def on_reserved(self, _: object) -> None: ...

    def on_closed(self, _: object) -> None: ...

    def apply_entry(self, entry: object) -> None:
        self._entry = entry
        self._replicated.apply_entry(Entry(self._replicated.applied_term, b""))
        if self._overlay.size_bytes >= Settings().max_overlay_bytes:
            self._write_checkpoint()

    def finish(self) -> None:
        """Write a last checkpoint, and copy it to the other replicas."""
        self._write_checkpoint()
        self.database.close()
        for config in self._configs[1:]:
            for path in config.data_directory.glob(f"{DATABASE_NAME}*"):
                path.unlink()
            shutil.copy(self.config.data_directory / DATABASE_NAME, config.data_directory)

    def _write_checkpoint(self) -> None:
        checkpoint = self._replicated.create_checkpoint(origin_names=frozenset())
        self.database.write_checkpoint(checkpoint, self._overlay.freeze_rows())
        self._overlay.release_frozen_rows()


class _SiteWorker:
    def __init__(self, cluster_directory: Path, name: str, roster: Any, snapshot: str) -> None:
        group = OfflineGroup(cluster_directory, name)
        self._dataset = group.machine.state.datasets[DATASET]
        self._snapshot, self._noise_key = self._dataset.snapshots[snapshot], group.keys.noise_key
        self._validator = RequestValidator(name, lambda _: roster)
        self._sealer = Sealer(roster, name, group.keys)
        self._stores = StoreDirectory(group.config.data_directory)
        self._store_key = StoreKey(DATASET, snapshot, self._snapshot.fingerprint)
        group.database.close()

    def draw_release(self, call: Prepare, true_values: list[Any]) -> tuple[PrepareAttempt, bytes]:
        """Return the log entry and the sealed reply. An empty `true_values` is filled by a scan."""
        entry, statistics = self._validator.create_entry(
            self._dataset, call, call.requests[0], _get_time_ms()
        )
        if not true_values:
            with self._stores.acquire(self._store_key) as store:
                true_values += store.evaluate(statistics)
        draws = []
        for draw, statistic, values in zip(entry.draws, statistics, true_values, strict=True):
            noise = sample_noise(
                *(self._noise_key, draw.draw_id, self._snapshot.fingerprint),
                *(statistic.cost, statistic.sensitivity, statistic.value_count),
            )
            draws.append(replace(draw, values=(values.ravel() + noise).astype("<i8").tobytes()))
        values = b"".join(draw.values for draw in draws)
        release = SiteValues(entry.release_id, entry.snapshot, self._snapshot.as_of, values)
        reply = self._sealer.seal_batch([release])
        return replace(entry, draws=tuple(draws)), reply


class _Producer:
    def __init__(self, cluster_directory: Path) -> None:
        coordinator = OfflineGroup(cluster_directory, "coordinator")
        machine = coordinator.machine
        self._dataset = machine.state.datasets[DATASET]
        self._analysts = sorted(machine.state.analysts)
        self._network = machine.archive.get_network(self._dataset.network_snapshot_id)
        self._roster = machine.archive.get_roster(self._network.record.roster_id)
        coordinator.database.close()
        self._sites = [
            _SiteWorker(cluster_directory, name, self._roster, snapshot)
            for name, snapshot in self._network.snapshots_by_site.items()
        ]
        self._traffic = Traffic(0, len(self._analysts))

    def create_releases(self, seed: int, shapes: Sequence[str], cost_count: int) -> list[_Release]:
        self._traffic.random.seed(f"history {seed}")
        requests = self._traffic.generate_requests(COHORTS_PER_JOB, shapes)
        true_values = [[[] for _ in self._sites] for _ in requests]
        return [
            self._create_release(request, cost, site_values)
            for cost in COSTS[:cost_count]
            for request, site_values in zip(requests, true_values, strict=True)
        ]

    def _create_release(self, request: Any, cost: str, true_values: list[list[Any]]) -> _Release:
        fields, record = json.loads(request.body), self._network.record
        for statistic in fields["statistics"]:
            statistic.pop("epsilon", None)
            statistic["rho"] = cost
        body, analyst = json.dumps(fields).encode(), self._analysts[request.analyst_index]
        pooling = Pooling(self._dataset.unit, len(self._sites))
        canonical = canonicalize_body(body, self._dataset.schemas[-1], pooling)
        definitions, purpose = canonical.definitions, canonical.purpose
        network_id = self._dataset.network_snapshot_id
        release_id = get_release_id(network_id, canonical.statistic_ids)
        encoded = self._network.encoded
        call = Prepare(
            DATASET, 0, (ReleaseRequest(0, release_id, encoded, definitions, analyst, purpose),)
        )
        draws = map(_SiteWorker.draw_release, self._sites, [call] * len(self._sites), true_values)
        prepares, replies = map(list, zip(*draws, strict=True))
        document = assemble_document(
            AssemblyJob(
                *(release_id, self._roster, network_id, list(record.snapshots)),
                *(list(record.as_of), list(definitions)),
                open_replies(self._roster, [release_id], replies)[0],
            )
        )
        # The client sends an idempotency key with each request.
        command = Admit(
            *(analyst, DATASET, None, record.schema_version, definitions, canonical.costs),
            *(purpose, os.urandom(16).hex()),
        )
        sample = Sample(body, sha256(expand_document(document)).digest())
        return _Release(sample, release_id, command, prepares, document)


@cache
def _open_once(create: Callable[..., Any], cluster_directory: Path, *arguments: str) -> Any:
    """Call `create` under a lock: the last connection to close a database deletes its WAL."""
    with (cluster_directory / "fill.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        return create(cluster_directory, *arguments)


def _get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def _create_releases(cluster_directory: Path, *arguments: Any) -> list[_Release]:
    return _open_once(_Producer, cluster_directory).create_releases(*arguments)


def _apply_at_site(
    cluster_directory: Path, name: str, entries: list[tuple[PrepareAttempt, DecisionRecord]]
) -> None:
    group = _open_once(OfflineGroup, cluster_directory, name)
    for entry, decision in entries:
        commit = CommitAttempt(entry.time_ms, DATASET, entry.attempt, decision)
        group.apply_entry(AttemptBatch(entry.time_ms, b"", (entry, commit)))


def _finish_site(cluster_directory: Path, name: str) -> None:
    _open_once(OfflineGroup, cluster_directory, name).finish()


def _generate_batches(
    directory: Path, first_seed: int, shapes: Sequence[str], cost_count: int, worker_count: int
) -> Iterator[list[_Release]]:
    with create_pool(worker_count) as pool:
        futures: deque[Any] = deque()
        try:
            for seed in range(first_seed, 1 << 62):
                futures.append(pool.submit(_create_releases, directory, seed, shapes, cost_count))
                if len(futures) > 2 * worker_count:
                    yield futures.popleft().result()
        finally:
            pool.shutdown(cancel_futures=True)


def _publish_release(
    coordinator: OfflineGroup, origin: bytes, release: _Release
) -> DecisionRecord | None:
    """Return the decision, or None if the release was already saved."""
    state = coordinator.machine.state
    sequence = state.sessions[origin].floor + 1 if origin in state.sessions else 1
    coordinator.apply_entry(Submission(origin, sequence, sequence, _get_time_ms(), release.command))
    if (request := state.requests.get(release.release_id)) is None:
        return None
    votes = ((release.release_id, request.attempt, b""),)
    coordinator.apply_entry(RecordVotes(b"", state.log_sequence, _get_time_ms(), {}, votes))
    coordinator.apply_entry(Publish(release.release_id, request.attempt, {}, release.document))
    assert request.decision is not None and release.release_id not in state.requests
    return request.decision


def fill_history(
    directory: Path, release_count: int, shapes: Sequence[str], cost_count: int, worker_count: int
) -> Iterator[Sample]:
    """Yield each release added, until the cluster in `directory` has `release_count`.

    The replicas must be stopped, and their checkpoints must hold their whole logs.
    """
    coordinator, origin = OfflineGroup(directory, "coordinator"), os.urandom(16)
    state = coordinator.machine.state
    signer = Signer(decode_genesis(read_genesis(coordinator.config.genesis_file)))
    network = coordinator.machine.archive.get_network(state.datasets[DATASET].network_snapshot_id)
    with ExitStack() as stack:
        pools = {name: stack.enter_context(create_pool(1)) for name in network.record.sites}
        batches = _generate_batches(
            directory, state.catalogue_size, shapes, cost_count, worker_count
        )
        futures: deque[Any] = deque()
        stack.enter_context(closing(batches))
        while (previous_size := state.catalogue_size) < release_count:
            published = []
            for release in next(batches)[: release_count - previous_size]:
                if decision := _publish_release(coordinator, origin, release):
                    published.append((signer.sign_decision(decision), release.prepares))
                    yield release.sample
            for index, (name, pool) in enumerate(pools.items()):
                entries = [
                    (replace(prepares[index], attempt=item.attempt, floor=item.attempt), item)
                    for item, prepares in published
                ]
                futures.append(pool.submit(_apply_at_site, directory, name, entries))
            while len(futures) > MAX_QUEUED_SITE_JOBS * len(pools):
                futures.popleft().result()
            if state.catalogue_size // 100_000 > previous_size // 100_000:
                log(f"filled {state.catalogue_size} releases")
        futures += [pool.submit(_finish_site, directory, name) for name, pool in pools.items()]
        coordinator.finish()
        for future in futures:
            future.result()
