"""Finds who paid for the draws that a recovered release repeated at no cost.

The release that first committed such a draw may be unrecoverable, or be recovered only later, from
another site. So each member's audit trail is read for the earlier commits that the archive lacks.
"""

from collections import defaultdict
from collections.abc import Container, Iterator, Mapping, Sequence

from stickystats.coordinator.commit.recovery_run import RecoveryError, RecoveryRun, Task
from stickystats.coordinator.state.archive import Saved
from stickystats.protocol import recovery
from stickystats.query.identity import list_drawn_ids

MAX_OPEN_VOTES = 100_000  # Far more than a site can hold between a vote and its commit.


def iterate_commits(
    page: recovery.CommitPage, votes: dict[bytes, int]
) -> Iterator[tuple[int, recovery.AttemptEvent]]:
    """Yield the sequence of each commit's vote, and the commit.

    `votes` has the sequence of each release id's latest vote, and is updated for the next page.
    """
    for event in page.events:
        if event.is_unpublished:
            continue
        vote_sequence = votes.pop(event.release_id, None)
        if event.is_restored:
            vote_sequence = event.sequence
        if not event.is_commit:
            votes[event.release_id] = event.sequence
        elif vote_sequence is not None:
            yield vote_sequence, event
    while len(votes) > MAX_OPEN_VOTES:
        del votes[next(iter(votes))]


def read_votes(
    run: RecoveryRun, site: str, sequences: Sequence[int]
) -> Task[list[recovery.VotedRequest]]:
    """Return one request per item of `sequences`."""
    requests: list[recovery.VotedRequest] = []
    while remaining := tuple(sequences[len(requests) :]):
        query = recovery.ReadVotes(remaining)
        page = yield from run.query_site(site, query, list[recovery.VotedRequest])
        if not page:
            raise RecoveryError(f"{site} has no vote at sequence {remaining[0]}")
        requests += page[: len(remaining)]
    return requests


class FirstPayers:
    """Lives for one run, in which it reads each audit trail at most once."""

    def __init__(self, run: RecoveryRun) -> None:
        self._run = run
        self._cursors: dict[str, int] = defaultdict(int)  # By site.
        self._votes: dict[str, dict[bytes, int]] = defaultdict(dict)  # By site.
        # The first commit's sequence and analyst, by (site, dataset, snapshot) and statistic id.
        self._commits: dict[tuple[str, str, str], dict[bytes, tuple[int, str]]] = defaultdict(dict)

    def read_commits(self, ends: Mapping[str, int], skipped_ids: Container[bytes]) -> Task[None]:
        """Read each site's trail up to its sequence in `ends`, except for `skipped_ids`."""
        archive, cursors = self._run.machine.archive, self._cursors
        while sites := [site for site in ends if cursors[site] < ends[site]]:
            queries = {site: recovery.ListCommits(cursors[site]) for site in sites}
            pages = yield from self._run.query_sites(queries, recovery.CommitPage)
            # The sites' pages have mostly the same ids, so each is looked up once.
            lost_ids = {
                item
                for item in {event.release_id for page in pages.values() for event in page.events}
                if item not in skipped_ids and not isinstance(archive.get_release(item), Saved)
            }
            for site, page in pages.items():
                commits = {
                    sequence: commit
                    for sequence, commit in iterate_commits(page, self._votes[site])
                    if commit.release_id in lost_ids
                }
                requests = yield from read_votes(self._run, site, tuple(commits))
                for commit, request in zip(commits.values(), requests, strict=True):
                    source = (site, request.dataset, request.snapshot)
                    self.add_commit(source, commit, request.definitions, request.analyst)
                cursors[site] = max(page.next_sequence or ends[site], cursors[site] + 1)

    def add_commit(
        self,
        source: tuple[str, str, str],
        commit: recovery.AttemptEvent,
        definitions: Sequence[bytes],
        analyst: str,
    ) -> None:
        """Call for a commit of `skipped_ids` whose release is not recovered after all."""
        draws, item = self._commits[source], (commit.sequence, analyst)
        for drawn_id in list_drawn_ids(definitions, commit.restricted_ids):
            draws[drawn_id] = min(item, draws.get(drawn_id, item))

    def find_analyst(self, source: tuple[str, str, str], drawn_id: bytes, sequence: int) -> str:
        """Return who committed the draw before `sequence` at (site, dataset, snapshot), or ""."""
        first_sequence, analyst = self._commits[source].get(drawn_id, (sequence, ""))
        return analyst if first_sequence < sequence else ""
