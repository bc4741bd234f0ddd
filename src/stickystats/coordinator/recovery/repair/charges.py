"""Converts the sites' records of a lost release to log entries that name each draw's payer.

A draw's payer is in the signed decision of the site's first commit with that draw. A commit without
a decision, by version 0.6.0 or an earlier one or from a site's restore, has only its analyst.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from stickystats.coordinator.recovery.repair.commits import CommitReader, LostRelease
from stickystats.coordinator.recovery.repair.networks import FoundNetwork
from stickystats.coordinator.state.commands import CopiedRelease
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import select_later_dates
from stickystats.coordinator.state.restrictions import create_restrictions
from stickystats.protocol.messages import Decision, EarlierPayer, ReleaseOrigin
from stickystats.query.errors import InvalidRequest
from stickystats.query.pooled import read_mechanism
from stickystats.query.pricing import get_definition_cost


def create_copies(
    machine: CoordinatorMachine,
    reader: CommitReader,
    lost: LostRelease,
    network: FoundNetwork | None,
) -> Iterator[CopiedRelease]:
    """Yield one entry per group of sites that agree, so each changes only its own account."""
    for (name, definitions), records in lost.group_records().items():
        try:
            unit = machine.state.datasets[name].unit
            costs = tuple(get_definition_cost(definition, unit) for definition in definitions)
        except InvalidRequest:
            continue
        first = min(records.values(), key=lambda item: (not item.decision, item.is_restored))
        decision = first.decision or Decision(first.analyst)
        is_confirmed = len(records) > 1 or (network is not None and reader.is_confirmed(lost))
        is_abandoned = lost.aborted_attempt >= first.attempt and read_mechanism(definitions[0])
        costs_quota = is_confirmed and not is_abandoned
        times_ms = {site: record.time_ms for site, record in records.items()}
        time_ms = min(times_ms.values())
        yield CopiedRelease(
            name,
            network.network_id if network else b"",
            {site: record.snapshot for site, record in records.items()},
            definitions,
            costs,
            create_restrictions({site: record.restricted_ids for site, record in records.items()}),
            ReleaseOrigin(lost.release_id, first.attempt, time_ms, first.analyst, first.purpose),
            select_later_dates(times_ms, time_ms),
            Decision(
                decision.payer if costs_quota else "",
                _list_other_payers(reader, lost, records, decision) if costs_quota else (),
                decision.inherited_contexts,
            ),
        )


def _list_other_payers(
    reader: CommitReader, lost: LostRelease, sites: Iterable[str], decision: Decision
) -> tuple[EarlierPayer, ...]:
    groups = defaultdict(list)
    for site in sites:
        for drawn_id, earlier_payer in reader.list_earlier_payers(site, lost):
            if (payer := earlier_payer or decision.get_payer(site, drawn_id)) != decision.payer:
                groups[payer, drawn_id].append(site)
    return tuple(EarlierPayer(*key, tuple(names)) for key, names in groups.items())
