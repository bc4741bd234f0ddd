"""Converts the sites' records of a lost release to log entries."""

from collections.abc import Iterable, Iterator

from stickystats.coordinator.recovery.repair.commits import LostRelease
from stickystats.coordinator.recovery.repair.networks import FoundNetwork
from stickystats.coordinator.state.accounting.restrictions import create_restrictions
from stickystats.coordinator.state.commands import CopiedDecision
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import select_later_dates
from stickystats.protocol.messages import (
    DecisionRecord,
)
from stickystats.protocol.repair_messages import CommitRecord
from stickystats.query.errors import InvalidRequest
from stickystats.query.statistics.pricing import get_definition_cost


def create_copies(
    machine: CoordinatorMachine, lost: LostRelease, network: FoundNetwork | None, now_ms: int
) -> Iterator[CopiedDecision]:
    """Yield one entry per group of sites that agree, so each changes only its own account."""
    decision = find_decision(machine, lost)
    for (name, definitions), records in lost.group_records().items():
        try:
            unit = machine.state.datasets[name].unit
            costs = tuple(get_definition_cost(definition, unit) for definition in definitions)
        except InvalidRequest:
            continue
        first = _select_record(records.values())
        times_ms = {site: record.time_ms for site, record in records.items()}
        time_ms = min(now_ms, *times_ms.values())  # No signature covers a site's time.
        yield CopiedDecision(
            name,
            network.network_id if network and decision else b"",
            {site: record.snapshot for site, record in records.items()},
            definitions,
            costs,
            create_restrictions({site: record.restricted_ids for site, record in records.items()}),
            decision or _create_unsigned_decision(lost, ""),
            first.purpose,
            time_ms,
            select_later_dates(times_ms, time_ms),
        )


def find_decision(machine: CoordinatorMachine, lost: LostRelease) -> DecisionRecord | None:
    """Return None if a site can have invented `lost`. Versions up to 0.6.0 signed no commit."""
    state, records = machine.state, list(lost.records.values())
    is_unanimous = len(records) > 1 and len(lost.group_records()) == 1
    if not records or not (lost.is_verified or is_unanimous):
        return None
    # A restore by version 0.5.0 or earlier set no `rollback_id`.
    if lost.decision or not (state.rollback_id or state.last_unrecorded_attempt):
        return lost.decision
    first, site = _select_record(records), min(lost.records)
    members = machine.archive.get_roster(state.datasets[first.dataset].roster_id).site_names
    may_be_unsigned = not state.are_lost_commits_signed and site not in state.repaired_sites
    may_be_unsigned &= bool(state.rollback_id)
    if not (len(records) > 1 or members == [site] or may_be_unsigned):
        return None
    is_disputed = len({record.analyst for record in records}) > 1 and state.are_lost_commits_signed
    return _create_unsigned_decision(lost, "" if is_disputed else first.analyst)


def _create_unsigned_decision(lost: LostRelease, payer: str) -> DecisionRecord:
    attempt = _select_record(lost.records.values()).attempt
    return DecisionRecord(0, 0, attempt, lost.release_id, b"", (), payer)


def _select_record(records: Iterable[CommitRecord]) -> CommitRecord:
    """A restored record of a release from version 0.5.0 or earlier lacks even the analyst."""
    return min(records, key=lambda record: record.is_restored)
