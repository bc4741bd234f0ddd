"""Collects the documents of unpublished releases, once all of their sites are connected.

The sites seal their saved values again, so a document needs no rows, no vote and no charge. A site
that has yet to commit first asks about its attempt. One whose own rollback lost the values first
computes them again, and votes. None of this is replicated, so a new leader starts again.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from itertools import islice

from msgspec.structs import replace

from stickystats.consensus.interface import Peer
from stickystats.coordinator.commit.assembly.assignment import OrderedRelease, create_assembly_job
from stickystats.coordinator.recovery.repair.run import LeaderServices, RepairRun, create_run_id
from stickystats.coordinator.recovery.repair.tasks import Task, run_pipeline
from stickystats.coordinator.state.archive import CatalogueEntry, Network, Unpublished
from stickystats.coordinator.state.commands import AbandonDocuments, SaveDocuments
from stickystats.coordinator.state.model import describe_sites
from stickystats.protocol import repair_messages as recovery
from stickystats.protocol.messages import Refusal
from stickystats.query.identity import get_statistic_id
from stickystats.query.statistics.codec import decode_without_filter

TICK_MS = 100.0
MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS = 1000.0, 300_000.0  # It doubles while nothing changes.
WINDOW_RELEASE_COUNT = 1024
MAX_BATCH_BYTES = 800_000  # Of definitions and values. A batch ends with the one that reaches it.
MAX_CONCURRENT_BATCHES = 4  # That are being sealed or assembled.
MAX_ASSEMBLY_COUNT = 3  # Per batch. A worker can fail, but a faulty site must not block the run.
ASSEMBLY_FAILURE = "a coordinator's worker has failed, or a site's reply is invalid"
REPEAT_TIMEOUT_MS = 300_000.0  # Then the next run continues.
BLOCKED_REPEAT_TIMEOUT_MS = 10_000.0  # If the site cannot read the dataset.


@dataclass(slots=True, eq=False)
class _Release:
    entry: CatalogueEntry
    network: Network
    query: recovery.CommittedRelease
    vote_signatures: bytes
    document: bytes = b""
    refusal: Refusal | None = None  # If it can never have a document.

    def get_size_bytes(self) -> int:
        definitions = self.entry.definitions
        word_count = sum(decode_without_filter(item).word_count for item in definitions)
        value_bytes = 8 * word_count * len(self.network.record.sites)
        return sum(map(len, definitions)) + value_bytes + len(self.vote_signatures)


class DocumentCollector:
    """Lives for one term of leadership, for which `nonce` is unique."""

    def __init__(self, services: LeaderServices, nonce: bytes) -> None:
        self._services = services
        self._state, self._archive = services.machine.state, services.machine.archive
        self._nonce = nonce
        self._run_count = 0
        self._task: Task[None] | None = None
        self._conditions: object = None  # Of the latest run. Any change can let another succeed.
        self._retry_delay_ms = self._retry_ms = 0.0
        self._timeout_causes: dict[tuple[str, str], str] = {}  # In this run, by site and dataset.
        self._repeats_votes = True
        self._absent_sites: dict[bytes, str] = {}  # By roster id: one that was absent last time.
        self._catalogue_size = 0  # When the latest run started.
        self.run: RepairRun | None = None
        self.finished_run: RepairRun | None = None
        self.deadline_ms = math.inf

    def request_run(self) -> None:
        """Start another run, and forget `finished_run` until that has ended."""
        self.run = self._task = self.finished_run = self._conditions = None

    def add_documents(self, call_id: bytes, documents: dict[int, bytes]) -> None:
        if self.run is not None:
            self.run.add_documents(call_id, documents)

    def flush(self, now_ms: float) -> list[tuple[Peer, bytes]]:
        if self.run is None and not self._state.awaited_documents:
            self.deadline_ms = math.inf
            return []
        if self.run is None and (now_ms >= self.deadline_ms or self.deadline_ms == math.inf):
            self.deadline_ms = now_ms + TICK_MS
            self._start_run(now_ms)
        if (run := self.run) is None or self._task is None:
            return []
        run.now_ms, run.output, run.is_runnable = now_ms, [], False
        try:
            next(self._task)
        except StopIteration:
            self.run, self._task, self.finished_run = None, None, run
            self._retry_ms = now_ms + self._retry_delay_ms
        self.deadline_ms = now_ms if run.is_runnable else now_ms + TICK_MS
        return run.output

    def list_absent_sites(self, roster_id: bytes, now_ms: float) -> list[str]:
        sites = self._archive.get_roster(roster_id).site_names
        return [site for site in sites if self._is_site_absent(site, now_ms)]

    def _is_site_absent(self, site: str, now_ms: float) -> bool:
        is_up = self._services.get_link(site).is_up(now_ms)
        return not is_up or bool(self._state.select_suspended_sites([site]))

    def _is_roster_ready(self, roster_id: bytes, now_ms: float) -> bool:
        """A dropped site can stay away permanently, so a tick tests only that one."""
        if (site := self._absent_sites.get(roster_id)) and self._is_site_absent(site, now_ms):
            return False
        sites = self.list_absent_sites(roster_id, now_ms)
        self._absent_sites[roster_id] = min(sites, default="")
        return not sites

    def _start_run(self, now_ms: float) -> None:
        state, scan = self._state, self._archive.scan_awaited_documents
        ready_ids = [key for key in state.awaited_documents if self._is_roster_ready(key, now_ms)]
        event_count = sum(site.event_number for site in state.sites.values()) if ready_ids else 0
        conditions = (ready_ids, event_count)
        has_new_release = any(next(scan(key, self._catalogue_size), None) for key in ready_ids)
        self._repeats_votes = conditions != self._conditions
        if self._repeats_votes or has_new_release:
            self._retry_delay_ms = MIN_RETRY_DELAY_MS
        elif ready_ids and now_ms >= self._retry_ms:
            self._retry_delay_ms = min(2 * self._retry_delay_ms, MAX_RETRY_DELAY_MS)
        else:
            return
        self._conditions, self._catalogue_size = conditions, state.catalogue_size
        self._run_count, self._timeout_causes = self._run_count + 1, {}
        run_id = create_run_id("documents", self._nonce, self._run_count)
        self.run = RepairRun(self._services, run_id, now_ms)
        self._task = self._collect_documents(self.run, ready_ids)

    def _collect_documents(self, run: RepairRun, roster_ids: list[bytes]) -> Task[None]:
        for roster_id in roster_ids:
            start = self._state.awaited_documents.get(roster_id, 0)
            scan = self._archive.scan_awaited_documents
            while window := list(islice(scan(roster_id, start), WINDOW_RELEASE_COUNT)):
                start = window[-1][0] + 1
                batches = _split_batches([self._read_release(key) for _, key in window])
                yield from run_pipeline(
                    batches,
                    partial(self._add_documents, run),
                    partial(self._log_batch, run),
                    MAX_CONCURRENT_BATCHES,
                )

    def _read_release(self, release_id: bytes) -> _Release:
        release = self._archive.get_release(release_id)
        assert isinstance(release, Unpublished)
        entry = self._archive.get_catalogue_entry(release.number)
        network = self._archive.get_network(entry.network_snapshot_id)
        statistic_ids = tuple(map(get_statistic_id, entry.definitions))
        query = recovery.CommittedRelease(release_id, network.encoded, statistic_ids)
        return _Release(entry, network, query, release.vote_signatures)

    def _add_documents(self, run: RepairRun, batch: list[_Release]) -> Task[None]:
        sites, assembly_count = batch[0].network.record.sites, 0
        repeated_sites: set[str] = set()
        while batch:
            query = recovery.SealReleases(tuple(release.query for release in batch))
            answers = yield from run.query_sites(
                dict.fromkeys(sites, query), recovery.SealedReleases
            )
            if absent_sites := sorted(set(sites) - answers.keys()):
                cause = f"these sites must be connected and serving: {describe_sites(absent_sites)}"
                return run.add_problem(sites, cause, len(batch))
            failures = {site: it for site, it in answers.items() if it.unavailable_indexes}
            if failures.keys() - repeated_sites:
                for site in sorted(failures.keys() - repeated_sites):
                    yield from self._repeat_releases(run, batch, site)
                repeated_sites.update(failures)
                continue
            failed_indexes = {
                index: site
                for site, answer in failures.items()
                for index in answer.unavailable_indexes
                if index < len(batch)
            }
            for index, site in failed_indexes.items():
                is_uncommitted = index in answers[site].uncommitted_indexes
                self._report_failure(run, batch[index], site, is_uncommitted)
            if not failed_indexes:
                yield from self._assemble_documents(
                    run, batch, [answers[it].sealed for it in sites]
                )
                assembly_count += 1
            batch = [
                release
                for index, release in enumerate(batch)
                if not release.document and index not in failed_indexes
            ]
            if batch and assembly_count == MAX_ASSEMBLY_COUNT:
                return run.add_problem(sites, ASSEMBLY_FAILURE, len(batch))

    def _repeat_releases(self, run: RepairRun, batch: list[_Release], site: str) -> Task[None]:
        query = recovery.RepeatReleases(
            tuple(release.query for release in batch),
            {release.query.release_id: release.vote_signatures for release in batch},
            is_poll=not self._repeats_votes,
        )
        start_ms, dataset = run.now_ms, batch[0].entry.dataset
        while (yield from run.query_sites({site: query}, bool)).get(site):
            if self._check_repeat_timeout(site, dataset, run.now_ms - start_ms):
                return
            query = replace(query, is_poll=True)
            yield from run.wait_until(lambda: False, 1000 * recovery.POLL_INTERVAL_S)

    def _check_repeat_timeout(self, site: str, dataset: str, elapsed_ms: float) -> bool:
        """Record and return whether this run stops waiting for the site's repeats of `dataset`."""
        reason = self._services.get_link(site).blocked_datasets.get(dataset)
        is_blocked = reason not in (None, "budget_exhausted")  # A repeat costs nothing.
        if is_blocked and elapsed_ms >= BLOCKED_REPEAT_TIMEOUT_MS:
            cause = f"{site} cannot compute its lost values of {dataset!r} until {reason} ends"
            self._timeout_causes[site, dataset] = cause
        elif elapsed_ms >= REPEAT_TIMEOUT_MS:
            cause = f"{site} is still computing its lost values of {dataset!r}"
            self._timeout_causes[site, dataset] = cause
        return (site, dataset) in self._timeout_causes

    def _assemble_documents(
        self, run: RepairRun, batch: list[_Release], replies: list[bytes]
    ) -> Task[None]:
        releases = [
            OrderedRelease(it.query.release_id, it.entry.network_snapshot_id, it.entry.definitions)
            for it in batch
        ]
        jobs = [create_assembly_job(self._archive, release) for release in releases]
        documents = yield from run.assemble_documents(jobs, replies)
        for release, document in zip(batch, documents, strict=True):
            release.document = document

    def _report_failure(
        self, run: RepairRun, release: _Release, site: str, is_uncommitted: bool
    ) -> None:
        dataset, name = release.entry.dataset, release.network.snapshots_by_site[site]
        view = self._services.machine.registry.get_view(site, dataset)
        if is_uncommitted:
            detail = (
                f"{site} has no commit of the decided release; send it again, which gives the same "
                "bytes and costs no further quota"
            )
            release.refusal = Refusal("unavailable", detail, (site,))
            run.add_notice(
                f"{site} lacks commits that other sites have; any release "
                "that was published returns when its request is sent again"
            )
        elif view and name in view.snapshots and view.snapshots[name].is_retired:
            detail = f"{site} has lost its values of releases on the retired {name}"
            release.refusal = Refusal("snapshot_retired", detail, (site,))
            run.add_notice(detail)
        else:
            cause = self._timeout_causes.get((site, dataset)) or (
                f"{site} has lost its values, and needs their snapshot's rows, their roster "
                "and a policy that allows them; its `site audit` shows the cause"
            )
            run.add_problem(release.network.record.sites, cause, 1)

    def _log_batch(self, run: RepairRun, batch: list[_Release]) -> Task[None]:
        if documents := {item.query.release_id: item.document for item in batch if item.document}:
            # Otherwise a site could lose its commits of these, and not notice.
            links = map(self._services.get_link, batch[0].network.record.sites)
            positions = {link.name: link.position for link in links if link.position is not None}
            yield from run.submit_command(SaveDocuments(positions, documents))
        if refusals := {item.query.release_id: item.refusal for item in batch if item.refusal}:
            yield from run.submit_command(AbandonDocuments(refusals))


def _split_batches(releases: list[_Release]) -> Iterator[list[_Release]]:
    batch, size_bytes = [], 0
    for release in releases:
        batch.append(release)
        size_bytes += release.get_size_bytes()
        is_full = size_bytes >= MAX_BATCH_BYTES or len(batch) == recovery.MAX_SEALED_RELEASES
        if is_full or release is releases[-1]:
            yield batch
            batch, size_bytes = [], 0
