"""Finds in the sites' commits the attempts that a drop superseded.

Every site can have committed such an attempt, but its successor is the request's one document.
These reports are unsigned. They count only from all sites of the successor, each of which could
withhold the superseded release anyway.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable

from stickystats.coordinator.state.archive import Saved
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.protocol.messages import UNPUBLISHED_MARKER
from stickystats.protocol.repair_messages import AttemptEvent


class Successors:
    def __init__(self, machine: CoordinatorMachine) -> None:
        self._state, self._archive = machine.state, machine.archive
        self._unsaved_ids: dict[int, bytes] = {}  # Release ids, by attempt.
        # By the successor's release id, then by unpublished attempt: the sites that report it.
        self._sites: dict[bytes, dict[int, set[str]]] = defaultdict(dict)
        self._ids_by_attempt: dict[int, set[bytes]] = defaultdict(set)  # An index of `_sites`.
        self.release_ids: dict[bytes, bytes] = {}  # By the release id that each superseded.

    def add_event(self, site: str, event: AttemptEvent, is_unsaved: bool) -> None:
        if is_unsaved and event.kind == "vote":
            self._unsaved_ids[event.attempt] = event.release_id
        for old_id in filter(None, map(self._unsaved_ids.get, event.supersedes)):
            self.release_ids[old_id] = event.release_id
        if UNPUBLISHED_MARKER in event.supersedes:
            for attempt in set(event.supersedes) - {UNPUBLISHED_MARKER}:
                self._sites[event.release_id].setdefault(attempt, set()).add(site)
                self._ids_by_attempt[attempt].add(event.release_id)

    def has_successor(self, attempts: Iterable[int]) -> bool:
        return all(attempt in self._ids_by_attempt for attempt in attempts)

    def list_superseded_attempts(self, release_id: bytes, sites: Iterable[str]) -> tuple[int, ...]:
        """Return the unpublished attempts that `release_id` supersedes at each of `sites`."""
        reports = self._sites.get(release_id, {})
        return tuple(sorted(number for number in reports if reports[number].issuperset(sites)))

    def is_replaced(self, attempts: Iterable[int], sites: Collection[str]) -> bool:
        """Return whether each of `attempts` has a saved successor on some of its `sites`."""
        return all(
            any(self._is_successor(item, attempt, sites) for item in self._ids_by_attempt[attempt])
            for attempt in attempts
        )

    def _is_successor(self, release_id: bytes, attempt: int, sites: Collection[str]) -> bool:
        if not isinstance(saved := self._archive.get_release(release_id), Saved):
            return False
        network_id = self._archive.get_catalogue_entry(saved.number).network_snapshot_id
        members = self._archive.get_network(network_id).record.sites
        return self._sites[release_id][attempt].intersection(sites).issuperset(members)
