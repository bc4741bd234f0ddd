"""How steward commands change a site's replicated state."""

import re
from collections.abc import Iterable
from contextlib import suppress
from functools import partial

from stickystats.consensus.interface import Records
from stickystats.privacy.amounts import format_amount, parse_amount
from stickystats.protocol.keys import SiteKeys, check_exchange_key, get_member, list_key_generations
from stickystats.protocol.messages import encode
from stickystats.protocol.roster import (
    Member,
    Roster,
    check_roster,
    get_key_fingerprint,
    get_roster_id,
)
from stickystats.query.identity import hash_fields
from stickystats.query.schema.model import check_schema_extension, decode_schema
from stickystats.site.state import commands
from stickystats.site.state.audit import AuditTrail
from stickystats.site.state.drift import unwatch_sources
from stickystats.site.state.ledger import Ledger
from stickystats.site.state.model import INITIAL_POLICY, Dataset, SiteState, Snapshot
from stickystats.site.state.recovery.proofs import Proofs
from stickystats.site.state.recovery.restore import Restoration
from stickystats.site.state.recovery.settings import (
    TOTAL_SETTING,
    list_changed_settings,
    record_changes,
)
from stickystats.site.state.rosters import ROSTER_PREFIX, read_roster
from stickystats.site.state.steward.policy_update import describe_policy, update_policy
from stickystats.site.state.steward.standing_approval import (
    can_pin_roster,
    prune_extended_rosters,
    record_manual_approval,
)

PUBLICATION_ID_BYTES = 8
OBSOLETE_PUBLICATION = (
    "a publication with --retire-previous ran during this one, and erased its upload; "
    "check that the source has no withdrawn rows, and publish again"
)
OVERTAKEN_PUBLICATION = "another snapshot became current during this publication; publish again"
SNAPSHOT_ID_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._:+-]{0,63}")


def check_snapshot_id(snapshot: str) -> None:
    if not SNAPSHOT_ID_PATTERN.fullmatch(snapshot):
        raise ValueError(
            f"snapshot id {snapshot!r} must be 1 to 64 letters, digits or the characters "
            ". _ : + -, and start with a letter or a digit"
        )


def _check_unit(
    dataset: Dataset, command: commands.SetBudget | commands.AccountForLostTime
) -> None:
    if command.unit != dataset.unit:
        raise ValueError(
            f"the budget of {command.dataset!r} is in {dataset.unit}, not {command.unit}; "
            "the unit of a dataset cannot change"
        )


class OutdatedKeys(Exception):
    """A replica without the keys of a pinned roster could vote, but not commit."""


class Administration:
    """Every method raises `ValueError` before it changes anything, or not at all."""

    def __init__(
        self,
        state: SiteState,
        records: Records,
        audit: AuditTrail,
        ledger: Ledger,
        site_name: str,
        keys: SiteKeys,
    ) -> None:
        self._state = state
        self._records = records
        self._audit = audit
        self._site_name = site_name
        self._get_roster = partial(read_roster, records)
        self.loaded_members = [get_member(site_name, item) for item in list_key_generations(keys)]
        self._proofs = Proofs(keys.noise_key)
        self.restoration = Restoration(state, records, audit, ledger, self._proofs)
        self.get_dataset = state.get_dataset
        self._check_loaded_keys()
        for dataset in state.datasets.values():
            for roster_id in dataset.roster_versions:
                members = read_roster(records, roster_id).members
                self.require_keys(member for member in members if member.name == site_name)

    def find_own_member(self, command: commands.StewardCommand) -> Member | None:
        """Return the entry of this site in the roster of `command`, if its keys are loaded."""
        if not isinstance(command, commands.PinRoster | commands.CreateDataset):
            return None
        return next((it for it in command.roster.members if it in self.loaded_members), None)

    def list_accepted_members(self) -> list[Member]:
        """Return the keys with which a roster may list this site. Every replica agrees on them."""
        return [self.loaded_members[0], *self._state.replacement_members]

    def apply(self, command: commands.StewardCommand, actor: str = "") -> None:
        self._audit.actor = actor
        try:
            self._apply_command(command)
        finally:
            self._audit.actor = ""

    def _apply_command(self, command: commands.StewardCommand) -> None:
        if isinstance(command, commands.ReplaceKeys):
            return self._replace_keys(command.member)
        if isinstance(command, commands.CreateDataset):
            return self._create_dataset(command)
        if isinstance(command, commands.Resume):
            return self.restoration.resume_site(command)
        if isinstance(command, commands.RestoreReleases):
            self._save_replaced_rosters(command.rosters)
            return self.restoration.restore_releases(command.releases)
        dataset = self.get_dataset(command.dataset)
        match command:
            case commands.PinRoster():
                kind, detail = "pin_roster", self._pin_roster(dataset, command)
            case commands.ApproveSchemas():
                schemas = dataset.schemas[: command.retained_count] + command.schemas
                kind, detail = "approve_schema", self._approve_schemas(dataset, schemas)
            case commands.SetBudget():
                kind, detail = "set_budget", self._set_budget(dataset, command)
            case commands.UpdatePolicy():
                dataset.policy = update_policy(dataset, command, self._get_roster)
                dataset.has_unconfirmed_roster &= command.confirmed_roster_id is None
                kind, detail = "set_policy", describe_policy(dataset.policy)
            case commands.PublishSnapshot():
                kind, detail = "publish", self._publish(dataset, command)
            case commands.RetireSnapshot():
                kind, detail = "retire", self._retire_snapshot(dataset, command.snapshot)
            case commands.UnwatchSources():
                kind, detail = "unwatch", unwatch_sources(dataset, command)
            case commands.AnnounceBuild():
                kind, detail = "load", "started to read an export"
            case commands.RestoreCharges():
                return self.restoration.restore_releases((command,))
            case commands.RepairSnapshot():
                kind, detail = "repair", self._repair_snapshot(dataset, command)
            case commands.AccountForLostTime():
                _check_unit(dataset, command)
                for snapshot in command.lost_snapshots:
                    check_snapshot_id(snapshot)
                return self.restoration.account_for_lost_time(dataset, command)
        self._audit.append_steward_event(kind, command.dataset, detail)
        if isinstance(command, commands.UpdatePolicy):
            record_changes(self._state, dataset, list_changed_settings(command))
        elif isinstance(command, commands.SetBudget):
            record_changes(self._state, dataset, [TOTAL_SETTING])
        elif isinstance(command, commands.PinRoster) and not command.is_restored:
            record_manual_approval(self._state, command.roster, self._get_roster)

    def can_pin_offered_roster(self, roster: Roster) -> bool:
        dataset = self._state.datasets.get(roster.dataset)
        return (
            dataset is not None
            and can_pin_roster(dataset, roster, self._get_roster)
            and not set(roster.members).isdisjoint(self.list_accepted_members())
        )

    def pin_offered_roster(self, roster: Roster) -> None:
        if not self.can_pin_offered_roster(roster):
            return
        dataset = self.get_dataset(roster.dataset)
        approved_id = dataset.policy.approved_roster_id or b""
        omitted = sorted(set(self._get_roster(approved_id).site_names) - set(roster.site_names))
        detail = self._pin_roster(dataset, commands.PinRoster(roster.dataset, roster))
        detail += f"; omits {', '.join(omitted) or 'no site'} of roster {approved_id.hex()}"
        self._audit.append_steward_event("standing_approval", roster.dataset, detail)

    def unpin_rosters(self, dataset: Dataset, entry: commands.UnpinRosters) -> None:
        retained = {
            roster_id: version
            for roster_id, version in dataset.roster_versions.items()
            if version >= entry.below_version
        }
        if retained and retained != dataset.roster_versions:
            dataset.roster_versions = retained
            prune_extended_rosters(dataset, self._get_roster)
            detail = f"rosters below version {entry.below_version}"
            self._audit.append_steward_event("unpin_rosters", entry.dataset, detail)

    def _replace_keys(self, member: Member) -> None:
        if member not in self._state.replacement_members:
            self._state.replacement_members.append(member)
            detail = f"key fingerprint {get_key_fingerprint(member)}"
            self._audit.append_steward_event("replace_keys", "", detail)
            self._check_loaded_keys()

    def _check_loaded_keys(self) -> None:
        self.require_keys(self._state.replacement_members)

    def require_keys(self, members: Iterable[Member]) -> None:
        """Stop a replica whose keys file would make it refuse what the others accept."""
        for member in members:
            if member not in self.loaded_members:
                raise OutdatedKeys(
                    f"the keys file of this replica lacks the keys {get_key_fingerprint(member)} "
                    f"of {self._site_name}; copy the keys file from another replica"
                )

    def _create_dataset(self, command: commands.CreateDataset) -> None:
        name = command.roster.dataset
        if (existing := self._state.datasets.get(name)) is not None:
            is_pinned = get_roster_id(command.roster) in existing.roster_versions
            settings = (command.schemas, command.unit, parse_amount(command.total))
            if is_pinned and settings == (existing.schemas, existing.unit, existing.total):
                return  # The same approval, sent again after a leader change.
            raise ValueError(f"this site already has dataset {name!r}")
        dataset = Dataset(command.roster.lineage, (), command.unit, parse_amount(command.total))
        self._approve_schemas(dataset, command.schemas)
        if decode_schema(command.schemas[0]).dataset != name:
            raise ValueError(f"the schema belongs to another dataset than {name!r}")
        detail = self._pin_roster(
            dataset, commands.PinRoster(name, command.roster, command.is_restored)
        )
        dataset.policy, dataset.has_unaccounted_time = INITIAL_POLICY, self._state.has_lost_time
        self._state.datasets[name] = dataset
        budget = f"budget {command.unit}={command.total}"
        self._audit.append_steward_event("create_dataset", name, f"{budget}, {detail}")

    def _save_replaced_rosters(self, rosters: Iterable[Roster]) -> None:
        for roster in rosters:
            # One with lost keys must not block the restore of its charges.
            with suppress(ValueError):
                self._save_roster(roster.dataset, self.get_dataset(roster.dataset), roster)

    def _save_roster(self, dataset_name: str, dataset: Dataset, roster: Roster) -> bytes:
        check_roster(roster)
        if (roster.dataset, roster.lineage) != (dataset_name, dataset.lineage):
            raise ValueError(f"the roster belongs to another lineage than {dataset_name!r}")
        if set(roster.members).isdisjoint(self.list_accepted_members()):
            raise ValueError(f"the roster does not list {self._site_name} with its public keys")
        for member in roster.members:
            check_exchange_key(member)
        roster_id = get_roster_id(roster)
        self._records.put(ROSTER_PREFIX + roster_id, encode(roster))
        return roster_id

    def _pin_roster(self, dataset: Dataset, command: commands.PinRoster) -> str:
        roster = command.roster
        roster_id = self._save_roster(command.dataset, dataset, roster)
        dataset.roster_versions[roster_id] = roster.version
        dataset.raise_question_floor()  # The site may be returning from a drop.
        dataset.has_unconfirmed_roster |= command.is_restored
        return f"roster version {roster.version} of {len(roster.members)} sites, {roster_id.hex()}"

    def _approve_schemas(self, dataset: Dataset, schemas: tuple[bytes, ...]) -> str:
        if not schemas or schemas[: len(dataset.schemas)] != dataset.schemas:
            raise ValueError("the schema versions do not extend those that this site has approved")
        previous = None
        for schema in map(decode_schema, schemas[max(len(dataset.schemas) - 1, 0) :]):
            if previous is not None:
                # A coordinator that was rolled back may have added the values in another order.
                check_schema_extension(previous, schema, allows_reordering=True)
            previous = schema
        dataset.schemas = schemas
        dataset.resolve_snapshot_schemas()
        return f"schema version {len(schemas)}"

    def _set_budget(self, dataset: Dataset, command: commands.SetBudget) -> str:
        _check_unit(dataset, command)
        total = parse_amount(command.total)
        self._check_total(dataset, total)
        dataset.total, dataset.total_excess = total, 0
        dataset.lower_total(total - dataset.lost_spending)
        return f"{command.unit}={format_amount(dataset.total)}"

    def _check_total(self, dataset: Dataset, total: int) -> None:
        # Reservations count: a prepared attempt must be able to commit without overspending.
        if total < dataset.charged + dataset.reserved:
            raise ValueError(
                f"total {format_amount(total)} is below charged {format_amount(dataset.charged)} "
                f"plus reserved {format_amount(dataset.reserved)}"
            )

    def check_publish(self, dataset: Dataset, snapshot: str, fingerprint: bytes) -> bytes:
        """Return the binding of `snapshot` to `fingerprint`, or raise `ValueError`."""
        check_snapshot_id(snapshot)
        if self._state.missing_position is not None:
            raise ValueError("this site's ledger was rolled back; restore it before publishing")
        if self._state.is_restore_unchecked:
            raise ValueError(
                "this site was restored, and cannot publish until it has reached the coordinator"
            )
        if dataset.has_unaccounted_time and snapshot not in dataset.snapshots:
            raise ValueError(
                f"snapshot {snapshot} may have been bound in the time that this site and the "
                "coordinator have lost; run `site account` first"
            )
        binding = self._proofs.get_binding(dataset.lineage, snapshot, fingerprint)
        existing = dataset.snapshots.get(snapshot)
        if existing is not None and existing.is_retired:
            raise ValueError(f"snapshot {snapshot} is retired; publish under a new snapshot id")
        if existing is not None and existing.binding != binding:
            raise ValueError(
                f"snapshot {snapshot} is bound to other rows; publish under a new snapshot id"
            )
        return binding

    def _publish(self, dataset: Dataset, command: commands.PublishSnapshot) -> str:
        if not 1 <= command.schema_version <= len(dataset.schemas):
            raise ValueError(f"schema version {command.schema_version} is not approved")
        binding = self.check_publish(dataset, command.snapshot, command.fingerprint)
        is_obsolete = command.erasure_count not in (None, dataset.erasure_count)
        if is_obsolete and command.snapshot not in dataset.snapshots:
            raise ValueError(OBSOLETE_PUBLICATION)
        current = dataset.current_snapshot or ""
        if command.expected_snapshot not in (None, current) and command.snapshot != current:
            raise ValueError(OVERTAKEN_PUBLICATION)
        snapshot = dataset.snapshots.setdefault(
            command.snapshot, Snapshot(command.as_of, command.schema_version, b"", binding)
        )
        snapshot.fingerprint, snapshot.is_repair_expected = command.fingerprint, False
        snapshot.missing_inputs = command.missing_inputs
        dataset.set_current_snapshot(command.snapshot)
        fields = (self._state.chain_hash, binding, str(self._state.time_ms).encode())
        publication_id = hash_fields("publication", *fields)[:PUBLICATION_ID_BYTES]
        dataset.publication_ids.append(publication_id)
        dataset.published_ms = max(dataset.published_ms + 1, self._state.time_ms)
        if command.retire_previous:
            dataset.withdrawal_id = publication_id
        dataset.sources, dataset.is_unwatched = command.sources, command.is_unwatched
        dataset.source_reports = {report.host: report for report in command.source_reports}
        detail = f"snapshot {command.snapshot}, binding {binding.hex()}"
        if command.retire_previous:
            dataset.erasure_count += 1
            for name, other in dataset.snapshots.items():
                if other is not snapshot and not other.is_retired:
                    other.is_retired = True
                    detail += f", retired {name}"
        return detail

    def _repair_snapshot(self, dataset: Dataset, command: commands.RepairSnapshot) -> str:
        self.check_publish(dataset, command.snapshot, command.fingerprint)
        if (snapshot := dataset.snapshots.get(command.snapshot)) is None:
            raise ValueError(f"there is no snapshot {command.snapshot!r} to repair")
        snapshot.fingerprint, snapshot.is_repair_expected = command.fingerprint, True
        return f"snapshot {command.snapshot}"

    def _retire_snapshot(self, dataset: Dataset, name: str) -> str:
        if name not in dataset.snapshots:
            known = ", ".join(dataset.snapshots) or "none"
            raise ValueError(f"there is no snapshot {name!r}; published snapshots: {known}")
        if name == dataset.current_snapshot:
            raise ValueError(f"snapshot {name} is current; publish its successor first")
        dataset.snapshots[name].is_retired = True
        return f"snapshot {name}"
