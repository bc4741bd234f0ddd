"""Analysts, sites, datasets and rosters in the coordinator's replicated state."""

from collections import Counter
from collections.abc import Sequence

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.archive import Archive, NetworkRecord
from stickystats.coordinator.state.model import Account, CoordinatorState, Dataset, Refused
from stickystats.coordinator.state.registry import schemas
from stickystats.coordinator.state.registry.analysts import Analysts, parse_quota_limit
from stickystats.coordinator.state.registry.returning_rosters import (
    find_active_equivalent,
    index_rosters,
)
from stickystats.coordinator.state.registry.revocations import repeat_revocations, track_revocations
from stickystats.coordinator.state.registry.sign_on import SignOn
from stickystats.coordinator.state.registry.sites import (
    invite_site,
    is_removed,
    redeem_invitation,
    register_site,
    remove_site,
    update_site,
)
from stickystats.privacy.amounts import Unit, parse_amount
from stickystats.protocol.messages import (
    DatasetOffer,
    DatasetView,
    Position,
    SiteEvent,
)
from stickystats.protocol.roster import (
    LINEAGE_SIZE_BYTES,
    Member,
    Roster,
    check_roster,
)
from stickystats.query.events.event_order import check_union_extension, rank_added_columns
from stickystats.query.identity import get_network_snapshot_id
from stickystats.query.schema.code_declarations import keep_code_spellings
from stickystats.query.schema.event_tables import check_code_column_extension
from stickystats.query.schema.model import check_schema_extension, decode_schema, encode_schema


class Registry:
    """Commands raise `Refused` or `ValueError` before they change anything, or not at all."""

    def __init__(self, state: CoordinatorState, archive: Archive) -> None:
        self._state = state
        self._archive = archive
        self.analysts = Analysts(state)
        self.sign_on = SignOn(state, self.analysts)

    def get_dataset(self, name: str) -> Dataset:
        if name not in self._state.datasets:
            known = ", ".join(self._state.datasets) or "none"
            raise Refused("not_found", f"there is no dataset {name[:100]!r}; datasets: {known}")
        return self._state.datasets[name]

    def get_view(self, site: str, dataset_name: str) -> DatasetView | None:
        view = self._state.sites[site].datasets.get(dataset_name)
        is_valid = view is not None and view.lineage == self._state.datasets[dataset_name].lineage
        return view if is_valid else None

    def resolve_network(self, dataset_name: str, pinned_id: bytes | None) -> bytes:
        dataset = self.get_dataset(dataset_name)
        if pinned_id is not None:
            network = self._archive.find_network(pinned_id)
            if network is None or network.record.dataset != dataset_name:
                if not dataset.is_open:  # The repair may still record it.
                    self.check_dataset_is_open(dataset_name)
                detail = f"dataset {dataset_name!r} has no snapshot {pinned_id.hex()}"
                raise Refused("not_found", detail)
            return pinned_id
        if dataset.network_snapshot_id is None:
            raise self._create_unavailable_error(dataset_name)
        return dataset.network_snapshot_id

    def check_dataset_is_open(self, dataset_name: str) -> None:
        awaited_sites = set(self.list_outdated_sites(dataset_name))
        if sites := ", ".join(sorted(awaited_sites.intersection(self._state.outdated_sites))):
            detail = f"no current snapshot is known of {sites} since the coordinator's rollback"
            raise Refused("unavailable", f"{detail}; each must connect and serve, or be dropped")
        if not self._state.datasets[dataset_name].is_open:
            raise Refused("unavailable", "the coordinator is recovering what its rollback lost")

    def list_outdated_sites(self, dataset_name: str) -> list[str]:
        """Return the members for which the dataset waits after a rollback."""
        state, dataset = self._state, self._state.datasets[dataset_name]
        if dataset.is_open and not state.outdated_sites:
            return []
        sites = self._archive.get_roster(dataset.roster_id).site_names
        if dataset.is_open:  # It was created since the rollback, or only other sites are outdated.
            return sorted(set(state.outdated_sites).intersection(sites))
        return [site for site in sites if not state.is_site_recovered(site)]

    def _create_unavailable_error(self, dataset_name: str) -> Refused:
        dataset = self._state.datasets[dataset_name]
        sites = tuple(
            site
            for site in self._archive.get_roster(dataset.roster_id).site_names
            if self._get_current_snapshot(site, dataset_name) is None
        )
        detail = f"no snapshot of {dataset_name!r} is published yet by {', '.join(sites)}"
        if not sites:
            detail = f"dataset {dataset_name!r} has no active roster yet"
            if dataset.proposed_roster_id is not None:
                sites = tuple(self.get_unready_sites(dataset_name, dataset.proposed_roster_id))
                detail += f"; {', '.join(sites)} must approve the roster and publish a snapshot"
            elif self._state.rollback_id:
                detail += "; `stickystats network repair` lists any that a rollback has lost"
        for site in sites:
            view = self.get_view(site, dataset_name)
            if view is not None and view.current_snapshot in view.snapshots:
                detail = (
                    f"the snapshot of {site} has a schema of {dataset_name!r} that the coordinator "
                    "has lost; the operator must run `stickystats network repair`"
                )
        return Refused("unavailable", detail, sites)

    def check_roster_is_active(self, network_snapshot_id: bytes) -> None:
        record = self._archive.get_network(network_snapshot_id).record
        if record.roster_id != self._state.datasets[record.dataset].roster_id:
            detail = "the roster changed after this snapshot; use the current snapshot"
            raise Refused("snapshot_retired", detail)
        self.check_dataset_is_open(record.dataset)

    def check_snapshots_are_live(self, network_snapshot_id: bytes) -> None:
        record = self._archive.get_network(network_snapshot_id).record
        if network_snapshot_id == self._state.datasets[record.dataset].network_snapshot_id:
            return
        retired = []
        for site, name in zip(record.sites, record.snapshots, strict=True):
            view = self.get_view(site, record.dataset)
            if view is None or name not in view.snapshots or view.snapshots[name].is_retired:
                retired.append(site)
        if retired:
            detail = f"the snapshot is retired at {', '.join(retired)}; use the current snapshot"
            raise Refused("snapshot_retired", detail, tuple(retired))

    def get_offers(self, site: str) -> dict[str, DatasetOffer]:
        offers = {}
        for name, dataset in self._state.datasets.items():
            roster_ids = filter(None, (dataset.roster_id, dataset.proposed_roster_id))
            rosters = tuple(map(self._archive.get_roster, roster_ids))
            if any(site in roster.site_names for roster in rosters):
                digests = schemas.list_offered_digests(dataset)
                offers[name] = DatasetOffer(dataset.unit, (), rosters, digests)
        return offers

    def apply(self, command: commands.Command) -> None:
        with track_revocations(self._state, command):
            self._apply_command(command)

    def _apply_command(self, command: commands.Command) -> None:
        match command:
            case commands.CreateAnalyst():
                return self.analysts.create_analyst(command)
            case commands.SetQuota():
                return self.analysts.set_quota(command)
            case commands.UpdateQuota():
                return self.analysts.update_quota(command)
            case commands.SetDefaultQuota():
                self.get_dataset(command.dataset).default_quota = parse_quota_limit(command.total)
                return
            case commands.SetDefaultMargin():
                self.get_dataset(command.dataset).default_margin = command.margin
                return
            case commands.RecordEquivalentNetwork():
                network_id = self.resolve_network(command.dataset, command.network_snapshot_id)
                dataset = self.get_dataset(command.dataset)
                if equivalent := find_active_equivalent(self._archive, dataset, network_id):
                    self._archive.put_network(*equivalent)
                return
            case commands.SetToken():
                return self.analysts.set_token(command)
            case commands.ConfirmToken():
                return self.analysts.confirm_token(command)
            case _ if isinstance(command, commands.SignOnCommand):
                return self.sign_on.apply_command(command)
            case commands.RecordLostRevocations():
                return repeat_revocations(self._state, self.analysts, command.revocation_ids)
            case commands.RegisterSite():
                register_site(self._state, command.member, command.authority)
            case commands.InviteSite():
                invite_site(self._state, command)
            case commands.RedeemInvitation():
                self._redeem_invitation(command)
            case commands.RemoveSite():
                remove_site(self._state, command, list(self.get_offers(command.site)))
            case commands.UpdateSite():
                self._update_site(command)
            case commands.ChangeRoster():
                self._change_roster(command)
            case commands.CreateDataset():
                self._create_dataset(command)
            case commands.ProposeRoster():
                self._propose_roster(command)
            case commands.ExtendSchema():
                self._extend_schema(command.schema)
        self._state.offer_version += 1

    def _extend_schema(self, encoded: bytes) -> None:
        state, dataset = self._state, self.get_dataset(decode_schema(encoded).dataset)
        encoded = keep_code_spellings(dataset.schemas[-1], encoded)
        previous, schema = decode_schema(dataset.schemas[-1]), decode_schema(encoded)
        if (ranked := rank_added_columns(previous, schema)) != schema:
            schema, encoded = ranked, encode_schema(ranked)
        if encoded == dataset.schemas[-1]:
            return
        schemas.check_schema_size(state, encoded)
        check_schema_extension(previous, schema)
        check_code_column_extension(previous.tables, schema.tables)
        check_union_extension(previous, schema)
        dataset.schemas.append(encoded)

    def record_position(self, site_name: str, position: Position) -> None:
        site = self._state.sites[site_name]
        if site.position is None or position.sequence > site.position.sequence:
            site.position = position

    def record_positions(self, positions: dict[str, Position]) -> None:
        for site_name, position in positions.items():
            self.record_position(site_name, position)

    def record_event(self, site_name: str, event: SiteEvent) -> None:
        site = self._state.sites[site_name]
        if event.number > site.event_number:
            site.event_number, site.datasets = event.number, event.datasets
            self.record_position(site_name, event.position)

    def refresh_dataset(self, name: str) -> bool:
        """Derive totals, roster and current snapshot from the sites' views.

        Return whether the proposed roster became active.
        """
        dataset = self._state.datasets[name]
        for site in self._state.sites:
            if (view := self.get_view(site, name)) is not None:
                dataset.totals[site] = parse_amount(view.total)
                dataset.account_offsets.setdefault(site, Account())
        if dataset.is_proposal_restored and self._has_competing_roster(name):
            dataset.proposed_roster_id = None
            self._state.offer_version += 1
        dataset.is_proposal_restored &= dataset.proposed_roster_id is not None
        roster_id = dataset.proposed_roster_id or dataset.roster_id
        is_activated = (
            dataset.proposed_roster_id is not None
            and not self._has_unreported_member(roster_id)
            and not self._drops_unchecked_site(dataset.roster_id, roster_id)
            and not self.get_unready_sites(name, roster_id)
        )
        roster_id = roster_id if is_activated else dataset.roster_id
        dataset.missing_sites = self._find_missing_sites(name, roster_id)
        if is_activated:
            index_rosters(self._archive, dataset.roster_id, roster_id)
            dataset.roster_id, dataset.proposed_roster_id = roster_id, None
            dataset.lost_roster_id = None
            self._state.offer_version += 1
        if dataset.network_snapshot_id is not None:
            version = self._archive.get_network(dataset.network_snapshot_id).record.schema_version
            dataset.min_schema_version = max(dataset.min_schema_version, version)
        sites = self._archive.get_roster(dataset.roster_id).site_names
        version = schemas.get_kept_version(dataset, (self.get_view(site, name) for site in sites))
        dataset.network_snapshot_id = self.create_network(name, dataset.roster_id, {}, version)
        return is_activated

    def list_missing_sites(self, network_snapshot_id: bytes) -> list[str]:
        """Return the sites that its releases lack, unless their drop has become permanent."""
        record = self._archive.get_network(network_snapshot_id).record
        dataset, sites = self._state.datasets[record.dataset], set(record.missing_sites)
        if sites and not self._list_lost_versions(self._archive.get_roster(record.roster_id)):
            sites &= self._get_membership(record.dataset)
        if record.roster_id in self._archive.list_equal_roster_ids(dataset.roster_id):
            sites.update(dataset.missing_sites)  # Its releases answer the active roster's requests.
        return sorted(sites)

    def _get_membership(self, dataset_name: str) -> set[str]:
        dataset = self._state.datasets[dataset_name]
        return {*self._archive.get_roster(dataset.roster_id).site_names, *dataset.missing_sites}

    def _find_missing_sites(self, dataset_name: str, roster_id: bytes) -> tuple[str, ...]:
        roster = self._archive.get_roster(roster_id)
        omitted_sites = self._get_membership(dataset_name).difference(roster.site_names)
        lost_versions = self._list_lost_versions(roster)
        if not omitted_sites and not lost_versions:
            return ()
        views = filter(None, (self.get_view(site, dataset_name) for site in roster.site_names))
        approved_ids = filter(None, {view.policy.approved_roster_id for view in views})
        missing_sites = {
            site
            for approved in filter(None, map(self._archive.find_roster, approved_ids))
            for site in approved.site_names
            if site in omitted_sites or approved.version in lost_versions
        }
        return tuple(sorted(missing_sites.difference(roster.site_names)))

    def _list_lost_versions(self, roster: Roster) -> range:
        """Return those between the active roster and `roster`. Only a rollback leaves any."""
        active = self._archive.get_roster(self._state.datasets[roster.dataset].roster_id)
        return range(active.version + 1, roster.version)

    def _has_competing_roster(self, name: str) -> bool:
        """Return whether a member has pinned a later roster that is not the proposed one."""
        dataset = self._state.datasets[name]
        active = self._archive.get_roster(dataset.roster_id)
        views = filter(None, (self.get_view(site, name) for site in active.site_names))
        pinned_ids = {item for view in views for item in view.roster_ids}
        rosters = map(self._archive.find_roster, pinned_ids - {dataset.proposed_roster_id})
        return dataset.proposed_roster_id is not None and any(
            roster is None or roster.version > active.version for roster in rosters
        )

    def _has_unreported_member(self, roster_id: bytes) -> bool:
        """Its report can show that an attempt is decided, which a drop must then not refuse."""
        state = self._state
        return any(
            state.is_site_unchecked(site) or not state.is_site_recovered(site)
            for site in self._archive.get_roster(roster_id).site_names
        )

    def _drops_unchecked_site(self, roster_id: bytes, proposed_id: bytes) -> bool:
        """A cold start waits for members only, and that site may be the one with intact disks."""
        if self._state.cold_start is None:
            return False
        sites = set(self._archive.get_roster(roster_id).site_names)
        dropped_sites = sites.difference(self._archive.get_roster(proposed_id).site_names)
        return any(self._state.is_site_unchecked(site) for site in dropped_sites)

    def get_unready_sites(self, dataset_name: str, roster_id: bytes) -> list[str]:
        """Return the members that lack the roster or a snapshot."""
        return [
            site
            for site in self._archive.get_roster(roster_id).site_names
            if (view := self.get_view(site, dataset_name)) is None
            or roster_id not in view.roster_ids
            or self._get_current_snapshot(site, dataset_name) is None
        ]

    def create_network(
        self,
        dataset_name: str,
        roster_id: bytes,
        preferred: dict[str, str],
        min_schema_version: int = 1,
    ) -> bytes | None:
        """Record a roster's network snapshot: `preferred` ids, or else current ones.

        Under a version below `min_schema_version`, a repeated request could be another statistic.
        """
        dataset = self._state.datasets[dataset_name]
        sites = tuple(self._archive.get_roster(roster_id).site_names)
        if not sites:
            return None
        names, snapshots, schema_version = [], [], min_schema_version
        for site in sites:
            view = self.get_view(site, dataset_name)
            name = self._get_current_snapshot(site, dataset_name)
            if view is None or name is None:
                return None
            names.append(preferred[site] if preferred.get(site) in view.snapshots else name)
            snapshots.append(view.snapshots[names[-1]])
            # The newest schema in use, so that a negation covers every value that any site has.
            version = schemas.find_snapshot_version(dataset, view, names[-1])
            schema_version = max(
                schema_version, len(dataset.schemas) if version is None else version
            )
        network_id = get_network_snapshot_id(roster_id, dataset.lineage, names)
        self._archive.add_roster_size(self._archive.get_roster(roster_id))
        self._archive.put_network(
            network_id,
            NetworkRecord(
                dataset_name,
                roster_id,
                schema_version,
                sites,
                tuple(names),
                tuple(snapshot.as_of for snapshot in snapshots),
                self._find_missing_sites(dataset_name, roster_id),
            ),
        )
        return network_id

    def _get_current_snapshot(self, site: str, dataset_name: str) -> str | None:
        view = self.get_view(site, dataset_name)
        name = None if view is None else view.current_snapshot
        return (
            name if name is not None and self.is_snapshot_usable(site, dataset_name, name) else None
        )

    def is_snapshot_usable(self, site: str, dataset_name: str, snapshot_name: str) -> bool:
        """Under an older schema, after a rollback here, a negation would omit the new values."""
        view = self.get_view(site, dataset_name)
        if view is None or snapshot_name not in view.snapshots:
            return False
        dataset = self._state.datasets[dataset_name]
        return schemas.find_snapshot_version(dataset, view, snapshot_name) is not None

    def _create_dataset(self, command: commands.CreateDataset) -> None:
        name = decode_schema(command.schema).dataset
        if (existing := self._state.datasets.get(name)) is not None:
            # After a rollback, a recovery may precede the operator's repeated command.
            is_equal = command.unit == existing.unit and command.schema in existing.schemas
            is_repeated = self._state.rollback is not None and is_equal
            if is_repeated or command.lineage == (existing.requested_lineage or existing.lineage):
                return
            raise ValueError(f"dataset {name!r} already exists")
        schemas.check_schema_size(self._state, command.schema)
        lineage = self._find_lost_lineage(name, command.unit) or command.lineage
        roster_id = (
            self._create_roster(name, lineage, 1, command.sites)
            if command.sites
            else self._archive.put_roster(Roster(name, lineage, 0, ()))
        )
        dataset = Dataset(lineage, command.unit, [command.schema], roster_id)
        dataset.requested_lineage = b"" if lineage == command.lineage else command.lineage
        self._state.datasets[name] = dataset

    def _find_lost_lineage(self, name: str, unit: Unit) -> bytes | None:
        """Sites that have joined a dataset which a rollback lost here accept no other lineage."""
        counts = Counter(
            (view.lineage, view.unit)
            for site in self._state.sites.values()
            if site.authority and (view := site.datasets.get(name))
            if self.is_lineage_unused(view.lineage)
        )
        if not counts:
            return None
        [((lineage, site_unit), _)] = counts.most_common(1)
        if site_unit not in (None, unit):
            raise ValueError(f"sites already have {name!r}; create it with --unit {site_unit}")
        return lineage

    def is_lineage_unused(self, lineage: bytes) -> bool:
        lineages = [dataset.lineage for dataset in self._state.datasets.values()]
        return len(lineage) == LINEAGE_SIZE_BYTES and lineage not in lineages

    def _update_site(self, command: commands.UpdateSite) -> None:
        """Open attempts finish under their own roster, for which the site keeps its old keys."""
        proposals = self._list_key_proposals(command.member)
        for proposal in proposals:
            self._check_sites_are_joined(proposal.sites)
        update_site(self._state, command)
        for proposal in proposals:
            self._propose_roster(proposal)

    def _redeem_invitation(self, command: commands.RedeemInvitation) -> None:
        """A site that was removed by force can still be in a roster, with keys that it replaced."""
        redeem_invitation(self._state, command)
        for proposal in (
            self._list_key_proposals(command.member) if command.previous_members else ()
        ):
            # Otherwise the change that drops the removed site proposes the new keys too.
            if not any(is_removed(self._state.sites[site]) for site in proposal.sites):
                self._propose_roster(proposal)

    def _list_key_proposals(self, member: Member) -> list[commands.ProposeRoster]:
        """Return a proposal for each roster that lists the site with other keys than `member`."""
        proposals = []
        for name, dataset in self._state.datasets.items():
            roster = self._archive.get_roster(dataset.proposed_roster_id or dataset.roster_id)
            if member.name in roster.site_names and member not in roster.members:
                proposals.append(commands.ProposeRoster(name, tuple(roster.site_names)))
        return proposals

    def _change_roster(self, command: commands.ChangeRoster) -> None:
        dataset = self.get_dataset(command.dataset)
        proposed_id = None if command.discards_proposal else dataset.proposed_roster_id
        sites = set(self._archive.get_roster(proposed_id or dataset.roster_id).site_names)
        sites = sites.union(command.added_sites).difference(command.dropped_sites)
        self._propose_roster(commands.ProposeRoster(command.dataset, tuple(sorted(sites))))

    def _propose_roster(self, command: commands.ProposeRoster) -> None:
        """Proposing the active roster's sites withdraws a proposal, unless one has new keys."""
        dataset = self.get_dataset(command.dataset)
        active = self._archive.get_roster(dataset.roster_id)
        has_same_keys = all(self._state.sites[item.name].member == item for item in active.members)
        dataset.proposed_roster_id = (
            None
            if sorted(command.sites) == active.site_names and has_same_keys
            else self._create_roster(
                command.dataset,
                dataset.lineage,
                self._select_version(active, command),
                command.sites,
            )
        )
        dataset.is_proposal_restored = False
        if dataset.proposed_roster_id is None:
            dataset.lost_roster_id = None

    def _select_version(self, active: Roster, command: commands.ProposeRoster) -> int:
        """A repeat of the last of several changes that a rollback lost gets that roster's id."""

        def list_pinned_rosters(site: str) -> list[Roster]:
            view = self.get_view(site, active.dataset) if site in self._state.sites else None
            rosters = map(self._archive.find_roster, view.roster_ids if view else ())
            return list(filter(None, rosters))

        pins = list(map(list_pinned_rosters, command.sites if self._state.epoch else ()))
        members = {self._state.sites[it].member for it in command.sites if it in self._state.sites}
        equal_versions = [
            roster.version
            for roster in (pins[0] if pins else ())
            if roster.version > active.version
            and set(roster.members) == members
            and all(roster in rosters for rosters in pins)
        ]
        newest_versions = (max((it.version for it in rosters), default=0) for rosters in pins)
        newest_version = max(active.version + 1, min(newest_versions, default=0))
        return max(equal_versions, default=newest_version)

    def _check_sites_are_joined(self, sites: Sequence[str]) -> None:
        if unknown := [site for site in sites if site not in self._state.sites]:
            raise ValueError(f"these sites have not joined the network: {', '.join(unknown)}")
        if removed := [site for site in sites if is_removed(self._state.sites[site])]:
            raise ValueError(f"a roster cannot list removed sites: {', '.join(removed)}")

    def _create_roster(
        self, dataset: str, lineage: bytes, version: int, sites: tuple[str, ...]
    ) -> bytes:
        self._check_sites_are_joined(sites)
        members = tuple(self._state.sites[site].member for site in sorted(sites))
        roster = Roster(dataset, lineage, version, members)
        check_roster(roster)
        return self._archive.put_roster(roster)
