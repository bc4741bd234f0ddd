"""Withholds new columns from the offers while a site may hold a schema that a rollback lost.

That schema may define the same column differently. No version can have both definitions, so the
dataset could not serve once a steward had approved the second one.
"""

from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from stickystats.coordinator.commit.links import Link
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.rollback import may_report_history
from stickystats.coordinator.state.schemas import get_schema_versions, list_column_additions
from stickystats.protocol.messages import DatasetOffer


class WithheldSchemas(NamedTuple):
    digests: list[bytes]
    awaited_sites: list[str]


def find_withheld_schemas(
    machine: CoordinatorMachine, get_link: Callable[[str], Link]
) -> dict[str, WithheldSchemas]:
    """Return them by dataset. Valid on the leader only."""
    state, withheld = machine.state, {}
    for name, dataset in state.datasets.items():
        if len(dataset.schemas) == 1:
            continue
        known_digests, awaited_sites = set(get_schema_versions(dataset)), []
        members = set(machine.archive.get_roster(dataset.roster_id).site_names)
        for site, record in state.sites.items():
            link, view = get_link(site), machine.registry.get_view(site, name)
            is_view_stale = link.peer is None or link.event_number > record.event_number
            if (is_view_stale and site in members and may_report_history(state, site)) or (
                record.authority and view and not known_digests.issuperset(view.schema_digests[-1:])
            ):
                awaited_sites.append(site)
        if awaited_sites and (digests := list_column_additions(state, name)):
            withheld[name] = WithheldSchemas(digests, awaited_sites)
    return withheld


def omit_withheld_schemas(
    offers: dict[str, DatasetOffer], withheld: dict[str, WithheldSchemas]
) -> None:
    for name in offers.keys() & withheld.keys():
        digests = [it for it in offers[name].schema_digests if it not in withheld[name].digests]
        offers[name] = replace(offers[name], schema_digests=tuple(digests))
