"""Settles superseded and withdrawn attempts with the sites that were dropped from them.

Such a site may have committed an attempt, or may still get a delayed commit. Only its answer to an
abort is final, so the coordinator keeps each attempt until the site, whenever it next connects, has
given one. Until then the site cannot return to the dataset's roster.

A site that was also rolled back cannot tell whether it committed. It keeps the charge unless no
commit was sent, or a remaining site's vote on the successor shows that the attempt cannot open.
The same applies to a site that has rebooted, if the coordinator has too: both disks may be old.

Version 0.6.0 also settled a pooled attempt with the sites that stayed. While such a site has not
answered, the coordinator does not know its budget, and new requests wait.
"""

from collections.abc import Iterator
from itertools import compress

from stickystats.migrations.coordinator.archive import Archive, UnsettledAttempt
from stickystats.migrations.coordinator.commands import RecordSiteCharges, SettleAttempts
from stickystats.migrations.coordinator.model import CoordinatorState, Request, Site
from stickystats.migrations.protocol import messages
from stickystats.privacy.amounts import format_amount
from stickystats.query.identity import get_statistic_id, list_drawn_ids
from stickystats.query.statistics.pooled import read_mechanism


def add_unsettled_attempt(
    state: CoordinatorState,
    archive: Archive,
    request: Request,
    sites: list[str],
    *,
    is_abandoned: bool = False,
) -> None:
    costs = tuple(
        format_amount(request.costs[get_statistic_id(item)]) for item in request.definitions
    )
    # A pooled or abandoned commit is exempt. So was, in version 0.6.0, one from before a rollback.
    is_exempt = read_mechanism(request.definitions[0]) or state.predates_rollback(request)
    if is_abandoned and state.rules_version >= 3:
        is_exempt = True
        for number in (*request.supersedes, request.attempt):
            archive.put_abandoned_attempt(number)
        for site in state.sites.values():  # Those that were dropped from a predecessor.
            numbers = filter(site.unsettled_attempts.__contains__, request.supersedes)
            site.unsettled_payers |= dict.fromkeys(numbers, "")
    payer = request.analyst if state.rules_version and not is_exempt else ""
    record = UnsettledAttempt(
        request.network_snapshot_id,
        request.definitions,
        costs,
        request.restrictions,
        payer,
        () if is_exempt else request.votes.earlier_payers,
    )
    is_void = not request.is_decided and not state.may_have_sent_commit(request)
    for number in (*request.supersedes, request.attempt):
        archive.put_unsettled_attempt(number, record)
        # An earlier drop can have merged the request, and refunded its first payer's reservation.
        has_other_payer = archive.get_unsettled_attempt(number).payer != payer
        for name in sites:
            state.sites[name].unsettled_attempts[number] = request.dataset
            if has_other_payer:
                state.sites[name].unsettled_payers[number] = payer
            if is_void:
                state.sites[name].void_attempts[number] = None


def update_settling_flag(state: CoordinatorState, archive: Archive, dataset_name: str) -> None:
    dataset = state.datasets[dataset_name]
    dataset.is_settling = any(
        dataset_name in state.sites[name].unsettled_attempts.values()
        for name in archive.get_roster(dataset.roster_id).site_names
    )


def record_void_attempts(state: CoordinatorState, numbers: list[int]) -> None:
    for site in state.sites.values():
        site.void_attempts |= dict.fromkeys(n for n in numbers if n in site.unsettled_attempts)


def create_settlement_decision(archive: Archive, site: Site, number: int) -> messages.Decision:
    """Return whose quota pays if `site` has charged the unsettled attempt `number`."""
    record = archive.get_unsettled_attempt(number)
    return messages.Decision(site.unsettled_payers.get(number, record.payer), record.earlier_payers)


def is_unsettled_and_exempt(archive: Archive, site: Site, number: int) -> bool:
    """Return whether `site` has yet to settle `number`, which was decided and then abandoned."""
    is_decided = number in site.unsettled_attempts and number not in site.void_attempts
    return is_decided and not create_settlement_decision(archive, site, number).payer


def settle_attempts(
    state: CoordinatorState, archive: Archive, entry: SettleAttempts
) -> Iterator[tuple[int, RecordSiteCharges]]:
    """Forget the attempts of `entry`, and yield the number and charges of each charged one."""
    for number, is_charged in entry.outcomes.items():
        dataset = state.sites[entry.site].unsettled_attempts.pop(number, None)
        state.sites[entry.site].void_attempts.pop(number, None)
        if dataset is not None and is_charged:
            record = archive.get_unsettled_attempt(number)
            snapshot = archive.get_network(record.network_snapshot_id).snapshots_by_site[entry.site]
            restricted_ids = messages.get_restricted_ids(record.restrictions, entry.site)
            decision = create_settlement_decision(archive, state.sites[entry.site], number)
            drawn_ids = list_drawn_ids(record.definitions, restricted_ids)
            payers = [decision.get_payer(entry.site, drawn_id) for drawn_id in drawn_ids]
            for analyst in dict.fromkeys(payers):
                mask = [item == analyst for item in payers]
                definitions = tuple(compress(record.definitions, mask))
                costs = tuple(compress(record.costs, mask))
                charges = RecordSiteCharges(
                    *(entry.site, dataset, snapshot, definitions, costs, entry.position),
                    restricted_ids=tuple(compress(restricted_ids, mask)),
                    origin=messages.ReleaseOrigin(b"", analyst=analyst),
                )
                yield number, charges
        state.sites[entry.site].unsettled_payers.pop(number, None)
