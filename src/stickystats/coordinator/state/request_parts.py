"""The parts of a `Request`, by concern."""

import msgspec

from stickystats.protocol.messages import MAX_CANCELLED_CALLS, Refusal


class RequestForm(msgspec.Struct, forbid_unknown_fields=True):
    """How the definitions were derived, which a repeat must match."""

    source: bytes = b""  # As in `Admit`.
    has_margin: bool = False  # In the body of any requester.
    inherited_schema_version: int = 0  # Of `definitions`, with an old pin.


class QuotaReservation(msgspec.Struct, forbid_unknown_fields=True):
    """What the attempt holds of its payer's quota."""

    amount: int = 0
    extra: dict[str, int] = {}  # As `SiteAmounts`.


class RecordedVotes(msgspec.Struct, forbid_unknown_fields=True):
    """What `RecordVotes` logs when it decides the attempt."""

    signatures: bytes = b""  # Of every site; see `ReleaseRequest.vote_signatures`.
    time_ms: int = 0
    site_times_ms: dict[str, int] = {}  # Of the sites whose date was later than `time_ms`.


class Delivery(msgspec.Struct, forbid_unknown_fields=True):
    """Which outcome each requester gets, and under which idempotency keys."""

    key_groups: list[int] = []  # See `IdempotencyRecord`.
    key_groups_by_analyst: dict[str, int] = {}  # Those of `key_groups` that a cancellation frees.
    personal_refusals: dict[str, Refusal] = {}  # By former requester; see `admission.refusals`.
    deferred_cancellations: tuple[str, ...] = ()  # Analysts; see `admission.cancellation`.
    call_ids: dict[str, tuple[bytes, ...]] = {}  # By analyst, for a `Cancellation`.

    def add_call_ids(self, analyst: str, call_ids: tuple[bytes, ...]) -> None:
        merged_ids = tuple(dict.fromkeys(self.call_ids.get(analyst, ()) + call_ids))
        self.call_ids = self.call_ids | {analyst: merged_ids[-MAX_CANCELLED_CALLS:]}
