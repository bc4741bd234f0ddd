"""What the coordinator offers that the steward has yet to approve.

The offer is untrusted. Each approval has a digest of everything that it would change, so a steward
approves what was shown, whatever the coordinator offers by then.
"""

from collections.abc import Mapping
from typing import Literal

import msgspec

from stickystats.privacy.amounts import Cost, Unit, format_amount
from stickystats.protocol.messages import DatasetOffer
from stickystats.protocol.roster import Roster, get_roster_id
from stickystats.query.identity import hash_fields
from stickystats.site.state import commands
from stickystats.site.state.machine import SiteMachine
from stickystats.site.state.steward.standing_approval import replaces_approved_roster


class Approval(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`kind` "dataset" has `roster` and `schemas`; the other kinds have one of them."""

    kind: Literal["dataset", "roster", "schema"]
    dataset: str
    unit: Unit
    roster: Roster | None = None
    schemas: tuple[bytes, ...] = ()
    # What the site has approved already, to show the difference.
    previous_roster: Roster | None = None
    previous_schema_count: int = 0
    is_optional: bool = False  # The site already serves the roster, under its standing approval.

    @property
    def digest(self) -> str:
        roster_id = b"" if self.roster is None else get_roster_id(self.roster)
        texts = (self.kind, self.dataset, self.unit)
        return hash_fields("approval", *map(str.encode, texts), roster_id, *self.schemas).hex()

    def create_command(self, budget: Cost | None) -> commands.StewardCommand:
        """Raise ValueError unless `budget` is given exactly for a new dataset, in its unit."""
        if self.kind != "dataset":
            if budget is not None:
                raise ValueError(
                    f"a {self.kind} change keeps the budget, so --budget does not apply; "
                    "use `site budget --set`"
                )
            if self.roster is None:
                count = self.previous_schema_count
                return commands.ApproveSchemas(self.dataset, self.schemas[count:], count)
            return commands.PinRoster(self.dataset, self.roster)
        if budget is None or budget.unit != self.unit:
            raise ValueError(
                f"joining dataset {self.dataset!r} requires --budget {self.unit}=AMOUNT"
            )
        assert self.roster is not None
        total = format_amount(budget.amount)
        return commands.CreateDataset(self.roster, self.schemas, self.unit, total)


def list_approvals(machine: SiteMachine, offers: Mapping[str, DatasetOffer]) -> list[Approval]:
    approvals = []
    for name, offer in offers.items():
        rosters = [
            roster
            for roster in offer.rosters
            if roster.dataset == name and machine.name in roster.site_names
        ]
        dataset = machine.state.datasets.get(name)
        if dataset is None:
            approvals += [
                Approval("dataset", name, offer.unit, roster, offer.schemas)
                for roster in rosters[:1]
            ]
            continue
        if any(roster.lineage != dataset.lineage for roster in rosters):
            continue  # The coordinator has lost the dataset, and a repair replaces this offer.
        pinned = dataset.roster_versions
        # The baseline is the active roster if it is pinned, and otherwise the newest pinned one.
        active_ids = [item for item in map(get_roster_id, rosters[:1]) if item in pinned]
        previous = machine.get_roster(max(active_ids or pinned, key=pinned.__getitem__))
        approvals += [
            Approval("roster", name, dataset.unit, roster, (), previous)
            for roster in rosters
            if get_roster_id(roster) not in pinned
        ]
        proposed_ids = [get_roster_id(roster) for roster in rosters[1:]]
        if (
            active_ids
            and dataset.policy.approved_roster_id not in proposed_ids
            and replaces_approved_roster(dataset, rosters[0], machine.get_roster)
        ):
            approved = machine.get_roster(dataset.policy.approved_roster_id or b"")
            approvals.append(
                Approval("roster", name, dataset.unit, rosters[0], (), approved, is_optional=True)
            )
        if added_schemas := _list_added_schemas(dataset.schemas, offer.schemas):
            # The approved versions come from this site, so the difference shown is the real one.
            schemas, count = (*dataset.schemas, *added_schemas), len(dataset.schemas)
            approvals.append(Approval("schema", name, dataset.unit, None, schemas, None, count))
    return approvals


def _list_added_schemas(
    approved: tuple[bytes, ...], offered: tuple[bytes, ...]
) -> tuple[bytes, ...]:
    """After a rollback of the coordinator, its versions need not be the site's."""
    start = offered.index(approved[-1]) if approved[-1] in offered else None
    if start is None:
        return tuple(schema for schema in offered[-1:] if schema not in approved)
    if offered[: len(approved)] == approved:  # A later version may repeat an earlier one.
        return offered[len(approved) :]
    return () if offered[-1] == approved[-1] else offered[start + 1 :]
