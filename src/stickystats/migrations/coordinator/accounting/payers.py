"""Whose quota pays for a draw that several attempts share: that of the first to be decided.

The decision of each later attempt names that analyst, and the sites record it with their commits.
So neither the order of publication nor a rollback changes the payer, and no attempt waits.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable

from stickystats.migrations.coordinator.accounting.restrictions import Draws, list_draws
from stickystats.migrations.coordinator.archive import Archive
from stickystats.migrations.coordinator.model import Request
from stickystats.migrations.protocol.messages import NO_PAYER, Decision, EarlierPayer
from stickystats.query.statistics.pooled import read_mechanism


def is_quota_exempt(request: Request) -> bool:
    """Return whether `request` is pooled, and the operator has abandoned it."""
    return bool(request.dropped_sites and read_mechanism(request.definitions[0]))


class Payers:
    def __init__(self, archive: Archive) -> None:
        self._archive = archive
        # By dataset and drawn statistic id, then by attempt: the decided requests that were the
        # first at any site. So their number depends on the snapshots, and not on the backlog.
        self._first_requests: dict[tuple[str, bytes], dict[int, Request]] = {}

    def add_decision(self, request: Request) -> None:
        """Set `request.votes.earlier_payers`, and index the request."""
        payers = []
        for drawn_id in self._list_drawn_ids(request):
            if not (others := self.list_first_requests(request.dataset, drawn_id)):
                continue
            snapshots = self._archive.get_network(request.network_snapshot_id).snapshots_by_site
            analysts = {
                draw: other.analyst
                for other in reversed(others)
                for draw in self._list_own_snapshots(other, drawn_id)
            }
            sites_by_analyst = defaultdict(list)
            sites, _ = self._list_draws(request)[drawn_id]
            for site in sites:
                if analyst := analysts.get((site, snapshots[site])):
                    sites_by_analyst[analyst].append(site)
            payers += [
                EarlierPayer(analyst, drawn_id, tuple(names) if len(names) < len(sites) else ())
                for analyst, names in sites_by_analyst.items()
            ]
        request.votes.earlier_payers = tuple(payers)
        self.add_request(request)

    def add_request(self, request: Request) -> None:
        """Index a decided request."""
        for drawn_id in self._list_drawn_ids(request):
            if not request.votes.earlier_payers or self._list_own_snapshots(request, drawn_id):
                key = (request.dataset, drawn_id)
                self._first_requests.setdefault(key, {})[request.attempt] = request

    def remove_request(self, request: Request) -> None:
        for drawn_id in self._list_drawn_ids(request):
            requests = self._first_requests.get(key := (request.dataset, drawn_id), {})
            if requests.pop(request.attempt, None) and not requests:
                del self._first_requests[key]

    def list_first_requests(self, dataset: str, drawn_id: bytes) -> list[Request]:
        requests = self._first_requests.get((dataset, drawn_id))
        return [requests[attempt] for attempt in sorted(requests)] if requests else []

    def list_earlier_payers(self, request: Request) -> tuple[EarlierPayer, ...]:
        """Omit a payer whose attempt has ended, since its quota no longer reserves the draw."""
        return tuple(
            payer
            for payer in request.votes.earlier_payers
            if payer.analyst != request.analyst
            and any(
                other.analyst == payer.analyst
                for other in self.list_first_requests(request.dataset, payer.statistic_id)
            )
        )

    def count_first_draws(self, request: Request, sites: Collection[str]) -> int:
        """Return the number of draws at `sites` for which `request` names no earlier payer."""
        return sum(
            site in sites
            for drawn_id in self._list_drawn_ids(request)
            for site, _ in self._list_own_snapshots(request, drawn_id)
        )

    def create_decision(self, request: Request) -> Decision:
        """Return whose quota pays if `request` is charged now."""
        if is_quota_exempt(request):
            return NO_PAYER
        return Decision(request.analyst, self.list_earlier_payers(request))

    def _list_drawn_ids(self, request: Request) -> Iterable[bytes]:
        return self._list_draws(request) if request.restrictions else request.costs

    def _list_draws(self, request: Request) -> Draws:
        return list_draws(
            request, self._archive.get_network(request.network_snapshot_id).record.sites
        )

    def _list_own_snapshots(self, request: Request, drawn_id: bytes) -> list[tuple[str, str]]:
        """Return each site, with its snapshot, at which `request` is the first for the draw."""
        sites = set(self._list_draws(request)[drawn_id][0])
        for payer in request.votes.earlier_payers:
            if payer.statistic_id == drawn_id:
                sites = sites.difference(payer.sites or sites)
        snapshots = self._archive.get_network(request.network_snapshot_id).snapshots_by_site
        return [(site, snapshots[site]) for site in sites]
