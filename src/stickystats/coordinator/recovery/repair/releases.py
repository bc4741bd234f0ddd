"""Logs the decision of each lost commit. `recovery.documents` then collects their documents."""

from collections.abc import Collection, Iterator
from functools import partial

from stickystats.coordinator.recovery.decisions import (
    can_charge_all_sites,
    has_uncharged_draws,
    is_decision_known,
    list_sites_with_lost_time,
)
from stickystats.coordinator.recovery.repair.charges import create_copies, find_decision
from stickystats.coordinator.recovery.repair.commits import CommitReader, LostRelease
from stickystats.coordinator.recovery.repair.networks import FoundNetwork, NetworkFinder
from stickystats.coordinator.recovery.repair.run import RepairRun
from stickystats.coordinator.recovery.repair.tasks import Future, Task, wait_for_result
from stickystats.coordinator.state.commands import CopiedDecision, CopyDecisions
from stickystats.coordinator.state.model import describe_sites

MAX_ENTRY_BYTES = 800_000  # Of definitions. An entry ends with the one that reaches it.
MAX_ENTRY_DECISIONS = 128


class ReleaseCopier:
    def __init__(self, run: RepairRun, is_requested: bool, is_continuation: bool) -> None:
        """A requested repair, or one that must test earlier failures, reads the whole history.

        A continuation follows a run that reached `MAX_LOST_EVENTS`, and skips what is staged.
        """
        self._run = run
        self._state, self._archive = run.machine.state, run.machine.archive
        self._create_reader = partial(CommitReader, run, skips_staged_commits=is_continuation)
        self._reader = self._create_reader(not (is_requested or self._state.repair_failures))
        self._networks = NetworkFinder(run)
        self._failures: dict[str, str] = {}  # By site: why a release of it needs somebody's action.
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
            self._reader = self._create_reader(skips_archived_events=False)
            return (yield from self.copy_releases(sites, ready_sites))
        next_pages = Future(reader.fetch_next_window())
        while reader.releases:
            window = yield from reader.read_window((yield from wait_for_result(next_pages)))
            next_pages = Future(reader.fetch_next_window())
            if reader.releases:
                yield from self._run.flush_output()
            yield from wait_for_result(Future(self._copy_window(window)), [next_pages])
        self._run.failed_sites |= reader.truncated_sites

    @property
    def is_truncated(self) -> bool:
        return bool(self._reader.truncated_sites)

    def list_changed_failures(self) -> tuple[tuple[str, str], ...]:
        """Return the changes to `CoordinatorState.repair_failures`. An empty cause removes one."""
        return tuple(
            (site, cause)
            for site in sorted(self._reader.listed_sites - self._run.failed_sites)
            if (cause := self._failures.get(site, "")) != self._state.repair_failures.get(site, "")
        )

    def _copy_window(self, window: list[LostRelease]) -> Task[None]:
        machine, copies = self._run.machine, []
        for lost in window:
            network = yield from self._networks.find_network(lost)
            is_complete = self._check_release(lost, network)
            copies += [
                copied
                for copied in create_copies(
                    machine, lost, network, self._run.services.get_time_ms()
                )
                if not is_decision_known(machine, lost.release_id, copied.decision.attempt)
                and (is_complete or has_uncharged_draws(machine, copied))
            ]
        copies.sort(key=lambda copied: (not copied.decision.payer, copied.decision.sort_key))
        for batch in _split_entries(copies):
            links = list(map(self._run.services.get_link, batch[0].snapshots))
            positions = {link.name: link.position for link in links if link.position is not None}
            command = CopyDecisions(positions, tuple(batch))
            yield from self._run.submit_command(command, links[0].name if len(links) == 1 else None)

    def _check_release(self, lost: LostRelease, network: FoundNetwork | None) -> bool:
        """Return whether the release can get its document. Otherwise report the cause, if any."""
        run, state, reader = self._run, self._state, self._reader
        if not lost.release_id or not lost.records:
            return False
        if network is None:
            if any(record.is_restored for record in lost.records.values()):
                run.add_problem(lost.records, "no connected site has their network snapshot", 1)
                self.awaited_sites |= state.sites.keys() - reader.listed_sites
            return False
        is_recorded = self._archive.find_network(network.network_id) is not None
        name = next(iter(lost.records.values())).dataset
        missing_sites = network.snapshots.keys() - lost.records.keys()
        epoch = lost.decision.epoch if lost.decision else 0
        denying_sites = missing_sites & reader.listed_sites
        for site in list_sites_with_lost_time(run.machine, name, denying_sites, epoch):
            run.add_notice(
                f"{site} was rolled back too, and lacks commits that other sites have; any "
                "release that was published returns when its request is sent again"
            )
        if is_recorded and lost.decision and can_charge_all_sites(run.machine, name, lost.decision):
            return True
        if denying_sites - run.failed_sites - reader.truncated_sites:
            return False  # One of them has not committed it, and now never will.
        self.awaited_sites |= missing_sites
        if unknown_sites := sorted(missing_sites - state.sites.keys()):
            cause = f"the operator must invite these sites again: {describe_sites(unknown_sites)}"
        elif missing_sites:
            names = describe_sites(sorted(missing_sites))
            cause = f"these sites must be connected and serving: {names}"
        elif not is_recorded:
            cause = "the coordinator lacks a snapshot or a schema of theirs"
        elif find_decision(run.machine, lost) is None:
            cause = f"the operator must repeat the change to a roster of {min(lost.records)} alone"
        else:
            return True
        (run.add_problem if missing_sites else self._add_failure)(lost.records, cause, 1)
        return False

    def _add_failure(self, sites: Collection[str], cause: str, release_count: int) -> None:
        """As `RepairRun.add_problem`, for a cause that the status must show."""
        self._run.add_problem(sites, cause, release_count)
        self._failures |= dict.fromkeys(sites, cause)


def _split_entries(copies: list[CopiedDecision]) -> Iterator[list[CopiedDecision]]:
    """Each entry has one set of reporting sites, so that a single site pays for its own."""
    batch: list[CopiedDecision] = []
    size_bytes = 0
    for copied in copies:
        is_full = size_bytes >= MAX_ENTRY_BYTES or len(batch) == MAX_ENTRY_DECISIONS
        if batch and (is_full or batch[0].snapshots.keys() != copied.snapshots.keys()):
            yield batch
            batch, size_bytes = [], 0
        batch.append(copied)
        size_bytes += sum(map(len, copied.definitions))
    if batch:
        yield batch
