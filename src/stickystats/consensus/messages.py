"""Log entries and the messages that the replicas of one group exchange."""

from typing import Literal, NamedTuple

import msgspec

from stickystats.versions import BASE_PROTOCOL_VERSION, MAX_PROTOCOL_VERSION

HEADER_BYTES = 2  # See `version_negotiation`. The header is the same in every protocol version.


class Compact(msgspec.Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    """A value that is encoded without field names and holds no reference cycle."""


class Boot(Compact):
    """One run of one replica's process."""

    replica: str
    nonce: bytes


class Entry(Compact):
    """An application command, a boot that becomes trusted, or the group's next protocol version."""

    term: int
    payload: bytes | Boot | int


class Row(Compact):
    """A record with its revision, which orders records by the entry that last wrote them."""

    revision: int
    key: bytes
    value: bytes


class Checkpoint(Compact):
    """The bounded state after the entry at `index`."""

    index: int
    term: int
    state: bytes
    nonces: dict[str, bytes]  # by replica; one more key holds the `Lineage`
    term_starts: list[tuple[int, int]]  # (index of the term's first entry, term), oldest first
    # Not replicated: see `provenance`. Versions up to 0.6.0 recorded none, so any peer may be one.
    origin_names: frozenset[str] = frozenset()
    protocol_version: int = BASE_PROTOCOL_VERSION


class EntryId(Compact):
    """Identifies an entry and every earlier one, also across rollbacks. See `lineage`."""

    index: int
    term: int
    boot_id: int


class BaseMessage(Compact):
    term: int  # the sender's


class CheckedMessage(BaseMessage):
    """A message that is dropped if its sender has another history. See `history`."""

    last_commit: EntryId  # the sender's


class PreVoteRequest(CheckedMessage, tag=1):
    last_term: int
    last_index: int


class PreVoteReply(CheckedMessage, tag=2):
    candidate_term: int
    is_granted: bool
    is_trusted: bool


class VoteRequest(CheckedMessage, tag=3):
    nonce: bytes
    last_term: int
    last_index: int


class VoteGrant(CheckedMessage, tag=4):
    candidate_nonce: bytes
    is_trusted: bool


class Append(CheckedMessage, tag=5):
    previous_index: int
    previous_term: int
    previous_boot_id: int
    entries: list[Entry]
    commit_index: int
    round_number: int  # a follower acknowledges each new round without waiting for a sync
    is_log_start: bool  # the leader has compacted everything through `previous_index`


class Acknowledgement(BaseMessage, tag=6):
    nonce: bytes
    is_trusted: bool
    round_number: int
    received_index: int
    durable_index: int


class Rejection(BaseMessage, tag=7):
    nonce: bytes
    is_trusted: bool
    round_number: int
    rejected_index: int
    hint_index: int
    hint_term: int


class Proposal(BaseMessage, tag=8):
    commands: list[bytes]


class ReadRequest(BaseMessage, tag=9):
    request_id: bytes


class ReadReply(BaseMessage, tag=10):
    request_id: bytes
    commit_index: int


class HistoryConflict(BaseMessage, tag=19):
    """One of the two replicas lacks an entry that the other has committed."""

    recipient_commit: EntryId  # the `last_commit` of the message that showed it


class TimeoutNow(BaseMessage, tag=11):
    """The leader's instruction to start an election without a pre-vote."""


class ChunkRequest(CheckedMessage, tag=12):
    request_id: bytes
    first_revision: int
    has_state: bool = True  # the transfer would overwrite entries that the sender has applied


class Dispute(NamedTuple):
    """The comparisons in which replicas have differed, and that still await a majority."""

    covers_state: bool = False
    first_key: bytes | None = None  # Of a range of records.


class Chunk(BaseMessage, tag=13):
    request_id: bytes
    rows: list[Row]
    checkpoint: Checkpoint | None  # set in the last chunk
    dispute: Dispute  # the sender's


class ApplicationMessage(Compact, tag=14):
    payload: bytes


PathDelays = dict[str, dict[str, float]]  # in ms, by remote group and then by replica of this one


class Report(Compact):
    """One replica's measurements of one probe interval."""

    is_eligible: bool  # it could take over the leadership
    cpu_set_id: int
    cpu_load: float
    usual_cpu_load: float  # never below `cpu_load`
    loss_rate: float
    busy_ms: float
    sync_ms: float
    round_trips_ms: dict[str, float]  # by peer
    paths: PathDelays


class Probe(Compact, tag=15):
    sent_ms: float  # on the sender's clock
    echo_ms: float | None  # the recipient's `sent_ms`, plus the time that the sender has held it
    active_ms: float  # for how much longer the sender needs probes
    interval_ms: float  # until its next probe
    gap_ms: float  # the longest between its messages to the recipient until then
    is_urgent: bool  # it suspects a replica, so the recipient probes at once too
    report: Report


class Keepalive(Compact, tag=16):
    pass


class DiskReport(Compact, tag=40):
    level: Literal[0, 1, 2, 3]  # the sender's `DiskLevel`


KeyRange = tuple[bytes, bytes | None]  # without its end; an end of `None` follows every key


class DigestRequest(BaseMessage, tag=17):
    index: int  # of an entry of `term`
    key_range: KeyRange | None  # `None` selects the state
    round_number: int  # tells the next round of an idle group from a duplicate


class Digest(Compact, tag=18):
    request: DigestRequest
    value: bytes
    nonce: bytes
    is_diverged: bool  # the sender knows that from an earlier round
    disputed_key: bytes | None  # the start of a range on which the sender awaits a majority
    origin_names: frozenset[str]  # this and the next field are the sender's `Provenance`
    unconfirmed_key: bytes | None


Message = (
    PreVoteRequest
    | PreVoteReply
    | VoteRequest
    | VoteGrant
    | Append
    | Acknowledgement
    | Rejection
    | Proposal
    | ReadRequest
    | ReadReply
    | HistoryConflict
    | TimeoutNow
    | ChunkRequest
    | Chunk
    | Probe
    | Keepalive
    | DiskReport
    | ApplicationMessage
    | DigestRequest
    | Digest
)

_encoder = msgspec.msgpack.Encoder()
_decoder: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(Message)


def encode_message(
    message: Message,
    group_version: int = BASE_PROTOCOL_VERSION,
    max_version: int = MAX_PROTOCOL_VERSION,
) -> bytes:
    return b"%c%c%b" % (group_version, max_version, _encoder.encode(message))


def decode_message(payload: bytes) -> Message:
    """Raise `msgspec.DecodeError` for malformed bytes, or for an unknown message or field."""
    return _decoder.decode(memoryview(payload)[HEADER_BYTES:])
