"""Lets committed pooled attempts finish before the drop of a site becomes active.

A superseded pooled attempt is drawn and charged again. So the leader logs the last approval of a
drop only once no pooled attempt is between its votes and its publication, and meanwhile records no
further votes. The approving site repeats its event until it is logged.

Any other entry that completes a drop, such as a repeated proposal, only sets `Dataset.is_draining`.
The leader then waits in the same way, and logs an `ActivateRosters`.
"""

import math
from collections.abc import Callable, Iterable
from itertools import chain
from typing import NamedTuple

from stickystats.coordinator.commit.attempts import Attempt
from stickystats.coordinator.commit.links import SILENCE_TIMEOUT_MS, Links
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Request
from stickystats.protocol.messages import SiteEvent
from stickystats.query.pooled import read_mechanism

DRAIN_TIMEOUT_MS = 5000.0  # A site that does not commit cannot prevent its drop.
ACTIVATION_INTERVAL_MS = 1000.0  # Between proposals of `ActivateRosters`.


class _Drain(NamedTuple):
    remaining_sites: frozenset[str]
    start_ms: float
    expiry_ms: float  # Reached if the approving site stops repeating its event.


class PooledDrain:
    """Lives for one term of leadership."""

    def __init__(self, machine: CoordinatorMachine, get_links: Callable[[Request], Links]) -> None:
        self._machine = machine
        self._get_links = get_links
        self._drains: dict[str, _Drain] = {}  # By dataset.
        self._next_activation_ms = -math.inf

    def delay_event(
        self, event: SiteEvent, unlogged_sites: set[str], attempts: Iterable[Attempt], now_ms: float
    ) -> bool:
        """Start a drain for each roster that `event` can activate. Return whether it must wait.

        `unlogged_sites` have an event that is not yet applied, and include the sender of `event`.
        """
        machine, roster_ids = self._machine, {}
        for name, dataset in machine.state.datasets.items():
            roster_id, view = dataset.proposed_roster_id, event.datasets.get(name)
            if roster_id is None or view is None or roster_id not in view.roster_ids:
                continue
            if unlogged_sites.issuperset(machine.registry.get_unready_sites(name, roster_id)):
                roster_ids[name] = roster_id
        return self._continue_drains(roster_ids, attempts, now_ms)

    def may_activate_rosters(self, attempts: Iterable[Attempt], now_ms: float) -> bool:
        """Drain each dataset whose roster waits for that. Return whether all of them have ended."""
        roster_ids = {
            name: dataset.proposed_roster_id
            for name, dataset in self._machine.state.datasets.items()
            if dataset.is_draining and dataset.proposed_roster_id is not None
        }
        if not roster_ids or self._continue_drains(roster_ids, attempts, now_ms):
            return False
        if is_due := now_ms >= self._next_activation_ms:
            self._next_activation_ms = now_ms + ACTIVATION_INTERVAL_MS
        return is_due

    def _continue_drains(
        self, roster_ids: dict[str, bytes], attempts: Iterable[Attempt], now_ms: float
    ) -> bool:
        """`roster_ids` are by dataset. Return whether their activation must wait."""
        names = set()
        for name, roster_id in roster_ids.items():
            drain = self._drains.get(name)
            sites = frozenset(self._machine.archive.get_roster(roster_id).site_names)
            if drain is None or now_ms >= drain.expiry_ms or drain.remaining_sites != sites:
                drain = _Drain(sites, now_ms, now_ms)
            self._drains[name] = drain._replace(expiry_ms=now_ms + SILENCE_TIMEOUT_MS)
            if now_ms < drain.start_ms + DRAIN_TIMEOUT_MS:
                names.add(name)
        # A new leader starts its attempts only once it has heard from all of their sites.
        requests = chain(
            (attempt.request for attempt in attempts if attempt.phase == "recording"),
            (item for item in self._machine.state.requests.values() if item.vote_signatures),
        )
        return bool(names) and any(
            request.dataset in names and self.is_draining(request, now_ms) for request in requests
        )

    def is_draining(self, request: Request, now_ms: float) -> bool:
        """Return whether `request` is pooled, and a drop is about to supersede it."""
        drain = self._drains.get(request.dataset)
        if self._machine.state.datasets[request.dataset].supersession_sweep is not None:
            loses_site = self._machine.admission.supersession.needs_dropped_site(request)
        elif drain is not None and now_ms < drain.expiry_ms:
            sites = (link.name for link in self._get_links(request))
            loses_site = not drain.remaining_sites.issuperset(sites)
        else:
            return False
        return loses_site and read_mechanism(request.definitions[0]) is not None
