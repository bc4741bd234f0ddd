"""Reads from the sites' audit trails the commits of the releases that the archive lacks.

A first pass lists only ids. The second reads each site's commits in the order of its audit trail,
because the payer of a draw is the one that the first commit with that draw names. Both can skip the
events up to a site's `archived_position`.
"""

from array import array
from collections import defaultdict, deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import islice, takewhile

from msgspec.structs import replace

from stickystats.coordinator.recovery.repair.run import RepairRun
from stickystats.coordinator.recovery.repair.successors import Successors
from stickystats.coordinator.recovery.repair.tasks import Future, Task, wait_for_result
from stickystats.coordinator.state.archive import Saved
from stickystats.protocol import repair_messages as recovery
from stickystats.protocol.messages import Decision
from stickystats.protocol.repair_messages import AttemptEvent, CommitRecord
from stickystats.query.identity import get_statistic_id

WINDOW_RELEASE_COUNT = 256
MAX_CACHED_ID_COUNT = 100_000
MAX_LOST_EVENTS = 1_000_000  # Per site and run. It bounds the leader's memory.


@dataclass(slots=True, eq=False)
class LostRelease:
    release_id: bytes  # Empty for charges that a site's restore added without a release.
    time_ms: int
    unread_count: int = 0  # Of its commits.
    rank: int = 0  # By `time_ms`. It affects only how many records are in memory at once.
    aborts: tuple[
        tuple[str, int], ...
    ] = ()  # Each site and attempt with an abort after its commit.
    attempts: tuple[int, ...] = ()  # Those that any site has committed.
    is_verified: bool = False  # `records` has only those that match `release_id`.
    records: dict[str, CommitRecord] = field(default_factory=dict)  # By site.
    # By site: the attempt and decision of its first signed commit. `records` has the last commit.
    first_decisions: dict[str, tuple[int, Decision]] = field(default_factory=dict)
    _statistic_ids: dict[tuple[bytes, ...], tuple[bytes, ...]] = field(default_factory=dict)

    def get_statistic_ids(self, definitions: tuple[bytes, ...]) -> tuple[bytes, ...]:
        """Hash the definitions once, although every site reports them."""
        if (ids := self._statistic_ids.get(definitions)) is None:
            ids = self._statistic_ids[definitions] = tuple(map(get_statistic_id, definitions))
        return ids

    def list_draw_keys(self, site: str, record: CommitRecord) -> list[tuple[str, str, str, bytes]]:
        drawn_ids = record.restricted_ids or self.get_statistic_ids(record.definitions)
        return [(site, record.dataset, record.snapshot, drawn_id) for drawn_id in drawn_ids]

    def group_records(self) -> dict[tuple[str, tuple[bytes, ...]], dict[str, CommitRecord]]:
        """Return them by dataset and definitions, and then by site in roster order."""
        groups: dict[tuple[str, tuple[bytes, ...]], dict[str, CommitRecord]] = defaultdict(dict)
        for site, record in sorted(self.records.items()):
            groups[record.dataset, record.definitions][site] = record
        return groups


@dataclass(slots=True)
class _SiteIndex:
    """The unread commits of one site, in order. Each takes 24 bytes."""

    releases: deque[LostRelease] = field(default_factory=deque)
    sequences: "array[int]" = field(default_factory=lambda: array("Q"))  # Of vote and commit.

    def add_commit(self, release: LostRelease, vote_sequence: int, sequence: int) -> None:
        release.unread_count += 1
        self.releases.append(release)
        self.sequences.extend((vote_sequence, sequence))

    def list_sequences(self, max_rank: int) -> tuple[tuple[int, int], ...]:
        head = islice(self.releases, recovery.MAX_PAGE_EVENTS)
        count = len(list(takewhile(lambda release: release.rank <= max_rank, head)))
        sequences = self.sequences[: 2 * count]
        return tuple(zip(sequences[::2], sequences[1::2], strict=True))


class CommitReader:
    def __init__(self, run: RepairRun, skips_archived_events: bool) -> None:
        self._run = run
        self._state, self._archive = run.machine.state, run.machine.archive
        # Both advance during a run, and only those of one instant describe each other.
        sites = self._state.sites if skips_archived_events else {}
        self._skipped_positions = {name: site.archived_position for name, site in sites.items()}
        self._last_skipped_attempt = self._state.last_archived_attempt if sites else 0
        self._indexes: dict[str, _SiteIndex] = defaultdict(_SiteIndex)
        self._max_rank = 0
        self._saved_ids: set[bytes] = set()  # A cache, since the sites list mostly the same ids.
        # By site, dataset, snapshot and drawn statistic id, until that charge is logged.
        self._first_releases: dict[tuple[str, str, str, bytes], LostRelease] = {}
        self.releases: dict[object, LostRelease] = {}  # Those that `read_window` has yet to return.
        self.successors = Successors(run.machine)
        self.listed_sites: set[str] = set()
        self.truncated_sites: set[str] = set()  # The next run continues with their later commits.
        self.sites_with_lost_time: set[str] = set()
        self.needs_archived_events = False  # A lost commit can have others among the skipped ones.

    def list_commits(self, sites: Iterable[str]) -> Task[None]:
        cursors = {site: 0 for site in sites if site not in self.listed_sites}
        self.listed_sites.update(cursors)
        votes: dict[str, dict[bytes, int]] = defaultdict(dict)  # Sequences, by site and release id.
        bare_charges, event_counts = [], dict.fromkeys(cursors, 0)
        next_pages = self._request_pages(cursors)
        while cursors:
            pages = yield from wait_for_result(next_pages)
            pages = {site: page for site, page in pages.items() if site in cursors}
            cursors = {
                site: page.next_sequence for site, page in pages.items() if page.next_sequence
            }
            next_pages = self._request_pages(cursors)
            if cursors:
                yield from self._run.flush_output()
            lost_ids = self._select_lost_ids(pages.values())
            # Sites can have forgotten a reopened attempt, and the charges that it inherited.
            open_attempts = {
                number
                for request in self._state.requests.values()
                if request.attempt and request.attempt not in self._state.reopened_attempts
                for number in (request.attempt, *request.supersedes)
            }
            for site, page in pages.items():
                if page.has_lost_time:
                    self.sites_with_lost_time.add(site)
                events = [
                    item for item in page.events if item.supersedes or item.release_id in lost_ids
                ]
                event_counts[site] += len(events)
                self.needs_archived_events |= any(
                    item.kind != "vote" and item.attempt <= self._last_skipped_attempt
                    for item in events
                    if item.release_id in lost_ids and self._last_skipped_attempt
                )
                for event in events:
                    self.successors.add_event(site, event, event.release_id in lost_ids)
                    if not event.release_id:
                        bare_charges.append((site, event))
                    elif event.release_id in lost_ids and (
                        event.attempt in self._state.reopened_attempts
                        # A commit in progress logs its own charges. A settlement may not: if
                        # the lost entries had one, the site can have forgotten the attempt.
                        or event.attempt not in open_attempts
                    ):
                        self._add_event(site, event, votes[site])
            for site in [site for site in cursors if event_counts[site] >= MAX_LOST_EVENTS]:
                del cursors[site]
                self.truncated_sites.add(site)
                self._run.add_problem([site], f"{site} has more lost commits than one repair reads")
        yield from wait_for_result(next_pages)  # Only a truncated site's can be pending.
        for site, event in bare_charges:  # Last, since a commit can name their payer.
            release = self.releases[site, event.sequence] = LostRelease(b"", 2**63)
            self._indexes[site].add_commit(release, event.sequence, event.sequence)
        self.releases = dict(sorted(self.releases.items(), key=lambda item: item[1].time_ms))
        for rank, release in enumerate(self.releases.values(), 1):
            release.rank = rank

    def _request_pages(self, cursors: dict[str, int]) -> Future[dict[str, recovery.CommitPage]]:
        queries = {
            site: recovery.ListCommits(cursor, self._skipped_positions.get(site))
            for site, cursor in cursors.items()
        }
        return Future(self._run.query_sites(queries, recovery.CommitPage))

    def _select_lost_ids(self, pages: Iterable[recovery.CommitPage]) -> set[bytes]:
        """Look the ids up in the order of the pages, which is nearly that of their records."""
        if len(self._saved_ids) > MAX_CACHED_ID_COUNT:
            self._saved_ids.clear()
        lost_ids = set()
        for key in dict.fromkeys([event.release_id for page in pages for event in page.events]):
            if key in self._saved_ids or isinstance(self._archive.get_release(key), Saved):
                self._saved_ids.add(key)
            else:
                lost_ids.add(key)
        return lost_ids

    def fetch_next_window(self) -> Task[dict[str, list[CommitRecord]]]:
        """Return the first pages for `read_window`. This can overlap the previous one's work."""
        self._max_rank += WINDOW_RELEASE_COUNT
        return self._fetch_records()

    def _fetch_records(self) -> Task[dict[str, list[CommitRecord]]]:
        """Return a page of each site with unread commits in the window; empty if it failed."""
        queries = {
            site: recovery.ReadCommits(sequences)
            for site, index in self._indexes.items()
            if (sequences := index.list_sequences(self._max_rank))
        }
        pages = yield from self._run.query_sites(queries, list[CommitRecord])
        return {site: pages.get(site, [])[: len(item.sequences)] for site, item in queries.items()}

    def read_window(self, pages: dict[str, list[CommitRecord]]) -> Task[list[LostRelease]]:
        """Return the next releases, with the record of each site that has committed them."""
        while pages:
            for site, records in pages.items():
                index = self._indexes[site]
                del index.sequences[: 2 * len(records)]
                for record in records:
                    self._add_record(site, index.releases.popleft(), record)
                if not records:
                    self._run.fail_site(site, "must be connected and serving")
                    for release in self._indexes.pop(site).releases:
                        release.unread_count -= 1
            pages = yield from self._fetch_records()
        window = takewhile(lambda item: item[1].rank <= self._max_rank, self.releases.items())
        return [self.releases.pop(key) for key, release in list(window) if not release.unread_count]

    def list_first_releases(
        self, release: LostRelease, sites: Iterable[str]
    ) -> list[tuple[str, bytes, LostRelease]]:
        """Return each site and drawn statistic id, with the release that committed it first."""
        return [
            (site, key[-1], self._first_releases.get(key, release))
            for site in sites
            for key in release.list_draw_keys(site, release.records[site])
        ]

    def forget_payers(self, releases: list[LostRelease]) -> None:
        """Call once the charges of `releases` are logged."""
        for release in releases:
            for site, record in release.records.items():
                for key in release.list_draw_keys(site, record):
                    self._first_releases.pop(key, None)

    def _add_event(self, site: str, event: AttemptEvent, votes: dict[bytes, int]) -> None:
        release_id = event.release_id
        if event.kind == "vote":
            votes[release_id] = event.sequence
        elif event.kind == "abort":
            if release := self.releases.get(release_id):
                release.aborts = tuple((dict(release.aborts) | {site: event.attempt}).items())
        elif (
            vote_sequence := event.sequence if event.kind == "restore" else votes.pop(release_id, 0)
        ):
            release = self.releases.setdefault(release_id, LostRelease(release_id, event.time_ms))
            if event.attempt not in release.attempts:
                release.attempts += (event.attempt,)
            self._indexes[site].add_commit(release, vote_sequence, event.sequence)

    def _add_record(self, site: str, release: LostRelease, record: CommitRecord) -> None:
        release.unread_count -= 1
        dataset = self._state.datasets.get(record.dataset)
        is_valid = record.definitions and len(record.restricted_ids) in (0, len(record.definitions))
        previous, keys = release.records.get(site), release.list_draw_keys(site, record)
        if previous and release.list_draw_keys(site, previous) != keys:
            return
        if previous and record.is_restored and not previous.is_restored:
            return  # The site had forgotten its commit, which has the values and the decision.
        if not is_valid or dataset is None or site not in dataset.account_offsets:
            return
        is_authentic = self._run.services.signer.is_decision_authentic
        if record.decision and not (
            (record.attempt, record.decision) in release.first_decisions.values()
            or is_authentic(record.attempt, release.release_id, record.decision)
        ):
            record = replace(record, decision=None)
        if record.decision:
            release.first_decisions.setdefault(site, (record.attempt, record.decision))
        release.records[site], release.is_verified = record, False
        for key in keys:
            self._first_releases.setdefault(key, release)
