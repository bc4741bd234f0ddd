"""Lets committed pooled attempts finish before the drop of a site becomes active.

A superseded pooled attempt is drawn and charged again. So a roster that would supersede one becomes
active only in an entry that lists it as *drained*: no pooled attempt is between its votes and its
publication, and the leader records no further votes. Any other entry that completes the roster only
sets `Dataset.is_draining`, and the leader logs an `ActivateRosters` later.

A site that is dropped must not prevent its drop, so a drain has a timeout. That does not run while
the delay is due to a site that stays, since the new roster needs that site too. While no site is
late, as during an assembly, only a much longer timeout runs.

An upgrade or a rollback can leave a committed attempt without logged votes. The drain waits for
such an *unverified* attempt until a repeated prepare shows that no site has committed it.
"""

import math
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass

from stickystats.coordinator.commit.links import SILENCE_TIMEOUT_MS, Links
from stickystats.coordinator.state.lost_rosters import has_lost_outcome
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Request
from stickystats.coordinator.state.rollback import get_last_uncertain_attempt
from stickystats.protocol.messages import SiteEvent
from stickystats.query.pooled import read_mechanism

DRAIN_TIMEOUT_MS = 5000.0
# While no site is late. A faulty site can answer every call at once, with an invalid reply.
UNATTRIBUTED_TIMEOUT_MS = 300_000.0
ACTIVATION_INTERVAL_MS = 1000.0  # Between proposals of `ActivateRosters`.

_RequestIndex = dict[bytes, OrderedDict[int, Request]]  # By roster id, then attempt.


@dataclass(slots=True)
class _Drain:
    remaining_sites: frozenset[str]
    start_ms: float
    update_ms: float
    deadline_ms: float
    awaited_sites: frozenset[str] = frozenset()  # Those of `remaining_sites` that delay it.
    unattributed_delay_ms: float = 0.0  # The total time in which no site was late.

    def is_expired(self, now_ms: float) -> bool:
        """The proposal was withdrawn, or the approving site has stopped repeating its event."""
        return now_ms >= self.update_ms + SILENCE_TIMEOUT_MS


class PooledDrain:
    """Lives for one term of leadership."""

    def __init__(
        self,
        machine: CoordinatorMachine,
        get_links: Callable[[Request], Links],
        get_unanswered_sites: Callable[[Request], list[str] | None],
    ) -> None:
        self._machine = machine
        self._get_links = get_links
        self._get_unanswered_sites = get_unanswered_sites
        self._drains: dict[str, _Drain] = {}  # By dataset.
        self._committed: _RequestIndex = {}
        self._unverified: _RequestIndex = {}
        self._next_activation_ms = -math.inf

    def add_request(self, request: Request) -> None:
        """Call once the votes on `request` are proposed, since a site can then be sent a commit."""
        self._add_to_index(self._committed, request)

    def add_unverified_request(self, request: Request) -> None:
        """Call in order of attempt number, for each inherited request without logged votes."""
        self._add_to_index(self._unverified, request)

    def remove_unverified_request(self, request: Request) -> None:
        self._remove_from_index(self._unverified, request)

    def remove_request(self, request: Request) -> None:
        self._remove_from_index(self._committed, request)
        self.remove_unverified_request(request)

    def list_awaited_sites(self, dataset: str, now_ms: float) -> list[str]:
        """Return the sites that stay, and for which the dataset's drain waits without a timeout."""
        drain = self._drains.get(dataset)
        return [] if drain is None or drain.is_expired(now_ms) else sorted(drain.awaited_sites)

    def drain_for_event(
        self, event: SiteEvent, unlogged_sites: set[str], now_ms: float
    ) -> tuple[bytes, ...] | None:
        """Return the ids of the drained rosters that `event` completes, or None if it must wait.

        It waits for up to `DRAIN_TIMEOUT_MS`, so that a roster is usually active when its last
        approval is confirmed. The site repeats the event meanwhile. `unlogged_sites` have an event
        that is not yet applied, and include the sender of `event`.
        """
        drained_ids, is_delayed = [], False
        for name, dataset in self._machine.state.datasets.items():
            roster_id, view = dataset.proposed_roster_id, event.datasets.get(name)
            if roster_id is None or view is None or roster_id not in view.roster_ids:
                continue
            unready_sites = self._machine.registry.get_unready_sites(name, roster_id)
            if dataset.is_draining or not unlogged_sites.issuperset(unready_sites):
                continue
            if self._continue_drain(name, roster_id, now_ms):
                drained_ids.append(roster_id)
            else:
                is_delayed |= now_ms < self._drains[name].start_ms + DRAIN_TIMEOUT_MS
        return None if is_delayed else tuple(drained_ids)

    def take_drained_roster_ids(self, now_ms: float) -> tuple[bytes, ...]:
        """Drain each dataset with `is_draining`. Return the ids for an `ActivateRosters`."""
        roster_ids = tuple(
            dataset.proposed_roster_id
            for name, dataset in self._machine.state.datasets.items()
            if dataset.is_draining and dataset.proposed_roster_id is not None
            if self._continue_drain(name, dataset.proposed_roster_id, now_ms)
        )
        if not roster_ids or now_ms < self._next_activation_ms:
            return ()
        self._next_activation_ms = now_ms + ACTIVATION_INTERVAL_MS
        return roster_ids

    def is_draining(self, request: Request, now_ms: float) -> bool:
        """Return whether `request` is pooled, and a drop is about to supersede it."""
        drain = self._drains.get(request.dataset)
        if self._machine.state.datasets[request.dataset].supersession_sweep is not None:
            loses_site = self._machine.admission.supersession.needs_dropped_site(request)
        elif drain is not None and not drain.is_expired(now_ms):
            loses_site = self._loses_site(request, drain.remaining_sites)
        else:
            return False
        return loses_site and read_mechanism(request.definitions[0]) is not None

    def _continue_drain(self, dataset: str, roster_id: bytes, now_ms: float) -> bool:
        """Return whether the drain for the proposed `roster_id` has finished or timed out."""
        drain = self._drains.get(dataset)
        sites = frozenset(self._machine.archive.get_roster(roster_id).site_names)
        if drain is None or drain.is_expired(now_ms) or drain.remaining_sites != sites:
            drain = self._drains[dataset] = _Drain(sites, now_ms, now_ms, now_ms + DRAIN_TIMEOUT_MS)
        elapsed_ms, drain.update_ms = now_ms - drain.update_ms, now_ms
        # A late site delays every attempt of its roster, so the oldest one stands for all.
        oldest = _list_oldest_requests(self._committed)
        unverified = _list_oldest_requests(self._unverified)
        oldest += [it for it in unverified if self._needs_verification(it, sites)]
        requests = [it for it in oldest if it.dataset == dataset and self._loses_site(it, sites)]
        links = {link for request in requests for link in self._get_links(request)}
        down_sites = {link.name for link in links if not link.is_up(now_ms)}
        late_sites: set[str] = set()
        for unanswered_sites in map(self._get_unanswered_sites, requests):
            # An attempt starts only while all of its sites are up.
            late_sites.update(down_sites if unanswered_sites is None else unanswered_sites)
        drain.awaited_sites = sites & (late_sites | down_sites)
        if not sites.isdisjoint(down_sites):
            drain.deadline_ms = now_ms + DRAIN_TIMEOUT_MS
        elif drain.awaited_sites:
            drain.deadline_ms += elapsed_ms
        elif not late_sites and drain.unattributed_delay_ms < UNATTRIBUTED_TIMEOUT_MS:
            drain.unattributed_delay_ms += elapsed_ms
            drain.deadline_ms += elapsed_ms
        return not requests or now_ms >= drain.deadline_ms

    def _needs_verification(self, request: Request, remaining_sites: frozenset[str]) -> bool:
        state = self._machine.state
        if remaining_sites.isdisjoint(link.name for link in self._get_links(request)):
            return False  # No site would be charged for both it and its successor.
        if has_lost_outcome(state, self._machine.archive, request):
            return False  # A site has unpinned its roster, so it can never finish.
        is_uncertain = request.attempt <= get_last_uncertain_attempt(state)
        return is_uncertain or state.may_have_sent_commit(request)

    def _add_to_index(self, index: _RequestIndex, request: Request) -> None:
        if read_mechanism(request.definitions[0]):
            index.setdefault(self._get_roster_id(request), OrderedDict())[request.attempt] = request

    def _remove_from_index(self, index: _RequestIndex, request: Request) -> None:
        if requests := index.get(roster_id := self._get_roster_id(request)):
            requests.pop(request.attempt, None)
            if not requests:
                del index[roster_id]

    def _loses_site(self, request: Request, remaining_sites: frozenset[str]) -> bool:
        return not remaining_sites.issuperset(link.name for link in self._get_links(request))

    def _get_roster_id(self, request: Request) -> bytes:
        return self._machine.archive.get_network(request.network_snapshot_id).record.roster_id


def _list_oldest_requests(index: _RequestIndex) -> list[Request]:
    return [next(iter(requests.values())) for requests in index.values()]
