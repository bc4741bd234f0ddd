"""Logs the charges of each lost commit, and the document of each release that all sites committed.

The sites seal their saved values again, so a document needs no rows, no vote and no new charge.
Only a site whose own rollback lost the values computes them again, and votes.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from stickystats.coordinator.commit.assembly.assignment import OrderedRelease, create_assembly_job
from stickystats.coordinator.recovery.repair.charges import create_copies, find_decision
from stickystats.coordinator.recovery.repair.commits import CommitReader, LostRelease
from stickystats.coordinator.recovery.repair.entries import (
    has_outdated_refusal,
    has_uncharged_draws,
    needs_denial,
)
from stickystats.coordinator.recovery.repair.networks import FoundNetwork, NetworkFinder
from stickystats.coordinator.recovery.repair.run import RepairRun
from stickystats.coordinator.recovery.repair.tasks import (
    Future,
    Task,
    run_pipeline,
    wait_for_result,
)
from stickystats.coordinator.state.archive import Redirect, Saved
from stickystats.coordinator.state.commands import (
    CopiedRelease,
    CopyReleases,
    DeniedCommit,
    RecordDeniedCommits,
    RecordLostCommits,
)
from stickystats.coordinator.state.model import describe_sites
from stickystats.protocol import repair_messages as recovery
from stickystats.query.statistics.codec import decode_without_filter

MAX_BATCH_BYTES = 800_000  # Of definitions and values. A batch ends with the one that reaches it.
MAX_CONCURRENT_BATCHES = 4  # That are being sealed or assembled.
MAX_ENTRY_RELEASE_IDS = 4096
MAX_ASSEMBLY_COUNT = 3  # Per batch. A worker can fail, but a faulty site must not block the run.
ASSEMBLY_FAILURE = "a coordinator's worker has failed, or a site's reply is invalid"
REPEAT_TIMEOUT_MS = 300_000.0  # Then the site's datasets open, and the next run continues.
BLOCKED_REPEAT_TIMEOUT_MS = 10_000.0  # If the site cannot read the dataset. No run follows.


@dataclass(slots=True, eq=False)
class _Copy:
    lost: LostRelease
    entry: CopiedRelease

    def get_size_bytes(self) -> int:
        definitions = self.entry.definitions
        word_count = sum(decode_without_filter(item).word_count for item in definitions)
        return sum(map(len, definitions)) + 8 * word_count * len(self.entry.snapshots)


# By the id of the roster, which is empty if they get no document, and by the reporting sites.
_Groups = dict[tuple[bytes, tuple[str, ...]], list[_Copy]]


class ReleaseCopier:
    def __init__(self, run: RepairRun, is_requested: bool) -> None:
        """A requested repair, or one that must test earlier failures, reads the whole history."""
        self._run = run
        self._state, self._archive = run.machine.state, run.machine.archive
        self._reader = CommitReader(run, not (is_requested or self._state.repair_failures))
        self._networks = NetworkFinder(run)
        self._failures: dict[str, str] = {}  # By site: why a release of it needs somebody's action.
        self._timeout_causes: dict[tuple[str, str], str] = {}  # Of repeats, by site and dataset.
        self._committed_ids: set[bytes] = set()  # Of lost releases that no site has denied.
        self._denied_commits: list[DeniedCommit] = []
        self.awaited_sites: set[str] = set()  # As in `CoordinatorState`.

    def copy_releases(self, sites: list[str], ready_sites: list[str]) -> Task[None]:
        """The other `ready_sites` are read only if one of `sites` has or can deny a lost commit."""
        reader = self._reader
        yield from reader.list_commits(sites)
        for site in sites[:1]:  # The other members of its rosters have the same ones.
            yield from self._networks.list_networks(site)
        if reader.releases or not set(sites).isdisjoint(self._state.awaited_sites):
            yield from reader.list_commits(ready_sites)
        if reader.needs_archived_events:
            self._reader = CommitReader(self._run, skips_archived_events=False)
            return (yield from self.copy_releases(sites, ready_sites))
        postponed: _Groups = defaultdict(list)  # Their successors' documents come first.
        next_pages = Future(reader.fetch_next_window())
        while reader.releases:
            window = yield from reader.read_window((yield from wait_for_result(next_pages)))
            next_pages = Future(reader.fetch_next_window())
            if reader.releases:
                yield from self._run.flush_output()
            yield from wait_for_result(Future(self._copy_window(window, postponed)), [next_pages])
        # The last successor of a chain has the fewest sites.
        for key, copies in sorted(postponed.items(), key=lambda item: len(item[0][1])):
            is_replaced = partial(reader.successors.is_replaced, sites=key[1])
            copies = [copy for copy in copies if not is_replaced(copy.lost.attempts)]
            yield from self._log_groups({key: copies})
        self._run.failed_sites |= reader.truncated_sites
        for old_id, new_id in reader.successors.release_ids.items():
            request = self._state.requests.get(old_id)
            if request is not None and request.delivery.successor_id:
                continue
            if not isinstance(self._archive.get_release(old_id), Saved | Redirect):
                self._run.add_notice(
                    f"release {old_id.hex()} no longer redirects to {new_id.hex()}; "
                    "its analyst needs the latter id"
                )

    def log_lost_commits(self) -> Task[None]:
        """A refusal from before such a commit would report a paid release as free."""
        committed_ids = self._committed_ids.union(self._reader.successors.release_ids)
        release_ids = sorted(
            filter(partial(has_outdated_refusal, self._run.machine), committed_ids)
        )
        for start in range(0, len(release_ids), MAX_ENTRY_RELEASE_IDS):
            batch = tuple(release_ids[start : start + MAX_ENTRY_RELEASE_IDS])
            yield from self._run.submit_command(RecordLostCommits(batch))
        denied = (item for item in self._denied_commits if item.release_id not in committed_ids)
        commits = list(filter(partial(needs_denial, self._run.machine), denied))
        for start in range(0, len(commits), MAX_ENTRY_RELEASE_IDS):
            command = RecordDeniedCommits(tuple(commits[start : start + MAX_ENTRY_RELEASE_IDS]))
            yield from self._run.submit_command(command)

    def _copy_window(self, window: list[LostRelease], postponed: _Groups) -> Task[None]:
        reader = self._reader
        groups: _Groups = defaultdict(list)
        for lost in window:
            firsts = (first for *_, first in reader.list_first_releases(lost, lost.records))
            for first in dict.fromkeys(firsts):
                if first is not lost and not first.is_verified:
                    yield from self._networks.find_network(first)
            network = yield from self._networks.find_network(lost)
            roster_id = self._check_document(lost, network)
            is_postponed = roster_id and reader.successors.has_successor(lost.attempts)
            for entry in create_copies(self._run, reader, lost, network):
                key = (roster_id, tuple(entry.snapshots))
                if is_postponed:
                    postponed[key].append(_Copy(lost, entry))
                groups[(b"", key[1]) if is_postponed else key].append(_Copy(lost, entry))
        yield from self._log_groups(groups)
        reader.forget_payers(window)

    def list_changed_failures(self) -> tuple[tuple[str, str], ...]:
        """Return the changes to `CoordinatorState.repair_failures`. An empty cause removes one."""
        state, sites = self._state, self._reader.listed_sites - self._run.failed_sites
        return tuple(
            (site, cause)
            for site in sorted(sites)
            if (cause := self._failures.get(site, "")) != state.repair_failures.get(site, "")
        )

    def _log_groups(self, groups: _Groups) -> Task[None]:
        for (roster_id, _), copies in groups.items():
            if roster_id:  # A repeat of a pooled margin finds the release that was admitted first.
                copies.sort(key=lambda copy: copy.entry.origin.attempt)
            # A site repeats only a few restored releases at a time, and its timeout is per batch.
            records = (record for copy in copies for record in copy.lost.records.values())
            is_restored = any(record.is_restored for record in records)
            batches = _split_batches(copies)
            if roster_id:
                batch_count = 1 if is_restored else MAX_CONCURRENT_BATCHES
                yield from run_pipeline(batches, self._add_documents, self._log_batch, batch_count)
            else:
                for batch in batches:
                    yield from self._log_batch(batch)

    def _check_document(self, lost: LostRelease, network: FoundNetwork | None) -> bytes:
        """Return the roster id if the document can be assembled. Otherwise report the cause."""
        run, state, reader = self._run, self._state, self._reader
        attempts = [record.attempt for record in lost.records.values()]
        if not lost.release_id or all(map(self._is_ended_by_drop, attempts)):
            return b""
        if not all(map(self._archive.has_unsettled_attempt, attempts)):  # Or its refusal is later.
            self._committed_ids.add(lost.release_id)
        if network is None:
            if any(record.is_restored for record in lost.records.values()):
                cause = "no connected site has their network snapshot"
                run.add_problem(lost.records, cause, 1)
                self.awaited_sites |= state.sites.keys() - reader.listed_sites
            return b""
        missing_sites = network.snapshots.keys() - lost.records.keys()
        if (
            denying_sites := missing_sites
            & reader.listed_sites - run.failed_sites - reader.truncated_sites
        ):
            if lost.release_id in self._committed_ids:
                self._committed_ids.remove(lost.release_id)
                self._denied_commits += _list_denied_commits(lost)
            if denying_sites <= reader.sites_with_lost_time:
                run.add_notice(
                    f"{min(denying_sites)} was rolled back too, and lacks commits that other sites "
                    "have; any release that was published returns when its request is sent again"
                )
            return b""
        self.awaited_sites |= missing_sites
        if unknown_sites := sorted(missing_sites - state.sites.keys()):
            cause = f"the operator must invite these sites again: {describe_sites(unknown_sites)}"
        elif missing_sites:
            names = describe_sites(sorted(missing_sites))
            cause = f"these sites must be connected and serving: {names}"
        elif (recorded := self._archive.find_network(network.network_id)) is None:
            cause = "the coordinator lacks a snapshot or a schema of theirs"
        elif find_decision(run.machine, lost) is None:
            cause = f"the operator must repeat the change to a roster of {min(lost.records)} alone"
        else:
            return recorded.record.roster_id
        (run.add_problem if missing_sites else self._add_failure)(lost.records, cause, 1)
        return b""

    def _is_ended_by_drop(self, attempt: int) -> bool:
        """Return whether this log has every entry of the attempt, and no publication."""
        is_reopened = attempt in self._state.reopened_attempts
        return self._archive.has_unsettled_attempt(attempt) and not is_reopened

    def _add_documents(self, batch: list[_Copy]) -> Task[None]:
        run, sites = self._run, list(batch[0].entry.snapshots)
        for site in sites:
            yield from self._repeat_restored_releases(batch, site)
        assembly_count = 0
        while batch:
            queries = {
                site: recovery.SealReleases(self._list_commits(batch, site)) for site in sites
            }
            answers = yield from run.query_sites(queries, recovery.SealedReleases)
            if absent_sites := sorted(set(sites) - answers.keys()):
                self.awaited_sites.update(absent_sites)
                cause = f"these sites must be connected and serving: {describe_sites(absent_sites)}"
                return run.add_problem(sites, cause, len(batch))
            failed_sites = {
                index: site
                for site, answer in answers.items()
                for index in answer.unavailable_indexes
                if index < len(batch)
            }
            if not failed_sites:
                replies = [answers[site].sealed for site in sites]
                yield from self._assemble_documents(batch, replies)
                batch = [copy for copy in batch if not copy.entry.document]
                if batch and (assembly_count := assembly_count + 1) == MAX_ASSEMBLY_COUNT:
                    self.awaited_sites.update(sites)
                    return self._add_failure(sites, ASSEMBLY_FAILURE, len(batch))
            for index, site in failed_sites.items():
                self._report_lost_values(batch[index].entry, site)
            batch = [copy for index, copy in enumerate(batch) if index not in failed_sites]

    def _repeat_restored_releases(self, batch: list[_Copy], site: str) -> Task[None]:
        run, restored = self._run, [copy for copy in batch if copy.lost.records[site].is_restored]
        query = recovery.RepeatReleases(self._list_commits(restored, site))
        start_ms, dataset = run.now_ms, batch[0].entry.dataset
        while restored and (yield from run.query_sites({site: query}, bool)).get(site):
            if self._check_repeat_timeout(site, dataset, run.now_ms - start_ms):
                return
            query = replace(query, is_poll=True)
            yield from run.wait_until(lambda: False, 1000 * recovery.POLL_INTERVAL_S)

    def _check_repeat_timeout(self, site: str, dataset: str, elapsed_ms: float) -> bool:
        """Record and return whether this run stops waiting for the repeats of `dataset` at `site`.

        The site does not fail, because all of its datasets wait for its `FinishRepair`.
        """
        reason = self._run.services.get_link(site).blocked_datasets.get(dataset)
        is_blocked = reason not in (None, "budget_exhausted")  # A repeat costs nothing.
        if is_blocked and elapsed_ms >= BLOCKED_REPEAT_TIMEOUT_MS:
            cause = f"{site} cannot compute its lost values of {dataset!r} until {reason} ends"
            self._timeout_causes[site, dataset] = cause
        elif elapsed_ms >= REPEAT_TIMEOUT_MS:
            cause = f"{site} is still computing its lost values of {dataset!r}"
            self._timeout_causes[site, dataset] = cause
            self.awaited_sites.add(site)
        return (site, dataset) in self._timeout_causes

    def _list_commits(self, batch: list[_Copy], site: str) -> tuple[recovery.CommittedRelease, ...]:
        return tuple(
            recovery.CommittedRelease(
                copy.lost.records[site].sequence,
                self._archive.get_network(copy.entry.network_snapshot_id).encoded,
                copy.lost.get_statistic_ids(copy.entry.definitions),
            )
            for copy in batch
        )

    def _assemble_documents(self, batch: list[_Copy], replies: list[bytes]) -> Task[None]:
        releases = [
            OrderedRelease(
                copy.lost.release_id, copy.entry.network_snapshot_id, copy.entry.definitions
            )
            for copy in batch
        ]
        jobs = [create_assembly_job(self._archive, release) for release in releases]
        documents = yield from self._run.assemble_documents(jobs, replies)
        for copy, document in zip(batch, documents, strict=True):
            copy.entry = replace(copy.entry, document=document)

    def _report_lost_values(self, entry: CopiedRelease, site: str) -> None:
        run, name = self._run, entry.snapshots[site]
        view = run.machine.registry.get_view(site, entry.dataset)
        if view and name in view.snapshots and view.snapshots[name].is_retired:
            return run.add_notice(f"{site} has lost its values of releases on the retired {name}")
        cause = self._timeout_causes.get((site, entry.dataset)) or (
            f"{site} has lost its values, and needs their snapshot's rows, their roster "
            "and a policy that allows them; its `site audit` shows the cause"
        )
        self._add_failure(entry.snapshots, cause, 1)

    def _add_failure(self, sites: Collection[str], cause: str, release_count: int) -> None:
        """As `RepairRun.add_problem`, for a cause that the status must show."""
        self._run.add_problem(sites, cause, release_count)
        self._failures |= dict.fromkeys(sites, cause)

    def _is_charge_pending(self, entry: CopiedRelease) -> bool:
        """Return whether `entry` has no release, and an attempt with a payer can still log it.

        A reopened attempt may not: lost entries can have closed it, and the site forgotten it.
        """
        if entry.origin.release_id:
            return False
        state, reopened = self._state, self._state.reopened_attempts
        unsettled = state.sites[min(entry.snapshots)].unsettled_attempts.keys() - reopened.keys()
        pending = [self._archive.get_unsettled_attempt(number).definitions for number in unsettled]
        pending += [
            request.definitions
            for request in state.requests.values()
            if request.is_decided and request.attempt not in reopened
        ]
        return not all(map(set(entry.definitions).isdisjoint, pending))

    def _log_batch(self, batch: list[_Copy]) -> Task[None]:
        machine, entries = self._run.machine, [copy.entry for copy in batch]
        links = list(map(self._run.services.get_link, entries[0].snapshots))
        entries = [entry for entry in entries if not self._is_charge_pending(entry)]
        if entries := [
            item for item in entries if item.document or has_uncharged_draws(machine, item)
        ]:
            positions = {link.name: link.position for link in links if link.position is not None}
            command = CopyReleases(positions, tuple(entries))
            yield from self._run.submit_command(command, links[0].name if len(links) == 1 else None)


def _list_denied_commits(lost: LostRelease) -> list[DeniedCommit]:
    """Return the last signed attempt of each payer, so that no site can undo a cancellation."""
    records = sorted(lost.records.values(), key=lambda record: record.attempt)
    records_by_payer = {record.decision.payer: record for record in records if record.decision}
    return [
        DeniedCommit(record.dataset, lost.release_id, record.attempt, payer)
        for payer, record in records_by_payer.items()
        if payer
    ]


def _split_batches(copies: list[_Copy]) -> Iterator[list[_Copy]]:
    batch, size_bytes = [], 0
    for copy in copies:
        batch.append(copy)
        size_bytes += copy.get_size_bytes()
        is_full = size_bytes >= MAX_BATCH_BYTES or len(batch) == recovery.MAX_SEALED_RELEASES
        if is_full or copy is copies[-1]:
            yield batch
            batch, size_bytes = [], 0
