"""What a call and its answer say about one attempt. The model and most scenarios work on these."""

from stickystats.protocol import messages
from stickystats.protocol.messages import Message, Refusal


class Prepare(Message, frozen=True):
    dataset: str
    attempt: int
    floor: int
    release_id: bytes
    network_snapshot: bytes
    definitions: tuple
    analyst: str
    purpose: str
    schema_version: int = 0
    vote_signatures: bytes = b""
    requires_charged_draws: bool = False
    restrictions: tuple = ()
    schema_digest: bytes = b""


class Commit(Message, frozen=True):
    dataset: str
    attempt: int


class Abort(Message, frozen=True):
    dataset: str
    attempt: int


class Vote(Message, frozen=True):
    attempt: int
    refusal: Refusal | None


class Postponed(Message, frozen=True):
    attempt: int


class Committed(Message, frozen=True):
    attempt: int
    sealed: bytes  # Of the whole batch.


class Aborted(Message, frozen=True):
    attempt: int


class NotPrepared(Message, frozen=True):
    attempt: int


class Failure(Message, frozen=True):
    attempt: int


_REQUEST_FIELDS = messages.ReleaseRequest.__struct_fields__


def _get_request_fields(request):
    return {name: getattr(request, name) for name in _REQUEST_FIELDS}


def join_calls(*calls):
    """Return the body of the one call that makes all of `calls`, which are of one type."""
    first, numbers = calls[0], tuple(call.attempt for call in calls)
    if isinstance(first, Prepare):
        requests = [messages.ReleaseRequest(**_get_request_fields(call)) for call in calls]
        return messages.Prepare(first.dataset, first.floor, tuple(requests))
    if isinstance(first, Commit):
        return messages.Commit(first.dataset, numbers)
    return messages.Abort(first.dataset, numbers)


def split_call(body):
    if isinstance(body, messages.Prepare):
        return [
            Prepare(dataset=body.dataset, floor=body.floor, **_get_request_fields(request))
            for request in body.requests
        ]
    if isinstance(body, messages.Commit):
        return [Commit(body.dataset, number) for number in body.attempts]
    return [Abort(body.dataset, number) for number in body.attempts]


def split_answer(body, answer):
    def get_part(number):
        match answer:
            case messages.Votes() if number in answer.postponed:
                return Postponed(number)
            case messages.Votes():
                return Vote(number, answer.refusals.get(number))
            case messages.Committed():
                return Committed(number, answer.sealed)
            case messages.Aborted():
                return Aborted(number)
        return (NotPrepared if isinstance(answer, messages.NotPrepared) else Failure)(number)

    return list(map(get_part, body.attempts))
