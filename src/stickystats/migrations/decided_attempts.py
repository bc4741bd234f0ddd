"""Makes the coordinator's earlier decisions final.

Version 0.8.0 charged a decided attempt at its publication. It could also refund one, continue it
under another number after a drop, or leave it unsettled with a dropped site. `Migrate` charges each
of these wherever a site can have committed it, and stores its decision, so that a site which has
only prepared it commits too.
"""

from typing import NamedTuple

from msgspec.structs import replace

from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Request, Requester
from stickystats.coordinator.state.request_parts import RecordedVotes
from stickystats.migrations.coordinator import model
from stickystats.migrations.coordinator.archive import Redirect, UnsettledAttempt
from stickystats.migrations.coordinator.commands import SettleAttempts
from stickystats.migrations.coordinator.drops.settlement import settle_attempts
from stickystats.migrations.coordinator.recovery.machine import RecoveryMachine
from stickystats.migrations.coordinator.request_parts import QuotaReservation
from stickystats.migrations.protocol.messages import Position
from stickystats.protocol.messages import DecisionRecord, Restriction
from stickystats.query.identity import get_release_id, get_statistic_id

_NO_POSITION = Position(0, bytes(32), bytes(32))


class EndedAttempt(NamedTuple):
    """A decided attempt that will have no document, and that some sites may still have prepared."""

    record: UnsettledAttempt
    sites: set[str]  # The coordinator has charged its draws at these.


def charge_decided_attempts(machine: RecoveryMachine) -> dict[int, EndedAttempt]:
    """Charge them with the payers of the frozen rules. Return the ended ones, by number."""
    ended: dict[int, EndedAttempt] = {}
    for request in sorted(machine.state.requests.values(), key=lambda item: item.attempt):
        if request.is_decided:
            _add_ended_attempts(machine, request, ended)
        if request.withdrawal and (request.is_decided or request.delivery.successor_id):
            _end_withdrawn_request(machine, request)
        elif request.is_decided:
            machine.admission.ledger.publish(request)
            request.quota = QuotaReservation()
    # Up to version 0.6.0, a drop superseded undecided attempts too.
    requests = machine.state.requests.values()
    undecided_numbers = {number for it in requests if not it.is_decided for number in it.supersedes}
    for name, site in machine.state.sites.items():
        numbers = [
            number
            for number in site.unsettled_attempts
            if number not in undecided_numbers and _was_decided(machine, site, number)
        ]
        for number in numbers:
            record = machine.archive.get_unsettled_attempt(number)
            ended.setdefault(number, EndedAttempt(record, set())).sites.add(name)
        entry = SettleAttempts(name, site.position or _NO_POSITION, dict.fromkeys(numbers, True))
        for _, charges in settle_attempts(machine.state, machine.archive, entry):
            machine.admission.catalogue.record_site_charges(charges, defers_quota=False)
    return ended


def store_decisions(machine: CoordinatorMachine, ended: dict[int, EndedAttempt]) -> None:
    """Complete the decisions of the open requests, and add one for each of `ended`."""
    archive, admission = machine.archive, machine.admission
    for request in machine.state.requests.values():
        if request.decision is not None:
            contexts = admission.decisions.list_contexts(request)
            request.decision = replace(request.decision, contexts=contexts)
    for number, (record, sites) in sorted(ended.items()):
        network = archive.get_network(record.network_snapshot_id)
        request = Request(
            _get_release_id(record),
            network.record.dataset,
            record.network_snapshot_id,
            record.definitions,
            costs={},
            requesters=[Requester(record.payer, "")],
            restrictions=tuple(
                Restriction(it.sites, it.statistic_ids) for it in record.restrictions
            ),
            attempt=number,
            votes=RecordedVotes(time_ms=machine.state.time_ms),
        )
        request.decision = create_decision(request)
        charged_sites = tuple(site for site in network.record.sites if site in sites)
        request.network_snapshot_id = archive.put_partial_network(
            record.network_snapshot_id, charged_sites
        )
        entry_number = admission.catalogue.add_entry(request, has_document=False)
        archive.put_unpublished_decision(number, request.release_id, entry_number)


def create_decision(request: Request) -> DecisionRecord:
    """With epoch 0 and number 0, it sorts before every later decision."""
    fields = (request.attempt, request.release_id, request.network_snapshot_id)
    return DecisionRecord(0, 0, *fields, request.restrictions, request.analyst)


def _add_ended_attempts(
    machine: RecoveryMachine, request: model.Request, ended: dict[int, EndedAttempt]
) -> None:
    """A site that has yet to receive a successor still holds its predecessor's draws."""
    archive, payer = machine.archive, "" if request.withdrawal else request.analyst
    sites = archive.get_network(request.network_snapshot_id).record.sites
    own_record = UnsettledAttempt(
        request.network_snapshot_id, request.definitions, (), request.restrictions, payer
    )
    for number in [*request.supersedes, *([request.attempt] if request.withdrawal else [])]:
        has_record = archive.has_unsettled_attempt(number)
        record = archive.get_unsettled_attempt(number) if has_record else own_record
        if record.definitions == request.definitions:  # Version 0.6.0 could change them.
            ended.setdefault(number, EndedAttempt(record, set())).sites.update(sites)


def _end_withdrawn_request(machine: RecoveryMachine, request: model.Request) -> None:
    """The operator has abandoned it, or a repair has recovered its successor. It costs no quota."""
    assert request.withdrawal is not None
    ledger = machine.admission.ledger
    if request.is_decided:
        request.votes.earlier_payers = ()
        ledger.charge(request, request.network_snapshot_id)
    ledger.refund(request)
    machine.admission.aborts.end_request(request, request.withdrawal)


def _was_decided(machine: RecoveryMachine, site: model.Site, number: int) -> bool:
    """A superseded attempt is also void once it cannot open, although `site` may have committed."""
    release_id = _get_release_id(machine.archive.get_unsettled_attempt(number))
    is_superseded = isinstance(machine.archive.get_release(release_id), Redirect)
    return is_superseded or number not in site.void_attempts


def _get_release_id(record: UnsettledAttempt) -> bytes:
    statistic_ids = list(map(get_statistic_id, record.definitions))
    return get_release_id(record.network_snapshot_id, statistic_ids)
