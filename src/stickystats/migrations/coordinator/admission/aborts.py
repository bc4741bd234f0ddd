"""Ends or readmits a request that is not published: withdrawn, or refused by a site."""

from stickystats.migrations.coordinator.accounting.ledger import Ledger
from stickystats.migrations.coordinator.admission.cancellation import CANCELLED_REFUSAL
from stickystats.migrations.coordinator.admission.catalogue import Catalogue
from stickystats.migrations.coordinator.admission.open_requests import Observer, OpenRequests
from stickystats.migrations.coordinator.admission.refusals import (
    redact_refusal,
    refuse_request,
)
from stickystats.migrations.coordinator.archive import (
    Archive,
    Redirect,
)
from stickystats.migrations.coordinator.commands import (
    Readmit,
    Refuse,
)
from stickystats.migrations.coordinator.model import (
    CoordinatorState,
    Request,
    Requester,
)
from stickystats.migrations.protocol.messages import Refusal


class Aborts:
    def __init__(
        self,
        state: CoordinatorState,
        archive: Archive,
        queue: OpenRequests,
        ledger: Ledger,
        catalogue: Catalogue,
        observer: Observer,
    ) -> None:
        self._state = state
        self._archive = archive
        self._queue = queue
        self._ledger = ledger
        self._catalogue = catalogue
        self._observer = observer

    def withdraw_request(self, request: Request, refusal: Refusal) -> None:
        """Refuse `request` whatever its votes are, once no site but a dropped one can hold it."""
        if request.withdrawal in (None, CANCELLED_REFUSAL):  # That concerns only the payer.
            request.withdrawal = refusal
        sites = self._archive.get_network(request.network_snapshot_id).record.sites
        if request.attempt and len(request.dropped_sites) < len(sites):
            return self._observer.on_withdrawn(request)
        if request.attempt:
            self._ledger.refund(request)
        self.end_request(request, request.withdrawal)

    def close_refused_attempt(self, request: Request, entry: Refuse) -> None:
        if entry.charged_sites:
            self._catalogue.charge_sites(request, entry)
        self._ledger.refund(request)
        if request.withdrawal == CANCELLED_REFUSAL and request.active_requesters:
            self._readmit_request(request, request.active_requesters)
        elif request.withdrawal:
            self.end_request(request, request.withdrawal)
        elif isinstance(entry, Readmit):
            request.legacy.requires_charged_draws |= entry.requires_charged_draws
            self._readmit_request(request, request.requesters)
        elif entry.is_personal:
            self._refuse_payer(request, entry.refusal)
        else:
            self.end_request(request, entry.refusal)

    def end_request(self, request: Request, refusal: Refusal) -> None:
        if successor_id := request.delivery.successor_id:  # It is paid, so its keys stay bound.
            self._archive.put_redirect(request.release_id, Redirect(successor_id))
            return self._queue.remove_request(request)
        refusal = refusal if request.active_requesters else CANCELLED_REFUSAL
        if not request.is_decided:  # A client would otherwise resend it after a rollback.
            names = request.delivery.deferred_cancellations
            request.delivery.personal_refusals |= dict.fromkeys(names, CANCELLED_REFUSAL)
        refuse_request(self._state, self._archive, self._queue, request, refusal)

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
