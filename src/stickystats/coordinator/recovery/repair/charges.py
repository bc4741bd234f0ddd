"""Converts the sites' records of a lost release to log entries that name each draw's payer.

A draw that a site's restore has charged has a `SignedPayer`. Any other's payer is in the signed
decision of the site's first commit with that draw. Versions up to 0.6.0 recorded only an analyst.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from stickystats.coordinator.recovery.repair.commits import CommitReader, LostRelease
from stickystats.coordinator.recovery.repair.networks import FoundNetwork
from stickystats.coordinator.recovery.repair.run import RepairRun
from stickystats.coordinator.state.accounting.restrictions import create_restrictions
from stickystats.coordinator.state.commands import CopiedRelease
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import select_later_dates
from stickystats.protocol.messages import (
    NO_PAYER,
    Decision,
    EarlierPayer,
    ReleaseOrigin,
    get_restricted_ids,
)
from stickystats.protocol.repair_messages import CommitRecord
from stickystats.query.errors import InvalidRequest
from stickystats.query.statistics.pooled import read_mechanism
from stickystats.query.statistics.pricing import get_definition_cost


def create_copies(
    run: RepairRun, reader: CommitReader, lost: LostRelease, network: FoundNetwork | None
) -> Iterator[CopiedRelease]:
    """Yield one entry per group of sites that agree, so each changes only its own account."""
    machine = run.machine
    for (name, definitions), records in lost.group_records().items():
        try:
            unit = machine.state.datasets[name].unit
            costs = tuple(get_definition_cost(definition, unit) for definition in definitions)
        except InvalidRequest:
            continue
        first = _select_record(records.values())
        # An abandoned pooled release costs no quota.
        is_abandoned = read_mechanism(definitions[0]) is not None and _is_aborted(lost, records)
        decision = NO_PAYER if is_abandoned else find_decision(machine, lost) or NO_PAYER
        other_payers = _list_other_payers(run, reader, lost, records, decision, is_abandoned)
        times_ms = {site: record.time_ms for site, record in records.items()}
        time_ms = min(times_ms.values())
        superseded = reader.successors.list_superseded_attempts(lost.release_id, records)
        yield CopiedRelease(
            name,
            network.network_id if network else b"",
            {site: record.snapshot for site, record in records.items()},
            definitions,
            costs,
            create_restrictions({site: record.restricted_ids for site, record in records.items()}),
            ReleaseOrigin(lost.release_id, first.attempt, time_ms, first.analyst, first.purpose),
            select_later_dates(times_ms, time_ms),
            Decision(decision.payer, other_payers, decision.inherited_contexts, superseded),
        )


def find_decision(machine: CoordinatorMachine, lost: LostRelease) -> Decision | None:
    """Return who pays for `lost`, or `None` if a site can have invented it."""
    state, records = machine.state, list(lost.records.values())
    if not any(record.decision for record in records) and (
        decision := _find_logged_decision(machine, lost)
    ):
        return decision
    is_unanimous = len(records) > 1 and len(lost.group_records()) == 1
    if not records or not (lost.is_verified or is_unanimous):
        return None
    first = _select_record(records)
    # A restore by version 0.5.0 or earlier set no `rollback_id`.
    if first.decision or not (state.rollback_id or state.last_unrecorded_attempt):
        return first.decision
    members = machine.archive.get_roster(state.datasets[first.dataset].roster_id).site_names
    site = min(lost.records)
    may_be_unsigned = not state.are_lost_commits_signed and site not in state.repaired_sites
    may_be_unsigned &= bool(state.rollback_id)
    is_accepted = len(records) > 1 or members == [site] or may_be_unsigned
    analysts = {record.analyst for record in records}
    is_disputed = len(analysts) > 1 and state.are_lost_commits_signed
    return Decision("" if is_disputed else first.analyst) if is_accepted else None


def _find_logged_decision(machine: CoordinatorMachine, lost: LostRelease) -> Decision | None:
    """Return the decision of the open request, if every record has its attempt and draws."""
    request = machine.state.requests.get(lost.release_id)
    if request is None or not request.is_decided or not lost.records:
        return None
    snapshots = machine.archive.get_network(request.network_snapshot_id).snapshots_by_site
    is_match = all(
        (record.attempt, record.dataset) == (request.attempt, request.dataset)
        and (record.snapshot, record.definitions) == (snapshots.get(site), request.definitions)
        and record.restricted_ids == get_restricted_ids(request.restrictions, site)
        for site, record in lost.records.items()
    )
    return Decision(request.analyst, request.votes.earlier_payers) if is_match else None


def _is_aborted(lost: LostRelease, records: dict[str, CommitRecord]) -> bool:
    """An abort is unsigned, so it needs two sites."""
    first = _select_record(records.values())
    aborts = [site for site, attempt in lost.aborts if attempt >= first.attempt]
    return len(records.keys() & aborts) >= min(2, len(records))


def _select_record(records: Iterable[CommitRecord]) -> CommitRecord:
    """A restored record of a release from version 0.5.0 or earlier lacks even the analyst."""
    return min(records, key=lambda record: (not record.decision, record.is_restored))


def _find_site_decision(lost: LostRelease, site: str) -> Decision | None:
    """Return the decision of the site's first commit, unless that is of the selected attempt."""
    if not lost.is_verified or site not in lost.first_decisions:
        return None
    attempt, decision = lost.first_decisions[site]
    if attempt == _select_record(lost.records.values()).attempt:
        return None
    is_pooled = read_mechanism(lost.records[site].definitions[0])
    return NO_PAYER if is_pooled and (site, attempt) in lost.aborts else decision


def _list_other_payers(
    run: RepairRun,
    reader: CommitReader,
    lost: LostRelease,
    records: dict[str, CommitRecord],
    decision: Decision,
    is_abandoned: bool,
) -> tuple[EarlierPayer, ...]:
    groups, decisions = defaultdict(list), {lost: decision}
    datasets, verify_payers = run.machine.state.datasets, run.services.signer.verify_payers
    signed_payers = {
        site: verify_payers(site, datasets[record.dataset], record)
        for site, record in records.items()
    }
    for site, drawn_id, first in reader.list_first_releases(lost, records):
        source = first if site in first.records else lost
        # The exemption does not cover a draw that another release or attempt committed first.
        is_exempt = is_abandoned and (source is lost or _is_aborted(source, source.records))
        if is_exempt and not _find_site_decision(lost, site):
            continue
        if first not in decisions:
            decisions[first] = find_decision(run.machine, first) or decision
        first_decision = _find_site_decision(source, site) or decisions[source]
        payer = signed_payers[site].get(drawn_id, first_decision.get_payer(site, drawn_id))
        if payer != decision.payer:
            groups[payer, drawn_id].append(site)
    return tuple(EarlierPayer(*key, tuple(names)) for key, names in groups.items())
