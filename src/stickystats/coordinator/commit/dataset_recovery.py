"""Recovers the datasets, schemas, rosters and network snapshots that one site still holds."""

from collections import defaultdict
from contextlib import suppress

from stickystats.coordinator.commit.recovery_run import RecoveryError, RecoveryRun, Task
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.rollback import may_report_history
from stickystats.coordinator.state.schemas import get_schema_versions
from stickystats.coordinator.state.sites import is_removed
from stickystats.protocol import recovery
from stickystats.protocol.messages import Name, SchemaPart, UsedNetwork
from stickystats.protocol.recovery import JoinedDataset
from stickystats.protocol.roster import Roster, get_roster_id
from stickystats.protocol.schema_transfer import SchemaDownload
from stickystats.query.identity import get_network_snapshot_id

MAX_NETWORKS = 1_000_000  # Bounds the memory that a site's answers can take.


class DatasetRecovery:
    def __init__(self, run: RecoveryRun, site: str) -> None:
        self._run = run
        self._site = site
        self._state, self._archive = run.machine.state, run.machine.archive
        self._datasets: dict[str, JoinedDataset] = {}  # Those that have the same lineage here.
        self._used_roster_ids: set[bytes] = set()
        # By dataset and the site's own snapshot id.
        self.network_ids: dict[tuple[str, str], list[bytes]] = defaultdict(list)

    def recover_datasets(self) -> Task[None]:
        run, query = self._run, recovery.ListDatasets()
        datasets = yield from run.query_site(self._site, query, dict[Name, JoinedDataset])
        for name, joined in datasets.items():
            try:
                yield from self._recover_lineage(name, joined)
                self._datasets[name] = joined
                yield from self._recover_schemas(name, joined.schema_digests)
            except RecoveryError as error:
                run.add_problem(f"dataset {name!r} is not fully recovered: {error}")

    def recover_networks(self) -> Task[None]:
        start: bytes | None = b""
        network_count = 0
        while start is not None:
            query = recovery.ListNetworks(start)
            page = yield from self._run.query_site(self._site, query, recovery.NetworkPage)
            if (network_count := network_count + len(page.networks)) > MAX_NETWORKS:
                raise RecoveryError(f"{self._site} reports over {MAX_NETWORKS:,} network snapshots")
            recordable = []
            for used in page.networks:
                if self._add_network(used) and (yield from self._prepare_network(used)):
                    recordable.append(used)
            if recordable:
                command = commands.RecordNetworks(tuple(recordable))
                yield from self._run.submit_command(command, self._site)
            start = page.next_start

    def recover_active_rosters(self) -> Task[None]:
        for name, joined in self._datasets.items() if self._is_site_trusted() else ():
            if (roster_id := self._find_active_roster(name, joined.roster_versions)) is not None:
                yield from self._recover_roster(name, roster_id, was_active=True)
                self._report_absent_members(name, roster_id)
            yield from self._recover_unused_rosters(name, joined)
            self._report_lost_proposal(name, joined.roster_versions, roster_id)
            self._report_conflicting_rosters(name, joined.roster_versions)

    def _report_conflicting_rosters(self, name: str, pinned: dict[bytes, int]) -> None:
        """Two rollbacks can each lose a roster of one version, and the first repair selects one."""
        rollback = self._state.rollback
        if rollback is None or name in rollback.changed_rosters:
            return
        active = self._archive.get_roster(self._state.datasets[name].roster_id)
        used_ids = self._used_roster_ids.intersection(pinned) - set(rollback.obsolete_roster_ids)
        for roster in filter(None, map(self._archive.find_roster, sorted(used_ids))):
            # A transitional roster has the active one's version, and a subset of its sites.
            if roster.version == active.version and set(roster.site_names) - set(active.site_names):
                self._run.add_problem(
                    f"a roster of {name!r} with {', '.join(roster.site_names)} is not recovered, "
                    f"because another one has version {roster.version}; the operator must check "
                    "`network status`, and repeat the latest roster change",
                    is_incomplete=False,
                )

    def _report_lost_proposal(
        self, name: str, pinned: dict[bytes, int], recovered_id: bytes | None
    ) -> None:
        """Report a roster in `pinned` that the lost entries proposed, and may have activated.

        `recovered_id` is the result of `_find_active_roster`.
        """
        dataset, rollback = self._state.datasets[name], self._state.rollback
        if rollback is None or name in rollback.changed_rosters:
            return
        active_version = self._archive.get_roster(dataset.roster_id).version
        known_version = max(active_version, pinned[recovered_id] if recovered_id else 0)
        known_ids = {*dataset.list_proposed_roster_ids(), *rollback.obsolete_roster_ids}
        if any(
            version > known_version and roster_id not in known_ids
            for roster_id, version in pinned.items()
        ):
            self._run.add_problem(
                f"an approved roster change of {name!r} is not recovered: {self._site} has no "
                "record of its activation, so the operator must repeat it if `network status` "
                "lacks it and it was not withdrawn",
                is_incomplete=False,
            )

    def _report_absent_members(self, name: str, roster_id: bytes) -> None:
        """A recovered roster is proposed only if each member's view shows its approval."""
        dataset, rollback = self._state.datasets[name], self._state.rollback
        is_recovered = roster_id in (dataset.roster_id, dataset.proposed_roster_id)
        roster = self._archive.find_roster(roster_id)
        if is_recovered or roster is None or rollback is None or name in rollback.changed_rosters:
            return
        for site in roster.site_names:
            record = self._state.sites[site]
            if not is_removed(record) and (
                site in self._state.outdated_sites or not record.datasets
            ):
                self._run.add_problem(
                    f"the roster of {name!r} is not recovered: {site} must be connected and serving"
                )

    def _recover_unused_rosters(self, name: str, joined: JoinedDataset) -> Task[None]:
        """The site's own restore needs those that it approved, and its pooled policy names one."""
        view = self._run.machine.registry.get_view(self._site, name)
        policy_roster_id = view.policy.pooled_roster_id if view else None
        for roster_id in filter(None, [*joined.roster_versions, policy_roster_id]):
            if self._archive.find_roster(roster_id) is None:
                with suppress(RecoveryError):  # No release needs it, so its sites need not return.
                    yield from self._fetch_roster(roster_id, was_active=False)

    def _is_site_trusted(self) -> bool:
        return may_report_history(self._state, self._site)

    def _recover_lineage(self, name: str, joined: JoinedDataset) -> Task[None]:
        def is_known() -> bool:
            dataset = self._state.datasets.get(name)
            return dataset is not None and dataset.lineage == joined.lineage

        if not is_known() and self._is_site_trusted():
            schema = yield from self._fetch_schema(name, joined.schema_digests[0])
            command = commands.RecoverDataset(joined.lineage, schema, joined.unit)
            yield from self._run.submit_command(command)
        if not is_known():
            raise RecoveryError("the operator must run `network create-dataset` again")

    def _recover_schemas(self, name: str, digests: tuple[bytes, ...]) -> Task[None]:
        for index, digest in enumerate(digests):
            known_digests = get_schema_versions(self._state.datasets[name]).keys()
            if digest not in known_digests:
                schema = yield from self._fetch_schema(name, digest)
                is_trusted = self._is_site_trusted()
                may_append = is_trusted and known_digests.isdisjoint(digests[index:])
                command = commands.RecoverSchema(name, schema, may_append)
                yield from self._run.submit_command(command, None if is_trusted else self._site)

    def _fetch_schema(self, name: str, digest: bytes) -> Task[bytes]:
        download, schema = SchemaDownload(name, digest), None
        while schema is None:
            query = recovery.ReadSchema(download.range)
            part = yield from self._run.query_site(self._site, query, SchemaPart)
            try:
                schema = download.add_content(part.content)
            except ValueError as error:
                raise RecoveryError(str(error)) from None
        return schema

    def _add_network(self, used: UsedNetwork) -> bool:
        """Add it to `network_ids`, and return whether the archive lacks it."""
        joined = self._datasets.get(used.dataset)
        if joined is None or used.roster_id is None or self._site not in used.snapshots:
            return False
        snapshots = [used.snapshots[site] for site in sorted(used.snapshots)]
        network_id = get_network_snapshot_id(used.roster_id, joined.lineage, snapshots)
        self.network_ids[used.dataset, used.snapshots[self._site]].append(network_id)
        self._used_roster_ids.add(used.roster_id)
        return self._archive.find_network(network_id) is None

    def _prepare_network(self, used: UsedNetwork) -> Task[bool]:
        """Return whether it can be recorded, once its roster is."""
        assert used.roster_id is not None
        if unknown := sorted(used.snapshots.keys() - self._state.sites.keys()):
            self._run.add_problem(
                f"the operator must invite these sites again: {', '.join(unknown)}"
            )
            return False
        if self._is_site_trusted() and self._archive.find_roster(used.roster_id) is None:
            yield from self._recover_roster(used.dataset, used.roster_id, was_active=False)
        return self._run.machine.registry.can_record_network(used)

    def _recover_roster(self, name: str, roster_id: bytes, was_active: bool) -> Task[None]:
        try:
            yield from self._fetch_roster(roster_id, was_active)
        except RecoveryError as error:
            self._run.add_problem(f"a roster of {name!r} is not recovered: {error}")

    def _fetch_roster(self, roster_id: bytes, was_active: bool) -> Task[None]:
        roster = yield from self._run.query_site(self._site, recovery.ReadRoster(roster_id), Roster)
        if get_roster_id(roster) != roster_id or self._site not in roster.site_names:
            raise RecoveryError(f"{self._site} sent another roster than {roster_id.hex()}")
        yield from self._run.submit_command(commands.RecoverRoster(roster, was_active), self._site)

    def _list_obsolete_roster_ids(self, name: str) -> list[bytes]:
        """A roster change that the latest rollback lost overrides those that earlier ones lost."""
        if (rollback := self._state.rollback) is None:
            return []
        # A new roster id at one of `unreported_sites` can be from an earlier rollback's entries.
        sites = self._state.sites.keys() - rollback.unreported_sites
        views = filter(None, (self._state.sites[site].datasets.get(name) for site in sites))
        if all(item in rollback.known_roster_ids for view in views for item in view.roster_ids):
            return rollback.obsolete_roster_ids
        proposed_ids = self._state.datasets[name].list_proposed_roster_ids()
        overridden_ids = [item for item in rollback.known_roster_ids if item not in proposed_ids]
        return rollback.obsolete_roster_ids + overridden_ids

    def _find_active_roster(self, name: str, pinned: dict[bytes, int]) -> bytes | None:
        """Return the newest roster that was active in the lost entries.

        An approval proves nothing, since the operator may have withdrawn the proposal. A release
        does, and so does the unpinning of all earlier versions, which follows an activation.
        """
        active = self._archive.get_roster(self._state.datasets[name].roster_id)
        obsolete_ids = self._list_obsolete_roster_ids(name)
        if self._site in active.site_names and get_roster_id(active) not in pinned:
            obsolete_ids = []  # A backup of old disks has the views from after the lost change.
        newer_ids = [
            item for item in pinned if pinned[item] > active.version and item not in obsolete_ids
        ]
        used = [
            # A transitional roster has the version of a larger one.
            (roster.version, len(roster.members), roster_id)
            for roster_id in newer_ids
            if roster_id in self._used_roster_ids
            and (roster := self._archive.find_roster(roster_id))
        ]
        if used:
            return max(used)[-1]
        oldest_version = min(pinned.values(), default=0)
        oldest_ids = [item for item in newer_ids if pinned[item] == oldest_version]
        had_earlier_roster = self._site in active.site_names or not active.members
        return oldest_ids[0] if had_earlier_roster and len(oldest_ids) == 1 else None
