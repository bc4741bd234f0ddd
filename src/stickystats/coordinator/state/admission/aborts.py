"""Ends or readmits a request that is not published: withdrawn, or refused by a site."""

from stickystats.coordinator.state.accounting.ledger import Ledger
from stickystats.coordinator.state.admission.cancellation import CANCELLED_REFUSAL
from stickystats.coordinator.state.admission.open_requests import Observer, OpenRequests
from stickystats.coordinator.state.admission.refusals import (
    redact_refusal,
    refuse_request,
)
from stickystats.coordinator.state.archive import (
    Archive,
)
from stickystats.coordinator.state.commands import (
    Refuse,
)
from stickystats.coordinator.state.model import (
    Request,
    Requester,
)
from stickystats.protocol.messages import Refusal


class Aborts:
    def __init__(
        self,
        archive: Archive,
        queue: OpenRequests,
        ledger: Ledger,
        observer: Observer,
    ) -> None:
        self._archive = archive
        self._queue = queue
        self._ledger = ledger
        self._observer = observer

    def withdraw_request(self, request: Request, refusal: Refusal) -> None:
        """Refuse `request` whatever its votes are, once no site but a dropped one can hold it."""
        assert not request.is_decided
        if request.attempt:  # Only the budgets, which sites hold too, wait for the abort.
            self._ledger.quotas.remove_reservation(request)
        if request.withdrawal in (None, CANCELLED_REFUSAL):  # That concerns only the payer.
            request.withdrawal = refusal
        sites = self._archive.get_network(request.network_snapshot_id).record.sites
        if request.attempt and len(request.dropped_sites) < len(sites):
            return self._observer.on_withdrawn(request)
        if request.attempt:
            self._ledger.refund(request)
        self.end_request(request, request.withdrawal)

    def close_refused_attempt(self, request: Request, entry: Refuse) -> None:
        self._ledger.refund(request)
        if request.withdrawal == CANCELLED_REFUSAL and request.active_requesters:
            self._readmit_request(request, request.active_requesters)
        elif request.withdrawal:
            self.end_request(request, request.withdrawal)
        elif entry.is_personal:
            self._refuse_payer(request, entry.refusal)
        else:
            self.end_request(request, entry.refusal)

    def end_request(self, request: Request, refusal: Refusal) -> None:
        refusal = refusal if request.active_requesters else CANCELLED_REFUSAL
        names = request.delivery.deferred_cancellations  # Their clients would send it again.
        request.delivery.personal_refusals |= dict.fromkeys(names, CANCELLED_REFUSAL)
        refuse_request(self._archive, self._queue, request, refusal)

    def _readmit_request(self, old: Request, requesters: list[Requester]) -> None:
        """Make a refunded request wait for a new attempt, as if `requesters` had sent it again."""
        self._queue.remove_request(old)
        request = old.copy_without_attempt()
        request.requesters = requesters
        self._queue.add_request(request)

    def _refuse_payer(self, request: Request, refusal: Refusal) -> None:
        """Sites judged only the payer's name and purpose, so another requester takes its place."""
        request.delivery.personal_refusals[request.analyst] = refusal
        if others := request.requesters[1:]:
            if any(item.analyst == request.analyst for item in others):
                del request.delivery.personal_refusals[request.analyst]
            self._readmit_request(request, others)
        else:
            self.end_request(request, redact_refusal(refusal))
