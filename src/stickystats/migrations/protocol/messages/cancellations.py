"""The cancellations that sites keep for the coordinator, in case a rollback loses them."""

from collections.abc import Iterable
from typing import Annotated

import msgspec

from stickystats.migrations.protocol.messages.fields import (
    CallId,
    Digest,
    Message,
    Name,
    Number,
    ShortDigest,
)

MAX_CANCELLATIONS = 4096  # The coordinator and each site keep this many of the latest, per dataset.
MAX_CANCELLED_CALLS = 4


class Cancellation(Message, frozen=True):
    """The end of one analyst's request for a release."""

    cancellation_id: ShortDigest
    log_sequence: Number  # Of the coordinator's position before the entry that recorded it.
    dataset: Name
    release_id: Digest
    analyst: Name
    # The latest calls that sent the request. A late copy of one must not start it again.
    call_ids: Annotated[tuple[CallId, ...], msgspec.Meta(max_length=MAX_CANCELLED_CALLS)]
    last_attempt: Number  # The coordinator's, at that entry. A higher one is of a later request.
    signature: ShortDigest = b""  # The coordinator's. It is empty in the coordinator's own state.


CancellationLists = dict[str, list[Cancellation]]  # By dataset, oldest first.


def append_cancellations(lists: CancellationLists, cancellations: Iterable[Cancellation]) -> None:
    for cancellation in cancellations:
        items = lists.setdefault(cancellation.dataset, [])
        items.append(cancellation)
        del items[:-MAX_CANCELLATIONS]
