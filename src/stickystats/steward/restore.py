"""Restores what a site's rollback lost, from the coordinator's history."""

from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import chain

from msgspec.structs import replace

from stickystats.privacy.amounts import format_amount, parse_amount
from stickystats.protocol.messages import (
    DatasetView,
    SiteEvent,
    encode,
)
from stickystats.protocol.policy import get_policy_fields, list_policy_roster_ids
from stickystats.protocol.roster import get_roster_id
from stickystats.query.schema.model import decode_schema, is_schema_subset
from stickystats.site.server.steward.history_server import GetLocalState
from stickystats.site.server.storage.builds import UNKNOWN_BUILDS
from stickystats.site.state import commands
from stickystats.site.state.model import INITIAL_POLICY
from stickystats.site.state.recovery.restore import group_views, merge_snapshots
from stickystats.site.state.recovery.settings import merge_settings
from stickystats.steward.builds import record_build
from stickystats.steward.client import StewardClient
from stickystats.steward.reconciliation import Comparison, Source

# A command's definitions become one audit event, as a request's do.
CHARGES_PER_COMMAND = 50
COMMAND_SIZE_BYTES = 1 << 20  # A command ends with the definition that reaches this size.


def _list_lost_schemas(approved: tuple[bytes, ...], remote: tuple[bytes, ...]) -> tuple[bytes, ...]:
    """Return those of `remote` that extend `approved`, which may have grown since the rollback."""
    if remote[: len(approved)] == approved:
        return remote[len(approved) :]
    schemas = list(approved)
    for schema in remote:
        if schema not in schemas and is_schema_subset(*map(decode_schema, (schemas[-1], schema))):
            schemas.append(schema)
    return tuple(schemas[len(approved) :])


def _create_release_commands(comparison: Comparison) -> Iterator[commands.RestoreReleases]:
    releases, charge_count, size_bytes = [], 0, 0
    for release in comparison.iterate_lost_releases():
        releases.append(release)
        charge_count += len(release.charges)
        size_bytes += len(encode(release))
        if charge_count >= CHARGES_PER_COMMAND or size_bytes >= COMMAND_SIZE_BYTES:
            yield commands.RestoreReleases(tuple(releases))
            releases, charge_count, size_bytes = [], 0, 0
    if releases:
        yield commands.RestoreReleases(tuple(releases))


class RestorePlan:
    """`changes` describes, one line each, everything that `apply` does."""

    def __init__(self, comparison: Comparison, lost_events: Sequence[SiteEvent] = ()) -> None:
        self._comparison = comparison
        self._lost_events = lost_events
        self._approvals: list[commands.StewardCommand] = []
        self._schema_counts = {name: len(it) for name, it in comparison.local.schemas.items()}
        self._roster_ids: list[bytes] = []  # With `_schema_counts`: what `_approvals` must leave.
        self._position = comparison.local.missing_position
        used_names = {*comparison.local.views, *comparison.sum_differences("coordinator")}
        # Without a roster or a charge, only an approval is lost, and its offer is gone too.
        self._views = {
            name: comparison.remote.views[name]
            for name, offer in comparison.remote.offers.items()
            if offer.rosters or name in used_names
        }
        self._unconfirmed_views: list[tuple[str, DatasetView]] = []
        self.changes: list[str] = []
        # A higher sequence at the coordinator may be on another chain, which lacks these events.
        self._plan_unconfirmed_views(lost_events)
        views = {} if self._position is None else self._views
        for name in views:
            self.changes += [f"{name}: {line}" for line in self._plan_approvals(name)]
        for name, lost_views in group_views([*self._unconfirmed_views, *views.items()]).items():
            lines = dict.fromkeys(self._plan_views(name, lost_views))
            self.changes += [f"{name}: {line}" for line in lines]
        self._describe_draws("coordinator", "charge", "decided")
        comparison.read_audited_releases()
        release_counts = Counter(
            release.roster_id
            for release in comparison.iterate_lost_releases()
            if release.origin and release.origin.release_id
        )
        self._plan_replaced_rosters(release_counts)
        if release_count := release_counts.total():
            self.changes.append(f"add {release_count:,} releases to the audit trail")
        if self._position is not None:
            self.changes.append(f"serve again, after ledger sequence {self._position.sequence}")
            self._describe_draws("site", "report to the coordinator", "unrecorded")

    def apply(self, client: StewardClient) -> list[str]:
        """Return the steps that remain for the steward.

        Resuming is the site's last change, so an interrupted restore can be repeated.
        """
        for command in chain(self._approvals, _create_release_commands(self._comparison)):
            event_number = client.submit_command(command)
        if self._position is not None:
            record_build(client, UNKNOWN_BUILDS)
            resume = commands.Resume(
                self._position,
                self._views,
                self._sum_charges(),
                unconfirmed_views=tuple(self._unconfirmed_views),
                awaited_snapshots=self._comparison.awaited_snapshots,
                expected_roster_ids=tuple(self._roster_ids),
                expected_schema_counts={name: self._schema_counts[name] for name in self._views},
            )
            event_number = client.submit_command(resume)
        elif self._lost_events:
            position, views = self._lost_events[-1].position, tuple(self._unconfirmed_views)
            resume = commands.Resume(position, {}, unconfirmed_views=views)
            event_number = client.submit_command(resume)
        client.wait_for_coordinator(event_number, "the restored ledger")
        return client.call_leader(GetLocalState()).problems

    def _plan_unconfirmed_views(self, events: Sequence[SiteEvent]) -> None:
        """A lost approval needs no repair: the offer is pending again."""
        if events:
            self.changes.append(f"apply the copies of {len(events):,} unconfirmed changes")
        known_views = self._comparison.local.views
        if self._position is not None:
            known_views = self._views | known_views
        for name, view in (item for event in events for item in event.datasets.items()):
            if name in known_views and known_views[name].lineage == view.lineage:
                self._unconfirmed_views.append((name, view))

    def _sum_charges(self) -> dict[str, str]:
        """Return what each dataset has charged once the restore is complete."""
        charged = self._comparison.local.charged
        missing = self._comparison.sum_differences("coordinator")
        return {
            name: format_amount(parse_amount(charged.get(name, "0")) + missing.get(name, (0, 0))[1])
            for name in self._views
        }

    def _plan_replaced_rosters(self, release_counts: Counter[bytes]) -> None:
        views = (*self._comparison.local.views.values(), *self._views.values())
        pinned_ids = {roster_id for view in views for roster_id in view.roster_ids}
        for roster_id, roster in self._comparison.rosters.items():
            if roster_id in release_counts and roster_id not in pinned_ids:
                self._approvals.append(commands.RestoreReleases((), (roster,)))
                self.changes.append(
                    f"{roster.dataset}: approve roster {roster_id.hex()} of "
                    f"{', '.join(roster.site_names)}, for its {release_counts[roster_id]:,} "
                    "finished releases only"
                )

    def _describe_draws(self, source: Source, action: str, state: str) -> None:
        for name, (draw_count, cost) in self._comparison.sum_differences(source).items():
            amount = f"{self._comparison.get_unit(name)} {format_amount(cost)}"
            self.changes.append(
                f"{name}: {action} {amount} for {draw_count:,} draws of {state} releases"
            )

    def _plan_approvals(self, name: str) -> Iterator[str]:
        """Repeat the approvals that the coordinator says the steward gave."""
        local, offer = self._comparison.local, self._comparison.remote.offers[name]
        view = self._views[name]
        pinned_ids = local.views[name].roster_ids if name in local.views else ()
        rosters = [roster for roster in offer.rosters if get_roster_id(roster) not in pinned_ids]
        schemas = offer.schemas[: view.schema_count]
        self._roster_ids += map(get_roster_id, offer.rosters)
        if name not in local.views:
            self._schema_counts[name] = len(schemas)
            if not rosters:
                raise ValueError(f"the coordinator has no roster of dataset {name!r} for this site")
            self._approvals.append(
                commands.CreateDataset(
                    rosters[0], schemas, offer.unit, view.total, is_restored=True
                )
            )
            yield f"join the dataset, with a budget of {offer.unit} {view.total}"
        elif lost_schemas := _list_lost_schemas(local.schemas[name], schemas):
            retained_count = len(local.schemas[name])
            self._approvals.append(commands.ApproveSchemas(name, lost_schemas, retained_count))
            self._schema_counts[name] += len(lost_schemas)
            yield f"approve schema version {self._schema_counts[name]}"
        for roster in rosters:
            self._approvals.append(commands.PinRoster(name, roster, is_restored=True))
            sites = ", ".join(roster.site_names)
            yield f"approve roster {get_roster_id(roster).hex()} of {sites}"

    def _plan_views(self, name: str, lost_views: list[DatasetView]) -> Iterator[str]:
        latest = self._views.get(name, lost_views[0])
        empty = DatasetView(latest.lineage, latest.total, INITIAL_POLICY, (), None, {})
        local = self._comparison.local.views.get(name, empty)
        if name in self._comparison.local.unaccounted_datasets:
            lost_views = [replace(view, settings_signature=b"") for view in lost_views]
        merged = merge_settings(local, lost_views)
        # The signed policy names these rosters by digest, so the steward has approved them.
        for roster_id in list_policy_roster_ids(merged.policy):
            if roster := self._comparison.rosters.get(roster_id):
                self._approvals.append(commands.RestoreReleases((), (roster,)))
        yield from _describe_settings(local, merged, latest)
        for view in lost_views:
            yield from _describe_snapshots(local, view)
            local = _merge_view(local, view)


def _merge_view(local: DatasetView, lost: DatasetView) -> DatasetView:
    """Return the site's view once `Resume` has merged `lost`, as far as a plan describes it."""
    merged = merge_snapshots(local, lost)
    return replace(
        local,
        current_snapshot=merged.current_snapshot,
        snapshots={
            name: replace(snapshot, is_retired=name in merged.retired_snapshots)
            for name, snapshot in (lost.snapshots | local.snapshots).items()
        },
        publication_ids=tuple(dict.fromkeys((*lost.publication_ids, *local.publication_ids))),
        withdrawal_id=(local if merged.has_later_withdrawal else lost).withdrawal_id,
    )


def _describe_settings(*views: DatasetView) -> Iterator[str]:
    """`views` are the site's before and after the restore, and the coordinator's copy."""
    old, new, lost = ({"total": view.total} | get_policy_fields(view.policy) for view in views)
    for field, value in new.items():
        subject = "the total" if field == "total" else f"the policy's {field}"
        if value != old[field]:
            yield f"change {subject} from {old[field]!r} to {value!r}"
        elif value != lost[field]:
            yield f"keep {subject} at {value!r}; the coordinator's copy has {lost[field]!r}"


def _describe_snapshots(local: DatasetView, remote: DatasetView) -> Iterator[str]:
    merged = merge_snapshots(local, remote)
    for snapshot in remote.snapshots:
        known, is_retired = local.snapshots.get(snapshot), snapshot in merged.retired_snapshots
        if known is None:
            yield f"bind snapshot {snapshot!r}" + (", retired" if is_retired else "")
        elif is_retired and not known.is_retired:
            yield f"retire snapshot {snapshot!r}"
    if (current := merged.current_snapshot) not in (None, local.current_snapshot):
        yield f"make snapshot {current!r} current"
    elif current not in (None, remote.current_snapshot):
        yield f"keep snapshot {current!r} current, instead of {remote.current_snapshot!r}"
