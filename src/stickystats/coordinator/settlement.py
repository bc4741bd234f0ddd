"""Settles superseded attempts with the sites that were dropped from them.

Such a site may have committed an attempt, or may still get a delayed commit. Only its answer to an
abort is final, so the coordinator keeps each attempt until the site, whenever it next connects, has
given one. Until then the site cannot return to the dataset's roster.
"""

from collections.abc import Iterator
from itertools import islice

from stickystats.coordinator.archive import Archive, UnsettledAttempt
from stickystats.coordinator.commands import RecordSiteCharges, SettleAttempts
from stickystats.coordinator.state import CoordinatorState, Request, Site
from stickystats.privacy.amounts import format_amount
from stickystats.protocol import messages
from stickystats.query.identity import get_statistic_id

MAX_ABORTS_PER_STATUS = 512


def add_unsettled_attempt(
    state: CoordinatorState, archive: Archive, request: Request, dropped_sites: list[str]
) -> None:
    costs = tuple(
        format_amount(request.costs[get_statistic_id(item)]) for item in request.definitions
    )
    record = UnsettledAttempt(request.network_snapshot_id, request.definitions, costs)
    for number in (*request.supersedes, request.attempt):
        archive.put_unsettled_attempt(number, record)
        for name in dropped_sites:
            state.sites[name].unsettled_attempts[number] = request.dataset


def create_aborts(site: Site) -> list[messages.AnyCall | messages.Probe]:
    # The remaining sites may have committed, so a site that cannot tell keeps the charge.
    attempts = islice(site.unsettled_attempts.items(), MAX_ABORTS_PER_STATUS)
    return [messages.Abort(dataset, number, keeps_charge=True) for number, dataset in attempts]


def get_outcomes(site: Site, replies: list[messages.AnyReply]) -> dict[int, bool]:
    """Return, by unsettled attempt that `replies` settle, whether the site has charged it."""
    return {
        reply.attempt: reply.is_charged
        for reply in replies
        if isinstance(reply, messages.Aborted)
        and not reply.is_in_doubt
        and reply.attempt in site.unsettled_attempts
    }


def settle_attempts(
    state: CoordinatorState, archive: Archive, entry: SettleAttempts
) -> Iterator[RecordSiteCharges]:
    """Forget the attempts of `entry`, and yield the charges that the site has kept."""
    for number, is_charged in entry.outcomes.items():
        dataset = state.sites[entry.site].unsettled_attempts.pop(number, None)
        if dataset is not None and is_charged:
            record = archive.get_unsettled_attempt(number)
            snapshot = archive.get_network(record.network_snapshot_id).snapshots_by_site[entry.site]
            yield RecordSiteCharges(
                entry.site, dataset, snapshot, record.definitions, record.costs, entry.position
            )
