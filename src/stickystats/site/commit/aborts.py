"""The log entries for an abort, and for the coordinator's answers about unresolved attempts."""

from collections.abc import Iterable
from itertools import chain

from stickystats.protocol.messages import Abort, AttemptOutcome, CallBody, Prepare, ReleaseRequest
from stickystats.site.state.commands import AbortAttempt, CommitAttempt
from stickystats.site.state.model import Dataset, SiteState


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
        if not dataset.has_vote(number)
        and not request.vote_signatures  # A rollback has lost its vote.
    ]


def plan_abort(dataset: Dataset, call: Abort, time_ms: int) -> list[AbortAttempt]:
    """An attempt without a vote gets a tombstone, against a late prepare."""
    return [
        AbortAttempt(time_ms, call.dataset, number, call.floor)
        for number in call.attempts
        if not dataset.has_vote(number) or dataset.is_prepared(number)
    ]


def plan_outcomes(
    state: SiteState, outcomes: Iterable[AttemptOutcome], time_ms: int
) -> list[CommitAttempt | AbortAttempt]:
    return [
        AbortAttempt(time_ms, item.dataset, item.attempt)
        if item.decision is None
        else CommitAttempt(time_ms, item.dataset, item.attempt, item.decision)
        for item in outcomes
        if item.dataset in state.datasets and state.datasets[item.dataset].is_prepared(item.attempt)
    ]
