"""One gate per dataset, which is closed while the coordinator's state may be outdated.

That is after a cold start until each member has reported, during an epoch, and until the operator
has repeated a lost roster change. Saved releases are served. A call whose answer could depend on
lost entries is refused as `unavailable` and changes nothing, so its client repeats it.

A lost dataset can have sites that are in no roster, so an unknown release id waits for those too.
"""

from stickystats.migrations.coordinator.archive import Archive
from stickystats.migrations.coordinator.model import CoordinatorState, Refused, describe_sites
from stickystats.migrations.coordinator.registry.datasets import Registry
from stickystats.migrations.coordinator.registry.sites import is_removed
from stickystats.protocol.roster import Roster, get_roster_id

REPAIR_ADVICE = "`stickystats network repair` lists what the operator must repeat"


class Gate:
    def __init__(self, state: CoordinatorState, archive: Archive, registry: Registry) -> None:
        self._state = state
        self._archive = archive
        self._registry = registry
        self._later_roster_ids: dict[str, set[bytes] | None] = {}  # A cache, by dataset.

    def clear_cache(self) -> None:
        """Call after a change of any site's view or of an active roster."""
        self._later_roster_ids.clear()

    def is_open(self, dataset_name: str) -> bool:
        return not self.awaits_sites(dataset_name) and self._find_later_ids(dataset_name) is None

    def awaits_sites(self, dataset_name: str) -> bool:
        """Return whether a member can still reveal a rollback, or a commit that one has lost."""
        is_in_epoch = not self._registry.get_dataset(dataset_name).is_open
        return is_in_epoch or bool(self._list_unchecked_members(dataset_name))

    def check_dataset(self, dataset_name: str) -> None:
        """Raise `Refused` with the cause if the gate is closed."""
        if not self._registry.get_dataset(dataset_name).is_open:
            self._registry.check_dataset_is_open(dataset_name)
        if sites := self._list_unchecked_members(dataset_name):
            raise Refused(
                "unavailable",
                f"the coordinator has rebooted, and waits until {describe_sites(sites)} confirm "
                "that it lost nothing, or the operator runs `stickystats network confirm-sites`",
            )
        if detail := self.describe_lost_roster_change(dataset_name):
            raise Refused("unavailable", detail)

    def check_all_datasets(self) -> None:
        """As `check_dataset`, for an answer whose dataset is unknown."""
        for name in self._state.datasets:
            self.check_dataset(name)

    def check_unknown_release(self) -> None:
        """Raise `Refused` while a repair can still recover a release that the log lacks.

        The refusal has `sites` only if all of them have yet to join. A client whose
        request is for a known dataset then sends it again, as after a 404.
        """
        self.check_all_datasets()
        if detail := describe_reporting_sites(names := self.list_reporting_sites()):
            sites = filter(None, map(self._state.sites.get, names))
            has_joined_site = any(site.authority for site in sites)
            raise Refused("unavailable", detail, () if has_joined_site else tuple(names))

    def list_reporting_sites(self) -> list[str]:
        """Return the sites, in a roster or not, that can still report a lost release."""
        state = self._state
        if not state.rollback_id:
            return []
        names = {*state.outdated_sites, *state.awaited_sites}
        names.update(
            name for name, site in state.sites.items() if site.datasets and state.needs_repair(name)
        )
        return sorted(
            name for name in names if name not in state.sites or not is_removed(state.sites[name])
        )

    def describe_lost_roster_change(self, dataset_name: str) -> str | None:
        if (roster_ids := self._find_later_ids(dataset_name)) is None:
            return None
        dataset = self._state.datasets[dataset_name]
        rosters = filter(None, map(self._archive.find_roster, sorted(roster_ids)))
        latest = max(rosters, key=lambda roster: roster.version, default=None)
        remedy = REPAIR_ADVICE
        if dataset.proposed_roster_id is not None:
            remedy = "`stickystats network roster` lists what the proposed roster waits for"
            proposed_sites = self._archive.get_roster(dataset.proposed_roster_id).site_names
            if sites := [site for site in proposed_sites if self._state.needs_repair(site)]:
                remedy += f", and {describe_sites(sites)} must connect and serve"
        elif latest is not None:
            active = self._archive.get_roster(dataset.roster_id)
            remedy = f"{describe_roster_remedy(latest, active)}; {REPAIR_ADVICE}"
        if dataset.lost_roster_id:
            remedy += f"; {describe_withdrawal(dataset_name)}"
        return f"the coordinator has lost a roster change of {dataset_name!r}; {remedy}"

    def record_lost_roster(self, dataset_name: str) -> None:
        """Call once every member has reported in an epoch.

        An open request keeps the previous roster pinned, so a lost activation can leave no trace.
        A later roster that can have been active counts as a lost change, until the operator
        repeats or withdraws it. If a member has unpinned the active one, its steward decides.
        """
        if self._find_later_ids(dataset_name) is not None:
            return
        dataset = self._state.datasets[dataset_name]
        active = self._archive.get_roster(dataset.roster_id)
        approved = {}
        for roster_id in sorted(set().union(*self._list_pins(dataset_name))):
            if (roster := self._archive.find_roster(roster_id)) is None:
                dataset.lost_roster_id = roster_id  # It lists a site that must join again.
                return
            if roster.version > active.version and self._may_have_been_active(roster, active):
                approved[roster.version, roster_id] = roster
        if approved and approved[max(approved)].members != active.members:
            _, dataset.lost_roster_id = max(approved)

    def review_lost_rosters(self) -> None:
        """Call after a site's report, which can show that `lost_roster_id` was never active."""
        for name, dataset in self._state.datasets.items():
            roster = self._archive.find_roster(dataset.lost_roster_id or b"")
            if roster and dataset.is_open and self._lacks_added_site(roster):
                dataset.lost_roster_id = None
                self.record_lost_roster(name)

    def _may_have_been_active(self, roster: Roster, active: Roster) -> bool:
        """No epoch awaits an added site, so a roster with a drop needs no report from one."""
        unready_sites = self._registry.get_unready_sites(roster.dataset, get_roster_id(roster))
        active_sites = set(active.site_names)
        return not unready_sites or (
            not active_sites.issubset(roster.site_names)
            and active_sites.isdisjoint(unready_sites)
            and not self._lacks_added_site(roster)
        )

    def _lacks_added_site(self, roster: Roster) -> bool:
        """Return whether an added site reported in this epoch without `roster` or a snapshot."""
        state, roster_id = self._state, get_roster_id(roster)
        added_sites = set(roster.site_names).difference(self._list_members(roster.dataset))
        views = (
            self._registry.get_view(site, roster.dataset)
            for site in added_sites
            if state.is_site_recovered(site) and state.sites[site].member in roster.members
        )
        return any(
            view is None or roster_id not in view.roster_ids or view.current_snapshot is None
            for view in views
        )

    def _list_pins(self, dataset_name: str) -> list[tuple[bytes, ...]]:
        """Return each member's pinned roster ids."""
        sites = self._list_members(dataset_name)
        views = (self._registry.get_view(site, dataset_name) for site in sites)
        return [view.roster_ids for view in views if view]

    def _list_members(self, dataset_name: str) -> list[str]:
        return self._archive.get_roster(self._state.datasets[dataset_name].roster_id).site_names

    def _list_unchecked_members(self, dataset_name: str) -> list[str]:
        if (cold_start := self._state.cold_start) is None:
            return []
        unchecked_sites = set(cold_start.unchecked_sites)
        return [site for site in self._list_members(dataset_name) if site in unchecked_sites]

    def _find_later_ids(self, dataset_name: str) -> set[bytes] | None:
        """Return `lost_roster_id`, or the rosters of any members that have unpinned the active one.

        A site unpins a roster only after the coordinator has activated a later one.
        """
        if not self._state.rollback_id:
            return None
        if (dataset := self._state.datasets[dataset_name]).lost_roster_id:
            return {dataset.lost_roster_id}
        if dataset_name not in self._later_roster_ids:
            pins = [ids for ids in self._list_pins(dataset_name) if dataset.roster_id not in ids]
            self._later_roster_ids[dataset_name] = set().union(*pins) if pins else None
        return self._later_roster_ids[dataset_name]


def describe_reporting_sites(sites: list[str]) -> str | None:
    if not sites:
        return None
    return (
        f"releases that the coordinator's rollback lost can need {describe_sites(sites)}; each "
        "must connect and serve, or be removed with `stickystats network remove`"
    )


def describe_withdrawal(dataset_name: str) -> str:
    return f"`network roster --dataset {dataset_name} --withdraw` keeps the active roster instead"


def describe_roster_remedy(roster: Roster, active: Roster) -> str:
    """Return the steps that lead from `active` to the approved `roster`."""
    added = [member.name for member in roster.members if member not in active.members]
    options = [f"--add {site}" for site in added if site not in active.site_names]
    options += [f"--drop {site}" for site in active.site_names if site not in roster.site_names]
    steps = [f"`network update-site` for {site}" for site in added if site in active.site_names]
    if options:
        steps.append(f"`network roster --dataset {roster.dataset} {' '.join(options)}`")
    if not steps:
        return "it has the active one's sites, so their stewards approve that again"
    return f"unless it was withdrawn or replaced, the operator repeats {' and '.join(steps)}"
