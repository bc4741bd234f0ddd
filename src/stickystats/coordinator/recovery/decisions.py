"""Applies the decisions that a rollback lost, and that the repair has copied from the sites.

The first decision with a draw pays for it, so their order matters. While a dataset is closed they
are only *staged*, as records that sort by `DecisionRecord.sort_key`, and its epoch's sweep applies
them to all of their sites. Once it is open, the other sites can have aborted the attempt and spent
its budget again, so a decision charges only the sites that report it. So does one that a site lost
in a rollback of its own, since that site's steward accounts for it.
"""

from collections.abc import Iterable, Iterator
from itertools import chain, islice

import msgspec
from msgspec.structs import replace

from stickystats.coordinator.state.admission.open_requests import SWEEP_STEP_REQUESTS
from stickystats.coordinator.state.archive import (
    Network,
    NetworkRecord,
    Redirect,
    Saved,
    Unpublished,
)
from stickystats.coordinator.state.commands import CopiedDecision, CopyDecisions
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import CoordinatorState, Request, Requester
from stickystats.coordinator.state.registry.schemas import find_schema_version, get_schema_versions
from stickystats.coordinator.state.request_parts import RecordedVotes
from stickystats.privacy.amounts import parse_amount
from stickystats.protocol.messages import NETWORK_SCHEMA_MARKER, DecisionRecord, Refusal, encode
from stickystats.query.identity import get_statistic_id, hash_fields

PARTIAL_COMMIT_REFUSAL = Refusal(
    "unavailable",
    "the coordinator was rolled back, and only some sites still have their commit of the release; "
    "send it again, which gives the same bytes and charges no draw twice",
    is_charged=True,
)
STAGED_PREFIX = b"R"
STAGED_INDEX_PREFIX = b"S"  # By attempt number and release id: the keys of its staged copies.


def is_decision_known(machine: CoordinatorMachine, release_id: bytes, attempt: int) -> bool:
    """Return whether the log has charged the release at all of its sites."""
    release = machine.get_release(release_id)
    return (
        isinstance(release, Saved | Unpublished)
        or (isinstance(release, Request) and release.is_decided)
        or machine.archive.find_unpublished_decision(attempt, release_id) is not None
    )


def list_sites_with_lost_time(
    machine: CoordinatorMachine, dataset: str, sites: Iterable[str], epoch: int
) -> list[str]:
    """Return those of `sites` that were rolled back together with the coordinator after `epoch`."""
    views = {site: machine.registry.get_view(site, dataset) for site in sorted(sites)}
    return [site for site, view in views.items() if view and view.lost_time_epoch > epoch]


def can_charge_all_sites(
    machine: CoordinatorMachine,
    name: str,
    decision: DecisionRecord,
    missing_sites: Iterable[str] = (),
) -> bool:
    """Return whether the `missing_sites`, which have not reported it, still hold their votes."""
    dataset = machine.state.datasets[name]
    # Past an open gate they have asked about it, and aborted it.
    is_unanswered = not dataset.is_open and decision.epoch >= dataset.opened_epoch
    return (
        bool(decision.decision_number)
        and is_unanswered
        and not list_sites_with_lost_time(machine, name, missing_sites, decision.epoch)
    )


def has_uncharged_draws(machine: CoordinatorMachine, copied: CopiedDecision) -> bool:
    network = Network(_create_partial_network(machine.state, copied), copied.snapshots, b"")
    return bool(machine.admission.ledger.list_uncharged_costs(_create_request(copied), network))


def copy_decisions(machine: CoordinatorMachine, command: CopyDecisions) -> None:
    machine.registry.record_positions(command.positions)
    for copied in command.decisions:
        if (dataset := machine.state.datasets[copied.dataset]).is_open:
            _apply_decision(machine, copied)
            continue
        _recover_schema_version(machine, copied)  # A drop can precede the sweep.
        # One without a payer comes last, since it would make its draws free for the others.
        numbers = (not copied.decision.payer, *copied.decision.sort_key)
        content = encode(copied)
        key = b"".join(number.to_bytes(8) for number in numbers) + hash_fields("staged", content)
        machine.archive.records.put(STAGED_PREFIX + dataset.lineage + key, content)
        dataset.staged_key = min(key, dataset.staged_key or key)
        _index_staged_copy(machine, copied, STAGED_PREFIX + dataset.lineage + key)


def scan_staged_requests(
    machine: CoordinatorMachine, site: str, min_attempt: int
) -> Iterator[Request]:
    """Yield the staged decisions that `site` has reported, in the order of their attempts."""
    if any(dataset.staged_key for dataset in machine.state.datasets.values()):
        for _, keys in machine.archive.records.scan(STAGED_INDEX_PREFIX, min_attempt.to_bytes(8)):
            copies = (item for item in _read_staged_copies(machine, keys) if site in item.snapshots)
            yield from map(_create_request, islice(copies, 1))


def list_staged_reporters(machine: CoordinatorMachine, release_id: bytes, attempt: int) -> set[str]:
    keys = machine.archive.records.get(_get_index_key(release_id, attempt))
    return {site for copied in _read_staged_copies(machine, keys) for site in copied.snapshots}


def _get_index_key(release_id: bytes, attempt: int) -> bytes:
    return STAGED_INDEX_PREFIX + attempt.to_bytes(8) + release_id


def _index_staged_copy(machine: CoordinatorMachine, copied: CopiedDecision, key: bytes) -> None:
    """Omit a copy that the report of another site has yet to confirm."""
    decision, records = copied.decision, machine.archive.records
    network = machine.archive.find_network(copied.network_snapshot_id)
    if network and (decision.decision_number or network.snapshots_by_site == copied.snapshots):
        index_key = _get_index_key(decision.release_id, decision.attempt)
        if key not in (keys := _decode_keys(records.get(index_key))):
            records.put(index_key, encode([*keys, key]))


def _decode_keys(encoded: bytes | None) -> list[bytes]:
    return msgspec.msgpack.decode(encoded, type=list[bytes]) if encoded else []


def _read_staged_copies(machine: CoordinatorMachine, keys: bytes | None) -> list[CopiedDecision]:
    contents = filter(None, map(machine.archive.records.get, _decode_keys(keys)))
    return [msgspec.msgpack.decode(content, type=CopiedDecision) for content in contents]


def apply_staged_decisions(machine: CoordinatorMachine, name: str) -> bool:
    """Apply one step's worth, and return whether there were any."""
    dataset, records = machine.state.datasets[name], machine.archive.records
    if dataset.staged_key is None:
        return False
    prefix = STAGED_PREFIX + dataset.lineage
    staged = (item for item in records.scan(prefix, dataset.staged_key) if item[1])
    step = list(islice(staged, SWEEP_STEP_REQUESTS + 1))
    is_last = len(step) <= SWEEP_STEP_REQUESTS
    dataset.staged_key = None if is_last else step.pop()[0].removeprefix(prefix)
    for key, content in step:
        records.put(key, b"")
        _apply_decision(machine, msgspec.msgpack.decode(content, type=CopiedDecision))
    return True


def _apply_decision(machine: CoordinatorMachine, copied: CopiedDecision) -> None:
    decision, dataset = copied.decision, machine.state.datasets[copied.dataset]
    if is_decision_known(machine, decision.release_id, decision.attempt):
        return
    _recover_schema_version(machine, copied)
    request = _create_request(copied)
    network = machine.archive.find_network(copied.network_snapshot_id)
    if network is None or isinstance(machine.archive.get_release(request.release_id), Redirect):
        _charge_reporters(machine, copied, request)
    elif can_charge_all_sites(
        machine, copied.dataset, decision, network.snapshots_by_site.keys() - copied.snapshots
    ):
        request.restrictions = decision.restrictions
        _charge_all_sites(machine, copied, request)
    elif network.snapshots_by_site == copied.snapshots:
        _charge_all_sites(machine, copied, request)
    else:  # Versions up to 0.8.0 could also abort a decided attempt.
        _charge_reporters(machine, copied, request)
    dataset.needs_retry = True


def _charge_all_sites(
    machine: CoordinatorMachine, copied: CopiedDecision, request: Request
) -> None:
    admission = machine.admission
    if (pending := machine.state.requests.get(request.release_id)) is not None:
        if pending.attempt:
            admission.ledger.refund(pending)  # The sites ask about that attempt.
        admission.queue.remove_request(pending)
        request.form, request.delivery = pending.form, pending.delivery
    else:
        admission.mechanisms.record_admission(request)
        admission.queue.allocate_sequence()  # It is the order of that admission.
    _record_inherited_contexts(machine, copied)
    machine.archive.rebind_key_groups(request.release_id)
    admission.ledger.charge_unreserved(request)
    admission.unpublished.add_release(request)


def _charge_reporters(
    machine: CoordinatorMachine, copied: CopiedDecision, request: Request
) -> None:
    if has_uncharged_draws(machine, copied):
        names = map(str.encode, chain([copied.dataset], *copied.snapshots.items()))
        request.network_snapshot_id = hash_fields("site", *names)
        record = _create_partial_network(machine.state, copied)
        machine.archive.put_network(request.network_snapshot_id, record)
        machine.admission.ledger.charge_unreserved(request.copy(release_id=b""))
        machine.admission.catalogue.add_entry(request, has_document=False)
        pending = machine.state.requests.get(request.release_id)
        if pending and request.analyst and not machine.state.datasets[copied.dataset].is_open:
            machine.admission.aborts.withdraw_request(pending, PARTIAL_COMMIT_REFUSAL)


def _create_request(copied: CopiedDecision) -> Request:
    statistic_ids = map(get_statistic_id, copied.definitions)
    return Request(
        copied.decision.release_id,
        copied.dataset,
        copied.network_snapshot_id,
        copied.definitions,
        dict(zip(statistic_ids, map(parse_amount, copied.costs), strict=True)),
        [Requester(copied.decision.payer, copied.purpose)],
        attempt=copied.decision.attempt,
        restrictions=copied.restrictions,
        decision=replace(copied.decision, signature=b""),
        votes=RecordedVotes(b"", copied.time_ms, copied.site_times_ms),
    )


def _create_partial_network(state: CoordinatorState, copied: CopiedDecision) -> NetworkRecord:
    """As in `Archive.put_partial_network`, although the archive may lack the whole one."""
    roster_id, snapshots = state.datasets[copied.dataset].roster_id, copied.snapshots
    return NetworkRecord("", roster_id, 0, tuple(snapshots), tuple(snapshots.values()), ())


def _recover_schema_version(machine: CoordinatorMachine, copied: CopiedDecision) -> None:
    """The members' snapshots do not show a version that a network snapshot has kept."""
    dataset = machine.state.datasets[copied.dataset]
    network = machine.archive.find_network(copied.network_snapshot_id)
    recorded_version = network.record.schema_version if network else 1
    for digest, count in copied.decision.contexts:
        if count == NETWORK_SCHEMA_MARKER and (
            version := find_schema_version(dataset, digest, recorded_version)
        ):
            dataset.min_schema_version = max(dataset.min_schema_version, version)
            if network is None or version == recorded_version:
                continue
            if dataset.is_open and network.record.roster_id == dataset.roster_id:
                # Newer releases can have `recorded_version`.
                _add_contexts(machine, copied, [(version, network.record.context[1])])
            else:
                machine.archive.set_schema_version(copied.network_snapshot_id, version)


def _record_inherited_contexts(machine: CoordinatorMachine, copied: CopiedDecision) -> None:
    """Let a repeat find a release that has a larger roster's costs, or an older schema."""
    inherited = copied.decision.contexts
    if inherited := tuple(item for item in inherited if item[1] != NETWORK_SCHEMA_MARKER):
        dataset = machine.state.datasets[copied.dataset]
        versions = get_schema_versions(dataset)
        contexts = [
            (versions.get(digest, len(dataset.schemas)), count) for digest, count in inherited
        ]
        _add_contexts(machine, copied, contexts)


def _add_contexts(
    machine: CoordinatorMachine, copied: CopiedDecision, contexts: list[tuple[int, int]]
) -> None:
    machine.state.datasets[copied.dataset].inherited_release_count += 1
    for identifier in (copied.network_snapshot_id, copied.decision.release_id):
        machine.archive.add_inherited_contexts(identifier, contexts)
