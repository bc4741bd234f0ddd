"""Reads from the sites' audit trails the commits of the releases that the log has no decision of.

A first pass lists only ids, and the second reads each site's commits. Both can skip the events up
to a site's `archived_position`.
"""

from array import array
from collections import defaultdict, deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cache, partial
from itertools import islice, takewhile

from stickystats.coordinator.recovery.decisions import is_decision_known, list_staged_reporters
from stickystats.coordinator.recovery.repair.run import RepairRun
from stickystats.coordinator.recovery.repair.tasks import Future, Task, wait_for_result
from stickystats.coordinator.state.archive import Saved
from stickystats.protocol import repair_messages as recovery
from stickystats.protocol.messages import DecisionRecord
from stickystats.protocol.repair_messages import AttemptEvent, CommitRecord

WINDOW_RELEASE_COUNT = 256
MAX_CACHED_ID_COUNT = 100_000
MAX_LOST_EVENTS = 1_000_000  # Per site and run. It bounds the leader's memory.


@dataclass(slots=True, eq=False)
class LostRelease:
    release_id: bytes  # Empty for charges that a site's restore added without a release.
    time_ms: int
    unread_count: int = 0  # Of its commits.
    rank: int = 0  # By `time_ms`. It affects only how many records are in memory at once.
    is_verified: bool = False  # `records` has only those that match `release_id`.
    records: dict[str, CommitRecord] = field(default_factory=dict)  # By site.
    decision: DecisionRecord | None = None  # The first authentic one that any site has.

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
    def __init__(
        self, run: RepairRun, skips_archived_events: bool, skips_staged_commits: bool = False
    ) -> None:
        self._run = run
        self._skips_staged_commits = skips_staged_commits
        self._state, self._archive = run.machine.state, run.machine.archive
        # Both advance during a run, and only those of one instant describe each other.
        sites = self._state.sites if skips_archived_events else {}
        self._skipped_positions = {name: site.archived_position for name, site in sites.items()}
        self._last_skipped_attempt = self._state.last_archived_attempt if sites else 0
        self._indexes: dict[str, _SiteIndex] = defaultdict(_SiteIndex)
        self._max_rank = 0
        self._saved_ids: set[bytes] = set()  # A cache, since the sites list mostly the same ids.
        self.releases: dict[object, LostRelease] = {}  # Those that `read_window` has yet to return.
        self.listed_sites: set[str] = set()
        self.truncated_sites: set[str] = set()  # The next run continues with their later commits.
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
            list_reporters = cache(partial(list_staged_reporters, self._run.machine))
            for site, page in pages.items():
                for event in (event for event in page.events if event.release_id in lost_ids):
                    key = (event.release_id, event.attempt)
                    if event.kind == "vote":
                        votes[site][event.release_id] = event.sequence
                    elif is_decision_known(self._run.machine, *key) or (
                        self._skips_staged_commits and site in list_reporters(*key)
                    ):
                        votes[site].pop(event.release_id, None)
                    else:
                        event_counts[site] += 2  # With its vote.
                        last_skipped = self._last_skipped_attempt
                        self.needs_archived_events |= 0 < last_skipped >= event.attempt
                        if event.release_id:
                            self._add_commit(site, event, votes[site])
                        else:
                            bare_charges.append((site, event))
            for site in [
                site for site in cursors if event_counts[site] + len(votes[site]) >= MAX_LOST_EVENTS
            ]:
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

    def _add_commit(self, site: str, event: AttemptEvent, votes: dict[bytes, int]) -> None:
        release_id = event.release_id
        if vote_sequence := event.sequence if event.kind == "restore" else votes.pop(release_id, 0):
            release = self.releases.setdefault(release_id, LostRelease(release_id, event.time_ms))
            self._indexes[site].add_commit(release, vote_sequence, event.sequence)

    def _add_record(self, site: str, release: LostRelease, record: CommitRecord) -> None:
        release.unread_count -= 1
        dataset = self._state.datasets.get(record.dataset)
        is_valid = record.definitions and len(record.restricted_ids) in (0, len(record.definitions))
        if not is_valid or dataset is None or site not in dataset.account_offsets:
            return
        release.records.setdefault(site, record)
        decision = self._find_authentic_decision(release, record)
        if decision and (release.decision is None or decision.sort_key < release.decision.sort_key):
            release.decision = decision

    def _find_authentic_decision(
        self, release: LostRelease, record: CommitRecord
    ) -> DecisionRecord | None:
        signer, release_id = self._run.services.signer, release.release_id
        if (decision := record.decision) and decision.release_id == release_id:
            is_authentic = decision == release.decision or signer.is_decision_authentic(decision)
            return decision if is_authentic else None
        stored, attempt = record.stored_decision, record.attempt
        if stored and signer.is_stored_decision_authentic(attempt, release_id, stored):
            return DecisionRecord(0, 0, attempt, release_id, b"", (), stored.payer, stored.contexts)
        return None
