"""Selects the mechanism of a pooled release from the policies that the sites have reported."""

from functools import lru_cache

from stickystats.coordinator.state.archive import Archive
from stickystats.coordinator.state.commands import Admit
from stickystats.coordinator.state.model import CoordinatorState, Refused, Request, describe_sites
from stickystats.coordinator.state.registry.datasets import Registry
from stickystats.protocol.policy import count_possible_colluders
from stickystats.protocol.roster import Roster
from stickystats.query.statistics.pooled import PooledMechanism, read_mechanism


class PooledMechanisms:
    def __init__(self, state: CoordinatorState, registry: Registry, archive: Archive) -> None:
        self._state = state
        self._registry = registry
        self._archive = archive
        self._get_settings = lru_cache(maxsize=16)(self._combine_settings)

    def clear_cache(self) -> None:
        """Call after a change of any site's policy."""
        self._get_settings.cache_clear()

    def get_current(self, network_snapshot_id: bytes) -> PooledMechanism:
        """Return the mechanism of a new release, which satisfies the most cautious steward."""
        record = self._archive.get_network(network_snapshot_id).record
        max_colluding, _ = self._get_settings(record.roster_id)
        return PooledMechanism(network_snapshot_id.hex(), len(record.sites), max_colluding)

    def get_max_colluding(self, roster_id: bytes) -> int | None:
        """Return None until every site of the roster allows pooled output."""
        max_colluding, refusing_sites = self._get_settings(roster_id)
        return None if refusing_sites else max_colluding

    def record_admission(self, request: Request) -> None:
        """Lets a repeat find the release after a steward's change."""
        if mechanism := read_mechanism(request.definitions[0]):
            self._archive.add_pooled_threshold(request.network_snapshot_id, mechanism.max_colluding)
            thresholds = self._archive.list_pooled_thresholds(request.network_snapshot_id)
            if len(thresholds) > 1:
                order = self._state.last_request_sequence + 1
                self._archive.put_admission_order(request.release_id, order)

    def count_site_events(self) -> int:
        return sum([site.event_number for site in self._state.sites.values()])

    def may_miss_release(self, command: Admit, network_snapshot_id: bytes) -> bool:
        """Return whether `command` may repeat a release that was admitted after it was built.

        `max_colluding` can have changed and returned meanwhile, so its mechanism looks current.
        """
        if command.site_event_count is None or command.site_event_count == self.count_site_events():
            return False
        mechanism = read_mechanism(command.definitions[0])
        thresholds = self._archive.list_pooled_thresholds(network_snapshot_id)
        return mechanism is not None and bool(set(thresholds) - {mechanism.max_colluding})

    def check_request(self, request: Request) -> None:
        if read_mechanism(request.definitions[0]) is None:
            return
        roster_id = self._archive.get_network(request.network_snapshot_id).record.roster_id
        if sites := self._get_settings(roster_id)[1]:
            detail = (
                "pooled output needs every steward's `site policy --pooled-max-colluding`, and "
                f"lacks that of: {describe_sites(list(sites))}"
            )
            raise Refused("site_policy", detail, sites)

    def _combine_settings(self, roster_id: bytes) -> tuple[int, tuple[str, ...]]:
        """Return the largest number of colluding sites, and the sites that have set none."""
        roster = self._archive.get_roster(roster_id)
        settings, refusing_sites = set(), []
        for site in roster.site_names:
            view = self._registry.get_view(site, roster.dataset)
            if view is None or view.policy.pooled_max_colluding is None:
                refusing_sites.append(site)
            else:
                settings.add((view.policy.pooled_max_colluding, view.policy.pooled_roster_id))
        if refusing_sites:
            return len(roster.members) - 1, tuple(refusing_sites)
        counts = [
            count_possible_colluders(max_colluding, self._find_roster(approved_id), roster)
            for max_colluding, approved_id in settings
        ]
        return max(counts, default=0), ()

    def _find_roster(self, roster_id: bytes | None) -> Roster | None:
        try:
            return self._archive.get_roster(roster_id or b"")
        except KeyError:
            return None  # This coordinator was rolled back, or the site's report is false.
