"""The parts of a `Request`, by concern.

Versions up to 0.7.0 stored their fields in the request itself, so each keeps its stored name.
"""

import msgspec
from msgspec import field

from stickystats.migrations.protocol.added_fields import Since8
from stickystats.migrations.protocol.messages import MAX_CANCELLED_CALLS, EarlierPayer, Refusal


class RequestForm(msgspec.Struct, forbid_unknown_fields=True):
    """How the definitions were derived, which a repeat must match after a drop."""

    source: bytes = b""  # As in `Admit`.
    has_margin: bool = False  # In the body of any requester.
    inherited_schema_version: int = 0  # Of `definitions`, after a supersession or with an old pin.


class QuotaReservation(msgspec.Struct, forbid_unknown_fields=True):
    """What the attempt holds of its payer's quota."""

    amount: int = field(default=0, name="reserved_quota")
    extra: dict[str, int] = field(default_factory=dict, name="extra_quota")  # As `SiteAmounts`.
    # False if admitted by version 0.3.0 or an earlier one.
    is_per_site: bool = field(default=False, name="is_quota_per_site")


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
    key_groups_by_analyst: Since8[
        dict[str, int]
    ] = {}  # Those of `key_groups` that a cancellation frees.
    personal_refusals: dict[str, Refusal] = {}  # By former requester; see `admission.refusals`.
    deferred_cancellations: tuple[str, ...] = ()  # Analysts; see `admission.cancellation`.
    successor_id: Since8[bytes] = b""  # Of a recovered release, to which the abort redirects.
    call_ids: Since8[dict[str, tuple[bytes, ...]]] = {}  # By analyst, for a `Cancellation`.
    has_lost_commit: Since8[bool] = False  # Of another attempt; as in `RefusedRelease`.

    def add_call_ids(self, analyst: str, call_ids: tuple[bytes, ...]) -> None:
        merged_ids = tuple(dict.fromkeys(self.call_ids.get(analyst, ()) + call_ids))
        self.call_ids = self.call_ids | {analyst: merged_ids[-MAX_CANCELLED_CALLS:]}


class Senders(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The analysts who sent one source of a request, and the groups of their idempotency keys."""

    analysts: tuple[str, ...] = ()
    key_groups: tuple[int, ...] = ()

    def __or__(self, other: "Senders") -> "Senders":
        analysts = tuple(dict.fromkeys(self.analysts + other.analysts))
        return Senders(analysts, self.key_groups + other.key_groups)


class LegacyFields(msgspec.Struct, forbid_unknown_fields=True):
    """Only in the checkpoints and log entries of versions up to 0.6.0."""

    idempotency_keys: list[bytes] = []  # Those that were bound under `rules_version` 0.
    sources: dict[bytes, str] = {}  # See `legacy.sources`.
    senders: dict[bytes, Senders] = {}
    target_network_id: bytes = b""
    requires_charged_draws: bool = False
    rollback_id: bytes = b""
