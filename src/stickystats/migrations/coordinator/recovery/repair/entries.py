"""Applies the repair's log entries to the coordinator's replicated state."""

from collections import Counter, defaultdict
from functools import partial
from itertools import chain

from msgspec.structs import replace

from stickystats.migrations.coordinator.accounting.budgets import SiteAmounts
from stickystats.migrations.coordinator.admission.refusals import select_refusal
from stickystats.migrations.coordinator.archive import Network, NetworkRecord, RefusedRelease, Saved
from stickystats.migrations.coordinator.commands import (
    CopiedRelease,
    CopyReleases,
    DeniedCommit,
    FinishRepair,
    RecordDeniedCommits,
    RecordLostCommits,
    SettleAttempts,
)
from stickystats.migrations.coordinator.drops.settlement import is_unsettled_and_exempt
from stickystats.migrations.coordinator.machine import CoordinatorMachine
from stickystats.migrations.coordinator.model import CoordinatorState, Request, Requester
from stickystats.migrations.coordinator.registry.schemas import (
    find_schema_version,
    get_schema_versions,
)
from stickystats.migrations.coordinator.request_parts import QuotaReservation, RecordedVotes
from stickystats.migrations.protocol.messages import NETWORK_SCHEMA_MARKER, NO_PAYER, Refusal
from stickystats.privacy.amounts import parse_amount
from stickystats.query.identity import get_statistic_id, hash_fields

DENIED_COMMIT_REFUSAL = Refusal(
    "unavailable",
    "the coordinator was rolled back after some sites had committed the request, and they keep "
    "their charge; send it again, which charges no draw twice",
)


def start_repair(state: CoordinatorState) -> None:
    """Call before `epoch` rises."""
    if state.rules_version >= 2 and not any(map(state.needs_repair, state.sites)):
        state.are_lost_commits_signed = True
    state.repaired_sites = []


def request_repair(state: CoordinatorState, entry: SettleAttempts) -> None:
    """Repair a dropped site that has committed a reopened attempt. Call before `entry` applies.

    Old disks can lack only the `Publish`. No site holds its log position, so no epoch starts.
    """
    numbers = entry.outcomes.keys() & state.sites[entry.site].unsettled_attempts.keys()
    if any(entry.outcomes[number] and number in state.reopened_attempts for number in numbers):
        state.awaited_sites = sorted({*state.awaited_sites, entry.site})


def finish_repair(state: CoordinatorState, command: FinishRepair) -> None:
    if command.epoch == state.epoch:
        state.repaired_sites = sorted({*state.repaired_sites, *command.sites})
        awaited_sites = set(state.awaited_sites).difference(command.sites)
        state.awaited_sites = sorted(awaited_sites.union(command.awaited_sites))
        failures = state.repair_failures | dict(command.failures)
        state.repair_failures = {site: cause for site, cause in failures.items() if cause}


def has_uncharged_draws(machine: CoordinatorMachine, release: CopiedRelease) -> bool:
    network = Network(_create_partial_network(machine.state, release), release.snapshots, b"")
    return bool(machine.admission.ledger.list_uncharged_costs(_create_request(release), network))


def copy_releases(machine: CoordinatorMachine, command: CopyReleases) -> None:
    for site, position in command.positions.items():
        machine.registry.record_position(site, position)
    for release in command.releases:
        request = _create_request(release)
        if isinstance(machine.archive.get_release(request.release_id), Saved):
            continue
        _recover_schema_version(machine, release)
        if release.document:
            _record_inherited_contexts(machine, release)
            _withdraw_superseded_requests(machine, release)
            if machine.state.rules_version >= 3:
                machine.archive.rebind_key_groups(request.release_id)
        elif has_uncharged_draws(machine, release):
            names = map(str.encode, chain([release.dataset], *release.snapshots.items()))
            request.release_id, request.network_snapshot_id = b"", hash_fields("site", *names)
            record = _create_partial_network(machine.state, release)
            machine.archive.put_network(request.network_snapshot_id, record)
        else:
            continue
        costs: dict[str, Counter[str]] = defaultdict(Counter)  # By payer, then site.
        decision = NO_PAYER if _is_abandoned(machine, release) else release.decision
        draws = machine.admission.catalogue.add_finished_request(
            request, release.document, decision
        )
        for drawn_id, (sites, cost) in draws.items():
            for site in sites:
                costs[decision.get_payer(site, drawn_id)][site] += cost
        roster_id = machine.state.datasets[release.dataset].roster_id
        for payer in filter(None, costs):
            amounts = SiteAmounts(tuple(costs[payer]), 0, costs[payer])
            machine.admission.ledger.quotas.add_charge(payer, release.dataset, roster_id, amounts)


def has_outdated_refusal(machine: CoordinatorMachine, release_id: bytes) -> bool:
    """Return whether a release with a lost commit is refused, or will be by the epoch's sweep."""
    if (request := machine.state.requests.get(release_id)) is not None:
        is_open = machine.state.datasets[request.dataset].is_open
        return not (is_open or request.is_decided or request.delivery.has_lost_commit)
    release = machine.archive.get_release(release_id)
    return isinstance(release, RefusedRelease) and not release.has_lost_commit


def record_lost_commits(machine: CoordinatorMachine, command: RecordLostCommits) -> None:
    for release_id in command.release_ids:
        if not has_outdated_refusal(machine, release_id):
            continue
        if (request := machine.state.requests.get(release_id)) is not None:
            request.delivery.has_lost_commit = True
        elif isinstance(release := machine.archive.get_release(release_id), RefusedRelease):
            machine.archive.put_refusal(release_id, replace(release, has_lost_commit=True))
            machine.archive.rebind_key_groups(release_id, is_aborted=True)


def needs_denial(machine: CoordinatorMachine, commit: DeniedCommit) -> bool:
    """Return whether the payer would read 404, or a cancellation of an earlier request."""
    release, payer = machine.get_release(commit.release_id), commit.payer
    if isinstance(release, RefusedRelease):
        is_marked = release.has_lost_commit
        is_cancelled = select_refusal(release, payer, False).code == "cancelled"
    elif isinstance(release, Request) and not release.is_decided:
        delivery, is_open = release.delivery, machine.state.datasets[release.dataset].is_open
        is_marked = delivery.has_lost_commit
        is_cancelled = not is_open and (
            payer in delivery.deferred_cancellations
            or all(item.analyst != payer for item in release.active_requesters)
        )
    else:
        return False
    return is_marked or (is_cancelled and not _has_later_cancellation(machine, commit))


def _has_later_cancellation(machine: CoordinatorMachine, commit: DeniedCommit) -> bool:
    number = machine.archive.get_last_cancelled_attempt(commit.release_id, commit.payer)
    return number >= commit.attempt


def record_denied_commits(machine: CoordinatorMachine, command: RecordDeniedCommits) -> None:
    """Clear `has_lost_commit`, and let the payer retry unless a later cancellation is logged."""
    for commit in filter(partial(needs_denial, machine), command.commits):
        release, payer = machine.get_release(commit.release_id), commit.payer
        is_retryable = not _has_later_cancellation(machine, commit)
        refusals = {payer: DENIED_COMMIT_REFUSAL} if is_retryable else {}
        if isinstance(release, Request):
            with machine.admission.queue.update_request(release):
                delivery = release.delivery
                delivery.has_lost_commit = False
                delivery.personal_refusals = delivery.personal_refusals | refusals
                names = delivery.deferred_cancellations
                delivery.deferred_cancellations = tuple(x for x in names if x not in refusals)
        elif isinstance(release, RefusedRelease):
            release = replace(
                release,
                personal_refusals=release.personal_refusals | refusals,
                requesters=tuple(dict.fromkeys([*release.requesters, *refusals])),
                dataset=release.dataset or commit.dataset,
                has_lost_commit=False,
            )
            machine.archive.put_refusal(commit.release_id, release)
            if is_retryable:
                machine.archive.rebind_key_groups(commit.release_id, is_aborted=True)


def _is_abandoned(machine: CoordinatorMachine, release: CopiedRelease) -> bool:
    """A site's commit names the payer from before the operator abandoned the release.

    An unsettled attempt is also exempt if a drop has refused it as undecided, or under 0.7.0.
    """
    if machine.state.rules_version < 3:
        return False
    sites = (machine.state.sites[name] for name in release.snapshots)
    number = release.origin.attempt
    return machine.archive.is_attempt_abandoned(number) or any(
        is_unsettled_and_exempt(machine.archive, site, number) for site in sites
    )


def _withdraw_superseded_requests(machine: CoordinatorMachine, release: CopiedRelease) -> None:
    """Their sites can still have the attempts, which would then get a second document."""
    if machine.state.rules_version < 3 or not (numbers := set(release.decision.supersedes)):
        return
    release_id = release.origin.release_id
    refusal = Refusal("unavailable", f"release {release_id.hex()} has superseded the request")
    for request in list(machine.state.requests.values()):
        if request.attempt in numbers and request.release_id != release_id:
            request.delivery.successor_id = release_id
            machine.admission.aborts.withdraw_request(request, refusal)


def _create_request(release: CopiedRelease) -> Request:
    statistic_ids = map(get_statistic_id, release.definitions)
    return Request(
        release.origin.release_id,
        release.dataset,
        release.network_snapshot_id,
        release.definitions,
        dict(zip(statistic_ids, map(parse_amount, release.costs), strict=True)),
        [Requester(release.origin.analyst, release.origin.purpose)],
        attempt=release.origin.attempt,
        restrictions=release.restrictions,
        quota=QuotaReservation(is_per_site=True),
        votes=RecordedVotes(time_ms=release.origin.time_ms, site_times_ms=release.site_times_ms),
    )


def _create_partial_network(state: CoordinatorState, release: CopiedRelease) -> NetworkRecord:
    """As in `Archive.put_partial_network`, although the archive may lack the whole one."""
    roster_id, snapshots = state.datasets[release.dataset].roster_id, release.snapshots
    return NetworkRecord("", roster_id, 0, tuple(snapshots), tuple(snapshots.values()), ())


def _recover_schema_version(machine: CoordinatorMachine, release: CopiedRelease) -> None:
    """The members' snapshots do not show a version that a network snapshot has kept."""
    dataset = machine.state.datasets[release.dataset]
    network = machine.archive.find_network(release.network_snapshot_id)
    recorded_version = network.record.schema_version if network else 1
    for digest, count in release.decision.inherited_contexts:
        if count == NETWORK_SCHEMA_MARKER and (
            version := find_schema_version(dataset, digest, recorded_version)
        ):
            dataset.min_schema_version = max(dataset.min_schema_version, version)
            if network is None or version == recorded_version:
                continue
            if dataset.is_open and network.record.roster_id == dataset.roster_id:
                # Newer releases can have `recorded_version`.
                _add_contexts(machine, release, [(version, network.record.context[1])])
            else:
                machine.archive.set_schema_version(release.network_snapshot_id, version)


def _record_inherited_contexts(machine: CoordinatorMachine, release: CopiedRelease) -> None:
    """Let a repeat find a release that kept a larger roster's costs or schema through a drop."""
    inherited = release.decision.inherited_contexts
    if inherited := tuple(item for item in inherited if item[1] != NETWORK_SCHEMA_MARKER):
        dataset = machine.state.datasets[release.dataset]
        versions = get_schema_versions(dataset)
        contexts = [
            (versions.get(digest, len(dataset.schemas)), count) for digest, count in inherited
        ]
        _add_contexts(machine, release, contexts)


def _add_contexts(
    machine: CoordinatorMachine, release: CopiedRelease, contexts: list[tuple[int, int]]
) -> None:
    machine.state.datasets[release.dataset].inherited_release_count += 1
    for identifier in (release.network_snapshot_id, release.origin.release_id):
        machine.archive.add_inherited_contexts(identifier, contexts)
