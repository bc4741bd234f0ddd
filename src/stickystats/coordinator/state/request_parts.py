"""The parts of a `Request`, by concern."""

import msgspec
from msgspec import field

from stickystats.protocol.messages import MAX_CANCELLED_CALLS, EarlierPayer, Refusal


class RequestForm(msgspec.Struct, forbid_unknown_fields=True):
    """How the definitions were derived, which a repeat must match after a drop."""

    source: bytes = b""  # As in `Admit`.
    has_margin: bool = False  # In the body of any requester.
    inherited_schema_version: int = 0  # Of `definitions`, after a supersession or with an old pin.


class QuotaReservation(msgspec.Struct, forbid_unknown_fields=True):
    """What the attempt holds of its payer's quota."""

    amount: int = field(default=0, name="reserved_quota")
    extra: dict[str, int] = field(default_factory=dict, name="extra_quota")  # As `SiteAmounts`.


class RecordedVotes(msgspec.Struct, forbid_unknown_fields=True):
    """What `RecordVotes` logs when it decides the attempt."""

    # By `Request.attempt` or `supersedes`.
    signatures: dict[int, bytes] = field(default_factory=dict, name="vote_signatures")
    time_ms: int = field(default=0, name="vote_time_ms")
    site_times_ms: dict[str, int] = {}  # Of the sites whose date was later than `time_ms`.
    earlier_payers: tuple[EarlierPayer, ...] = ()  # See `accounting.payers`.


class Delivery(msgspec.Struct, forbid_unknown_fields=True):
    """Which outcome each requester gets, and under which idempotency keys."""

    key_groups: list[int] = []  # See `IdempotencyRecord`.
    key_groups_by_analyst: dict[str, int] = {}  # Those of `key_groups` that a cancellation frees.
    personal_refusals: dict[str, Refusal] = {}  # By former requester; see `admission.refusals`.
    deferred_cancellations: tuple[str, ...] = ()  # Analysts; see `admission.cancellation`.
    successor_id: bytes = b""  # Of a recovered release, to which the abort redirects.
    call_ids: dict[str, tuple[bytes, ...]] = {}  # By analyst, for a `Cancellation`.
    has_lost_commit: bool = False  # Of another attempt; as in `RefusedRelease`.

    def add_call_ids(self, analyst: str, call_ids: tuple[bytes, ...]) -> None:
        merged_ids = tuple(dict.fromkeys(self.call_ids.get(analyst, ()) + call_ids))
        self.call_ids = self.call_ids | {analyst: merged_ids[-MAX_CANCELLED_CALLS:]}
