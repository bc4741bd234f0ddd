"""Recovers the releases that one site has committed and that the archive lacks.

A release was published only if every site of its roster committed it. So the leader looks for the
commit in each of their audit trails, has them seal their saved values again, and assembles the
document as after a commit. That needs no rows, no vote and no charge at any site, except
that a site whose own rollback lost the values computes them again, and votes.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import cached_property
from itertools import product

from stickystats.coordinator.commit.assembly import OrderedRelease, create_assembly_job
from stickystats.coordinator.commit.first_payers import FirstPayers, iterate_commits, read_votes
from stickystats.coordinator.commit.recovery_run import (
    CONNECTION_TIMEOUT_MS,
    RecoveryError,
    RecoveryRun,
    Task,
)
from stickystats.coordinator.state.archive import Network, Redirect, Saved
from stickystats.coordinator.state.commands import RecoveredRelease, RecoverReleases
from stickystats.coordinator.state.legacy.lost_rosters import has_lost_outcome
from stickystats.coordinator.state.model import Request
from stickystats.coordinator.state.restrictions import create_restrictions
from stickystats.coordinator.state.rollback import may_report_history
from stickystats.coordinator.state.schemas import find_snapshot_version
from stickystats.protocol import recovery
from stickystats.protocol.messages import Restriction
from stickystats.protocol.roster import Roster
from stickystats.query.errors import InvalidRequest
from stickystats.query.identity import get_release_id, get_statistic_id
from stickystats.query.pooled import read_mechanism
from stickystats.query.pricing import get_definition_cost
from stickystats.query.statistic_codec import decode_without_filter

# The lost releases for which the other sites' audit trails are searched together.
WINDOW_RELEASE_COUNT = 4096
WINDOW_BYTES = 8 << 20
MAX_BATCH_VALUES = 100_000  # Of all sites. A batch ends with the release that reaches it.
# Of guessed site counts, of earlier rosters' site counts, and of schema versions. Each pair of a
# site count and a schema version costs a request one more canonicalization.
MAX_POSSIBLE_CONTEXTS = 4
REPEAT_TIMEOUT_MS = 300_000.0


@dataclass(slots=True, eq=False)
class _LostRelease:
    release: OrderedRelease
    network: Network
    statistic_ids: tuple[bytes, ...]
    analyst: str
    costs: tuple[str, ...]
    value_count: int  # Of all sites.
    commits: dict[str, recovery.AttemptEvent]  # By site.
    purpose: str
    vote_sequences: dict[str, int] = field(default_factory=dict)  # By other site.

    def list_restrictions(self) -> tuple[Restriction, ...]:
        return create_restrictions(
            {
                site: commit.restricted_ids
                for site, commit in self.commits.items()
                if len(commit.restricted_ids) == len(self.statistic_ids)
            }
        )


class ReleaseRecovery:
    """`network_ids` is as in `DatasetRecovery`."""

    def __init__(
        self, run: RecoveryRun, site: str, network_ids: Mapping[tuple[str, str], list[bytes]]
    ) -> None:
        self._run = run
        self._site = site
        self._machine = run.machine
        self._network_ids = network_ids
        self._first_payers = FirstPayers(run)
        self._unpublished: set[tuple[bytes, int]] = set()  # Release ids, with attempt numbers.
        self._scanned_sites: set[str] = set()  # Those whose events `_unpublished` has.
        # By site whose audit trail can lack commits: it lacks none after this sequence.
        self._lost_time_sequences: dict[str, int] = {}
        # By such a site: the last attempt that was started before it recorded its lost time.
        self._lost_time_attempts: dict[str, int] = {}
        self._uncertain_counts: Counter[str] = Counter()  # By site that can have lost the commit.
        self._search_starts: dict[str, int] = {}  # By site: where the last window began there.
        self._failure_counts: Counter[str] = Counter()  # Of releases, by cause.
        self._open_commits: dict[int, recovery.AttemptEvent] = {}  # Of requests that are open here.
        self._earlier_site_counts: dict[bytes, list[int]] = {}  # By roster id.

    def recover_releases(self) -> Task[None]:
        votes: dict[bytes, int] = {}  # The sequence of the latest one, by release id.
        window: list[_LostRelease] = []
        start: int | None = 0
        while start is not None:
            query = recovery.ListCommits(start)
            page = yield from self._run.query_site(self._site, query, recovery.CommitPage)
            window += yield from self._read_requests(self._select_lost_commits(page, votes))
            start = page.next_sequence
            size_bytes = sum(len(item) for lost in window for item in lost.release.definitions)
            if start is None or len(window) >= WINDOW_RELEASE_COUNT or size_bytes >= WINDOW_BYTES:
                yield from self._recover_window(window)
                window = []
        yield from self._recover_open_requests()
        # A count is 0 if a concurrent run has recovered the releases.
        for cause, count in (+self._failure_counts).items():
            self._run.add_problem(f"{count:,} committed releases are not recovered: {cause}")
        for site, count in self._uncertain_counts.items():
            self._run.add_problem(
                f"{count:,} committed releases are not recovered: {site} was rolled back too, and "
                "has no record of them; any that were published return when their requests are "
                "sent again",
                is_incomplete=False,
            )

    def _select_lost_commits(
        self, page: recovery.CommitPage, votes: dict[bytes, int]
    ) -> dict[int, recovery.AttemptEvent]:
        """Return the commits of lost releases, by the sequence of their vote."""
        commits = {}
        for vote_sequence, event in iterate_commits(page, votes):
            if self._is_commit_lost(event):
                commits[vote_sequence] = event
            elif self._is_open(event):
                self._open_commits[vote_sequence] = event
        return commits

    def _read_unpublished_attempts(self, sites: list[str]) -> Task[None]:
        """Read each audit trail to its end, once: the event can follow its commit on any page."""
        cursors = {site: 0 for site in sites if site not in self._scanned_sites}
        while cursors:
            queries = {site: recovery.ListCommits(cursor) for site, cursor in cursors.items()}
            pages = yield from self._run.query_sites(queries, recovery.CommitPage)
            for site, page in pages.items():
                self._unpublished.update(
                    (it.release_id, it.attempt) for it in page.events if it.is_unpublished
                )
                if page.has_lost_time:
                    self._lost_time_sequences[site] = max(
                        page.lost_time_sequence, self._lost_time_sequences.get(site, 0)
                    )
                    self._lost_time_attempts[site] = max(
                        page.lost_time_attempt, self._lost_time_attempts.get(site, 0)
                    )
            cursors = {site: it.next_sequence for site, it in pages.items() if it.next_sequence}
        self._scanned_sites.update(sites)

    def _may_be_published(self, lost: _LostRelease) -> bool:
        """A dropped site can complete the commit of an attempt that was already superseded."""
        attempt = lost.commits[self._site].attempt
        is_aborted = (lost.release.release_id, attempt) in self._unpublished
        missing_sites = set(lost.network.record.sites) - lost.commits.keys()
        # A site can vote again on a reopened attempt that it committed in its lost time.
        # Another restore can lose `reopened_attempts`, so the site's own bound applies too.
        is_reopened = attempt in self._machine.state.reopened_attempts
        vote_sequences = {} if is_reopened else lost.vote_sequences
        return not is_aborted and all(
            vote_sequences.get(site, 0) <= self._lost_time_sequences.get(site, -1)
            or attempt <= self._lost_time_attempts.get(site, -1)
            for site in missing_sites
        )

    def _select_recoverable(self, releases: Iterable[_LostRelease]) -> Iterator[_LostRelease]:
        """Yield those that every site has committed, and count those that a site may have lost."""
        for lost in filter(self._may_be_published, releases):
            if missing_sites := set(lost.network.record.sites) - lost.commits.keys():
                self._uncertain_counts[min(missing_sites)] += 1
            else:
                yield lost

    def _is_lost(self, release_id: bytes) -> bool:
        if isinstance(release := self._machine.get_release(release_id), Request):
            return has_lost_outcome(self._machine.state, self._machine.archive, release)
        return not isinstance(release, Saved)

    def _is_open(self, commit: recovery.AttemptEvent) -> bool:
        return commit.release_id in self._machine.state.requests

    def _is_commit_lost(self, commit: recovery.AttemptEvent) -> bool:
        """A redirect is final, unless the lost entries can have published that attempt."""
        if not isinstance(self._machine.get_release(commit.release_id), Redirect):
            return self._is_lost(commit.release_id)
        state = self._machine.state
        is_superseded = self._machine.archive.has_unsettled_attempt(commit.attempt)
        if is_superseded and commit.attempt not in state.reopened_attempts:
            return False  # This log has every entry from its start to its supersession.
        return may_report_history(state, self._site)

    def _recover_open_requests(self) -> Task[None]:
        """A published release can be open again, and then be refused."""
        commits = self._open_commits
        yield from self._run.wait_until(
            lambda: not any(map(self._is_open, commits.values())), CONNECTION_TIMEOUT_MS
        )
        if open_count := sum(map(self._is_open, commits.values())):
            self._failure_counts["they are pending, so wait until they have ended"] += open_count
        lost = {key: commit for key, commit in commits.items() if self._is_commit_lost(commit)}
        yield from self._recover_window((yield from self._read_requests(lost)))

    def _read_requests(self, commits: dict[int, recovery.AttemptEvent]) -> Task[list[_LostRelease]]:
        releases = []
        requests = yield from read_votes(self._run, self._site, tuple(commits))
        for commit, request in zip(commits.values(), requests, strict=True):
            try:
                releases.append(self._identify_release(commit, request))
            except RecoveryError as error:
                self._failure_counts[str(error)] += 1
        return releases

    def _identify_release(
        self, commit: recovery.AttemptEvent, request: recovery.VotedRequest
    ) -> _LostRelease:
        definitions = request.definitions
        statistic_ids = list(map(get_statistic_id, definitions))
        network_ids = self._network_ids.get((request.dataset, request.snapshot), [])
        dataset = self._machine.state.datasets.get(request.dataset)
        if commit.is_restored and dataset is not None and dataset.network_snapshot_id is not None:
            network_ids = [*network_ids, dataset.network_snapshot_id]
        network = None
        for index, network_id in enumerate(network_ids):
            if get_release_id(network_id, statistic_ids) == commit.release_id:
                network_ids.insert(0, network_ids.pop(index))  # The next release likely shares it.
                network = self._machine.archive.find_network(network_id)
                break
        if network is None and commit.is_restored:
            raise RecoveryError(
                f"{self._site} has lost their network snapshot; another steward must repair first"
            )
        if network is None:
            raise RecoveryError(
                "the coordinator lacks their dataset, or a site or schema of theirs"
            )
        unit = self._machine.state.datasets[request.dataset].unit
        try:
            costs = tuple(get_definition_cost(definition, unit) for definition in definitions)
        except InvalidRequest:
            costs = ()
        if not costs:
            raise RecoveryError(f"{self._site} reports invalid definitions")
        word_count = sum(decode_without_filter(item).word_count for item in definitions)
        return _LostRelease(
            OrderedRelease(commit.release_id, network_ids[0], definitions),
            network,
            tuple(statistic_ids),
            request.analyst,
            costs,
            word_count * len(network.record.sites),
            {self._site: commit},
            request.purpose,
        )

    def _recover_window(self, window: list[_LostRelease]) -> Task[None]:
        groups: dict[bytes, dict[bytes, _LostRelease]] = defaultdict(dict)  # By roster and id.
        for lost in window:
            groups[lost.network.record.roster_id][lost.release.release_id] = lost
        for roster_id, releases in groups.items():
            sites = self._machine.archive.get_roster(roster_id).site_names
            published = []
            try:
                self._check_roster(roster_id)
                yield from self._find_commits(releases, sites)
                yield from self._read_unpublished_attempts(sites)
                published = list(self._select_recoverable(releases.values()))
                for site in sites:
                    yield from self._read_missing_analysts(published, site)
                ends = {
                    site: max((lost.commits[site].sequence for lost in published), default=0)
                    for site in sites
                }
                published_ids = {lost.release.release_id for lost in published}
                yield from self._first_payers.read_commits(ends, published_ids)
                for batch in _split_batches(published):
                    yield from self._recover_batch(batch, sites)
            except RecoveryError as error:
                self._failure_counts[str(error)] += sum(map(self._is_lost, releases))
            self._add_unsaved_commits(published)

    def _read_missing_analysts(self, releases: list[_LostRelease], site: str) -> Task[None]:
        """The restored record of a release from before version 0.6.0 has no analyst."""
        missing = {
            lost.commits[site].sequence: lost
            for lost in releases
            if not lost.analyst and not lost.commits[site].is_restored
        }
        votes: dict[bytes, int] = {}
        start: int | None = 0
        while missing and start is not None:
            query = recovery.ListCommits(start)
            page = yield from self._run.query_site(site, query, recovery.CommitPage)
            found = {
                vote_sequence: missing.pop(commit.sequence)
                for vote_sequence, commit in iterate_commits(page, votes)
                if commit.sequence in missing
            }
            requests = yield from read_votes(self._run, site, tuple(found))
            for lost, request in zip(found.values(), requests, strict=True):
                lost.analyst, lost.purpose = request.analyst, request.purpose
            start = page.next_sequence

    def _add_unsaved_commits(self, releases: Iterable[_LostRelease]) -> None:
        for lost in releases:
            if not isinstance(self._machine.get_release(lost.release.release_id), Saved):
                dataset, snapshots = lost.network.record.dataset, lost.network.snapshots_by_site
                for site, commit in lost.commits.items():
                    self._first_payers.add_commit(
                        (site, dataset, snapshots[site]),
                        commit,
                        lost.release.definitions,
                        lost.analyst,
                    )

    def _check_roster(self, roster_id: bytes) -> None:
        """Alone in a roster of its own invention, a site could forge a whole release."""
        roster, state = self._machine.archive.get_roster(roster_id), self._machine.state
        is_active = roster_id == state.datasets[roster.dataset].roster_id
        if len(roster.members) == 1 and not is_active and not may_report_history(state, self._site):
            raise RecoveryError(
                f"the operator must repeat the change to a roster of {self._site} alone"
            )

    def _find_commits(self, releases: dict[bytes, _LostRelease], sites: list[str]) -> Task[None]:
        """Sites commit in nearly the same order, so each search starts where the last one did."""
        missing_ids = {site: set(releases) for site in sites if site != self._site}
        starts = {site: self._search_starts.pop(site, 0) for site in missing_ids}
        cursors, wrapped_sites = dict(starts), set()
        while cursors:
            queries = {site: recovery.ListCommits(cursor) for site, cursor in cursors.items()}
            pages = yield from self._run.query_sites(queries, recovery.CommitPage)
            for site, page in pages.items():
                for event in page.events:
                    if event.is_commit and event.release_id in missing_ids[site]:
                        if not event.is_restored:  # A later commit would need no new vote.
                            missing_ids[site].remove(event.release_id)
                        releases[event.release_id].commits[site] = event
                        self._search_starts.setdefault(site, event.sequence)
                    elif (lost := releases.get(event.release_id)) and (
                        event.attempt == lost.commits[self._site].attempt
                    ):
                        lost.vote_sequences[site] = event.sequence
                cursors[site] = page.next_sequence or 0
                if page.next_sequence is None:
                    is_finished = site in wrapped_sites or not starts[site]
                    wrapped_sites.add(site)
                else:
                    is_finished = site in wrapped_sites and cursors[site] >= starts[site]
                if is_finished or not missing_ids[site]:
                    del cursors[site]

    def _repeat_restored_releases(self, batch: list[_LostRelease], site: str) -> Task[None]:
        restored = [lost for lost in batch if lost.commits[site].is_restored]
        query = recovery.RepeatReleases(_list_committed_releases(restored, site))
        deadline_ms = self._run.now_ms + REPEAT_TIMEOUT_MS
        while restored and (yield from self._run.query_site(site, query, bool)):
            if self._run.now_ms >= deadline_ms:
                raise RecoveryError(f"{site} is still computing their draws")
            query = recovery.RepeatReleases(query.releases, is_poll=True)
            yield from self._run.wait_until(lambda: False, 1000 * recovery.POLL_INTERVAL_S)

    def _recover_batch(self, batch: list[_LostRelease], sites: list[str]) -> Task[None]:
        for site in sites:
            yield from self._repeat_restored_releases(batch, site)
        all_releases = set(batch)
        while batch := [lost for lost in batch if self._is_lost(lost.release.release_id)]:
            queries = {
                site: recovery.SealReleases(_list_committed_releases(batch, site)) for site in sites
            }
            answers = yield from self._run.query_sites(queries, recovery.SealedReleases)
            failed_sites = {
                index: site
                for site, answer in answers.items()
                for index in answer.unavailable_indexes
                if index < len(batch)
            }
            if not failed_sites:
                self._add_unsaved_commits(all_releases.difference(batch))
                return (
                    yield from self._save_batch(batch, [answers[site].sealed for site in sites])
                )
            for site in failed_sites.values():
                cause = (
                    f"{site} has lost its values, and needs their snapshot's rows, their roster "
                    "and a policy that allows them; its `site audit` shows the cause"
                )
                self._failure_counts[cause] += 1
            batch = [lost for index, lost in enumerate(batch) if index not in failed_sites]
        self._add_unsaved_commits(all_releases)

    def _list_possible_contexts(self, lost: _LostRelease) -> tuple[tuple[int, int], ...]:
        """Return the contexts in which the release may have been canonicalized, its own first.

        It may have been pending at a drop, and no site hears of a request while another is down.
        """
        record = lost.network.record
        version, site_count = record.context
        dataset = self._machine.state.datasets[record.dataset]
        max_count = len(dataset.totals)
        if max_count <= site_count or read_mechanism(lost.release.definitions[0]):
            return ()
        # The archive lacks a lost roster under which no site has voted.
        guessed_counts = [*range(site_count, max_count)[:MAX_POSSIBLE_CONTEXTS], max_count]
        counts = sorted({*guessed_counts, *self._list_earlier_site_counts(record.roster_id)})
        newer_versions = {
            other_version
            for site in dataset.totals.keys() - record.sites
            if (view := self._machine.registry.get_view(site, record.dataset))
            for snapshot in view.snapshots
            if (other_version := find_snapshot_version(dataset, view, snapshot) or 0) > version
        }
        versions = [version, *sorted(newer_versions)][:MAX_POSSIBLE_CONTEXTS]
        return tuple(product(versions, counts))

    @cached_property
    def _used_rosters(self) -> list[Roster]:
        """Newest first. `DatasetRecovery` has already added those that the site has voted under."""
        return sorted(self._machine.archive.list_used_rosters(), key=lambda it: -it.version)

    def _list_earlier_site_counts(self, roster_id: bytes) -> list[int]:
        """Return the sizes of the latest rosters that drops can have reduced to `roster_id`."""
        if roster_id not in self._earlier_site_counts:
            roster = self._machine.archive.get_roster(roster_id)
            counts = dict.fromkeys(
                len(other.members)
                for other in self._used_rosters
                if other.lineage == roster.lineage and other.version <= roster.version
                if set(other.site_names) > set(roster.site_names)
            )
            self._earlier_site_counts[roster_id] = list(counts)[:MAX_POSSIBLE_CONTEXTS]
        return self._earlier_site_counts[roster_id]

    def _list_earlier_payers(self, lost: _LostRelease) -> tuple[tuple[str, bytes, str], ...]:
        payers, network = [], lost.network
        for site, commit in lost.commits.items():
            source = (site, network.record.dataset, network.snapshots_by_site[site])
            for drawn_id in commit.restricted_ids or lost.statistic_ids:
                analyst = self._first_payers.find_analyst(source, drawn_id, commit.sequence)
                if analyst not in ("", lost.analyst):
                    payers.append((site, drawn_id, analyst))
        return tuple(payers)

    def _save_batch(self, batch: list[_LostRelease], replies: list[bytes]) -> Task[None]:
        jobs = [create_assembly_job(self._machine.archive, lost.release) for lost in batch]
        documents = yield from self._run.assemble_documents(jobs, replies)
        releases = tuple(
            RecoveredRelease(
                lost.release.network_snapshot_id,
                lost.release.definitions,
                lost.costs,
                lost.analyst,
                document,
                lost.purpose,
                {site: commit.time_ms for site, commit in lost.commits.items()},
                lost.list_restrictions(),
                inherited_contexts=self._list_possible_contexts(lost),
                earlier_payers=self._list_earlier_payers(lost),
                attempt=min(commit.attempt for commit in lost.commits.values()),
            )
            for lost, document in zip(batch, documents, strict=True)
            if document
        )
        if len(releases) < len(batch):
            self._failure_counts["a site's reply is invalid"] += len(batch) - len(releases)
        links = map(self._run.get_link, batch[0].network.record.sites)
        positions = {link.name: link.position for link in links if link.position is not None}
        if releases:
            reporting_site = self._site if len(replies) == 1 else None
            yield from self._run.submit_command(
                RecoverReleases(positions, releases), reporting_site
            )


def _split_batches(releases: list[_LostRelease]) -> Iterator[list[_LostRelease]]:
    batch: list[_LostRelease] = []
    for lost in releases:
        batch.append(lost)
        is_large = sum(item.value_count for item in batch) >= MAX_BATCH_VALUES
        if is_large or len(batch) == recovery.MAX_SEALED_RELEASES or lost is releases[-1]:
            yield batch
            batch = []


def _list_committed_releases(
    batch: list[_LostRelease], site: str
) -> tuple[recovery.CommittedRelease, ...]:
    return tuple(
        recovery.CommittedRelease(
            lost.commits[site].sequence, lost.network.encoded, lost.statistic_ids
        )
        for lost in batch
    )
