"""The recoveries that stewards or the operator have started at this leader, and wait for."""

import math
from dataclasses import dataclass
from itertools import chain

from stickystats.consensus.interface import Peer
from stickystats.coordinator.commit.dataset_recovery import DatasetRecovery
from stickystats.coordinator.commit.recovery_run import (
    CONNECTION_TIMEOUT_MS,
    LeaderServices,
    RecoveryError,
    RecoveryRun,
    Task,
)
from stickystats.coordinator.commit.release_recovery import ReleaseRecovery
from stickystats.coordinator.state.archive import NetworkRecord
from stickystats.coordinator.state.commands import FinishRecovery
from stickystats.coordinator.state.legacy.lost_rosters import has_lost_outcome
from stickystats.coordinator.state.rollback import may_report_history
from stickystats.protocol.messages import RecoveryAnswer
from stickystats.query.identity import hash_fields

# An RPC on the group port. Its payload and its result are as in `Recoveries.poll_run`.
RECOVER_METHOD = "recover_history"
TICK_MS = 100.0
POLL_TIMEOUT_MS = 15_000.0  # A run that nobody has polled for this long is dropped.
RUN_ID_BYTES = 20
MAX_ACTIVE_RUNS = 4  # Per site. A further one starts once one of them has ended.


@dataclass(slots=True)
class _PolledRun:
    run: RecoveryRun
    task: Task[None] | None  # `None` once it has finished.
    polled_ms: float


class Recoveries:
    """Lives for one term of leadership, for which `nonce` is unique."""

    def __init__(self, services: LeaderServices, nonce: bytes) -> None:
        self._services = services
        self._nonce = nonce
        self._run_count = 0
        self._runs: dict[tuple[str | None, int], _PolledRun] = {}  # By site and request id.
        self.deadline_ms = math.inf

    def poll_run(self, site: str | None, request_id: int, now_ms: float) -> tuple[str, ...] | None:
        """Recover from `site`, or from every site if it is `None`. A new `request_id` starts a run.

        Return what could not be recovered, or `None` until the run has finished.
        """
        if (polled := self._runs.get((site, request_id))) is None:
            active_sites = [key[0] for key, item in self._runs.items() if item.task is not None]
            if active_sites.count(site) >= MAX_ACTIVE_RUNS:
                return None
            self._run_count += 1
            run_id = hash_fields("recovery", self._nonce, self._run_count.to_bytes(8))
            run = RecoveryRun(self._services, run_id[:RUN_ID_BYTES], now_ms)
            task = _recover_history(run, site)
            polled = self._runs[site, request_id] = _PolledRun(run, task, now_ms)
            self.deadline_ms = now_ms
        polled.polled_ms = now_ms
        return tuple(polled.run.problems) if polled.task is None else None

    def receive_answer(self, site: str, answer: RecoveryAnswer) -> None:
        for polled in self._runs.values():
            polled.run.add_answer(site, answer)

    def finish_assembly(self, call_id: bytes, documents: dict[int, bytes]) -> None:
        for polled in self._runs.values():
            polled.run.add_documents(call_id, documents)

    def flush(self, now_ms: float) -> list[tuple[Peer, bytes]]:
        output: list[tuple[Peer, bytes]] = []
        for key, polled in list(self._runs.items()):
            polled.run.now_ms = now_ms
            if now_ms - polled.polled_ms >= POLL_TIMEOUT_MS:
                del self._runs[key]
            elif polled.task is not None:
                try:
                    next(polled.task)
                except StopIteration:
                    polled.task = None
                output += polled.run.output
                polled.run.output.clear()
        self.deadline_ms = now_ms + TICK_MS if self._runs else math.inf
        return output


def _recover_history(run: RecoveryRun, site: str | None) -> Task[None]:
    sites = run.machine.state.sites

    def list_joined_sites() -> list[str]:
        return [name for name, record in sites.items() if record.authority]

    def is_view_current(name: str) -> bool:
        link = run.get_link(name)
        return link.is_up(run.now_ms) and link.event_number <= sites[name].event_number

    # A network snapshot is recorded from the views of all its sites.
    yield from run.wait_until(
        lambda: all(map(is_view_current, list_joined_sites())), CONNECTION_TIMEOUT_MS
    )
    for name in list_joined_sites() if site is None else [site]:
        try:
            yield from _recover_from_site(run, name)
        except RecoveryError as error:
            run.add_problem(f"the history of {name} is not fully recovered: {error}")


def _recover_from_site(run: RecoveryRun, site: str) -> Task[None]:
    datasets = DatasetRecovery(run, site)
    yield from datasets.recover_datasets()
    yield from datasets.recover_networks()
    yield from ReleaseRecovery(run, site, datasets.network_ids).recover_releases()
    yield from _recover_successors(run, site)
    yield from datasets.recover_active_rosters()
    state = run.machine.state
    is_awaited = site in state.unrecovered_charges and site not in state.repaired_sites
    if not run.is_incomplete and (is_awaited or may_report_history(state, site)):
        yield from run.submit_command(FinishRecovery(site))


def _recover_successors(run: RecoveryRun, site: str) -> Task[None]:
    """Recover from the other sites the releases of the rosters that lacked `site`.

    The recovered roster redirects the requests of `lost_rosters`, so their successors must be saved
    by then. `site` has none of them if it was dropped and has returned, or has joined later.
    """
    state, archive = run.machine.state, run.machine.archive
    if not any(has_lost_outcome(state, archive, item) for item in state.requests.values()):
        return
    for name in [name for name in state.sites if name != site]:
        if not run.get_link(name).is_up(run.now_ms):
            continue
        datasets = DatasetRecovery(run, name)
        try:
            yield from datasets.recover_datasets()
            yield from datasets.recover_networks()
            network_ids = set(chain(*datasets.network_ids.values())).difference(
                *map(archive.list_recovered_network_ids, state.datasets)
            )
            networks = filter(None, map(archive.find_network, network_ids))
            if any(_is_lost_without_site(run, network.record, site) for network in networks):
                yield from ReleaseRecovery(run, name, datasets.network_ids).recover_releases()
        except RecoveryError as error:
            run.add_problem(f"the history of {name} is not fully recovered: {error}")


def _is_lost_without_site(run: RecoveryRun, record: NetworkRecord, site: str) -> bool:
    """Return whether the roster of `record` lacks `site`, and can have followed the active one."""
    active_id, get_roster = (
        run.machine.state.datasets[record.dataset].roster_id,
        run.machine.archive.get_roster,
    )
    is_later = get_roster(record.roster_id).version >= get_roster(active_id).version
    return is_later and record.roster_id != active_id and site not in record.sites
