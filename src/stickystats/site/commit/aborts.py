"""The log entries for an abort, and the answer to it."""

from collections.abc import Iterable
from itertools import chain

from stickystats.protocol import messages
from stickystats.protocol.messages import Abort, CallBody, Prepare, ReleaseRequest
from stickystats.site.state.commands import AbortAttempt
from stickystats.site.state.model import Dataset


def list_unaudited_requests(
    dataset: Dataset, call: Prepare | Abort, pending_calls: Iterable[CallBody]
) -> list[ReleaseRequest]:
    """Return the requests without a vote that `call` closes, and that may have been evaluated.

    Only a vote puts the analyst and the definitions into the audit trail. This leader has its own
    evaluations in `pending_calls`, and an abort lists those of any leader.
    """
    numbers, requests = (set(call.attempts), call.requests) if isinstance(call, Abort) else ((), ())
    batches = [
        other.requests
        for other in pending_calls
        if isinstance(other, Prepare) and other.dataset == call.dataset
    ]
    floor = min((call.floor, *call.attempts))
    closed_requests = {
        request.attempt: request
        for request in chain(requests, *batches)
        if request.attempt < floor or request.attempt in numbers
    }
    return [
        request
        for number, request in closed_requests.items()
        if not (dataset.has_vote(number) or number in dataset.in_doubt_draws)
        and not request.vote_signatures  # A rollback has lost its vote.
    ]


def plan_abort(
    site: str, dataset: Dataset, call: Abort, time_ms: int, is_below_floor: bool
) -> list[AbortAttempt]:
    def needs_entry(number: int) -> bool:
        if (attempt := dataset.attempts.get(number)) is None and not dataset.is_forgotten(number):
            return True  # A tombstone, against a late prepare.
        is_decided = number in dataset.in_doubt_draws and number in call.keeps_charge
        is_new = attempt is not None and attempt.state != "aborted" and not attempt.is_unpublished
        return is_decided or is_new

    def create_entry(number: int) -> AbortAttempt:
        keeps_charge = call.keeps_charge.get(number)
        fields = (time_ms, call.dataset, number, keeps_charge, call.floor)
        return AbortAttempt(
            *fields,
            is_below_floor=is_below_floor,
            is_reopened=number in call.reopened_attempts,
            payers=call.payers.get(site, {}).get(number, {}),
        )

    return list(map(create_entry, filter(needs_entry, call.attempts)))


def get_abort_outcomes(dataset: Dataset | None, call: Abort) -> messages.Aborted:
    refunded, charged, in_doubt = [], [], []
    for number in call.attempts:
        if dataset is not None and number in dataset.in_doubt_draws:
            in_doubt.append(number)
        elif dataset is not None and dataset.is_attempt_charged(number):
            charged.append(number)
        else:
            refunded.append(number)
    return messages.Aborted(tuple(refunded), tuple(charged), tuple(in_doubt))
