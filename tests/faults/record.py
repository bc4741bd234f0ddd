"""The record of a run: what analysts and stewards sent and got, and what the ledgers showed.

A record is a directory with `events.jsonl` and the distinct documents, named by their SHA-256.
Times are seconds on the recorder's monotonic clock.
"""

import hashlib
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec
import zstandard

RECORD_FORMAT = 1
EVENTS_NAME = "events.jsonl"
EXTERNAL_EVENTS_NAME = "external-events.jsonl"  # From other machines, with Unix times.
DOCUMENTS_NAME = "documents"
MAX_CLOCK_ERROR_S = 0.1  # Between the Unix times of two machines.
NETWORK = "network"  # The `Action.site` of an operator's change.

Json = dict[str, Any]
Ledger = dict[str, tuple[str, str, str]]  # (snapshot, cost, state) by draw id.


class Header(msgspec.Struct, tag=True):
    format: int
    seed: int
    unix_time_s: float  # Of time 0, to correlate the record with logs and with external faults.


class Request(msgspec.Struct, tag=True):
    """A list of statistics in its first spelling."""

    number: int
    statistics: list[Json]
    output: str = "sites"
    # Fields of an equivalent body, with a margin instead of a cost, or with a named cohort.
    alternative_fields: Json = {}


class Call(msgspec.Struct, tag=True, omit_defaults=True):
    """One HTTP exchange about a release. `status` is 0 if no response arrived."""

    method: str
    analyst: str
    url: str
    start_s: float
    end_s: float = 0.0
    status: int = 0
    request_number: int | None = None  # Of a POST, which may be a rewording of that request.
    snapshot: str | None = None
    idempotency_key: str | None = None
    release_id: str | None = None  # In the path of a GET, or in the response to a POST.
    document_digest: str | None = None
    fields: Json = {}  # The body of any response but a document.
    is_final: bool = False  # Made after the faults ended.
    has_revoked_token: bool = False  # Its replacement was confirmed before `start_s`.
    has_syntax_error: bool = False  # In a statistic that was appended to the request.
    saved_cohort: str | None = None  # In the body of a POST.
    # Of the body, with `view=totals`. `document_digest` then comes from another call.
    totals_digest: str | None = None
    missing_sites: list[str] | None = None  # From the header of a document, if it was read.


class Cancellation(msgspec.Struct, tag=True):
    """A `DELETE` of the release that the first POST of a new request left pending."""

    analyst: str
    request_number: int
    release_id: str
    start_s: float
    end_s: float
    status: int
    code: str | None


class Estimate(msgspec.Struct, tag=True):
    """An estimate for a request and snapshot whose document a client already had."""

    release_id: str
    url: str
    start_s: float
    status: int
    fields: Json  # The response, without its statistics.


class Action(msgspec.Struct, tag=True):
    """A steward's or operator's change. It applied, if at all, between `start_s` and `end_s`."""

    kind: str
    site: str
    value: str
    start_s: float
    end_s: float
    is_confirmed: bool = True


class Fault(msgspec.Struct, tag=True):
    kind: str
    nodes: list[str]
    start_s: float
    end_s: float
    has_own_hosts: bool = False  # Whether each replica of the group is on another host.


class SiteSample(msgspec.Struct, tag=True):
    """A site's budget, then its ledger as (snapshot, cost, state) by draw, where it changed."""

    site: str
    start_s: float
    end_s: float
    budget: dict[str, str]
    changes: Ledger
    is_final: bool = False


class CoordinatorSample(msgspec.Struct, tag=True):
    start_s: float
    end_s: float
    sites: dict[str, Json]  # As in `GET /v1/datasets/NAME`.
    quotas: dict[str, Json]  # By analyst.
    is_final: bool = False


class Catalogue(msgspec.Struct, tag=True):
    """What the coordinator lists after the faults ended."""

    release_ids: list[str]
    pending_count: int
    rosters: dict[str, Json]


class PooledDefinitions(msgspec.Struct, tag=True):
    """Those in a site's audit trail. No document names the draws of an unpublished attempt."""

    definitions: list[bytes]


class Disk(msgspec.Struct, tag=True):
    """A replica's data directory, once its group has checkpointed its whole log."""

    group: str
    node: str
    checkpoint_index: int
    digest: str  # Of the checkpoint's state and of every record.
    record_count: int
    failed_lookup_count: int  # Of the keys that a scan returns.
    snapshots: list[str]  # Those that have a store.


class Token(msgspec.Struct, tag=True):
    analyst: str
    token: str


class Failure(msgspec.Struct, tag=True):
    """A violation that the recorder or the injector observed itself, such as a crashed node."""

    description: str


Event = (
    Header
    | Request
    | Call
    | Cancellation
    | Estimate
    | Action
    | Fault
    | SiteSample
    | CoordinatorSample
    | Catalogue
    | PooledDefinitions
    | Disk
    | Token
    | Failure
)


class RecordWriter:
    """Thread-safe."""

    def __init__(self, directory: Path, seed: int):
        self._documents_directory = directory / DOCUMENTS_NAME
        self._documents_directory.mkdir(parents=True)
        self._file = (directory / EVENTS_NAME).open("wb")
        self._lock = threading.Lock()
        self._start_s = time.monotonic()
        self.write_event(Header(RECORD_FORMAT, seed, time.time()))

    def get_time_s(self) -> float:
        return time.monotonic() - self._start_s

    def write_event(self, event: Event) -> None:
        with self._lock:
            self._file.write(encode_events([event]))
            self._file.flush()

    def write_document(self, document: bytes) -> str:
        digest = get_digest(document)
        if not (path := self._documents_directory / digest).exists():
            path.write_bytes(zstandard.compress(document))
        return digest

    def close(self) -> None:
        self._file.close()


@dataclass
class Record:
    events: list[Event]
    documents: dict[str, bytes] = field(default_factory=dict)  # By digest.

    def select_events(self, event_type: type) -> list[Any]:
        return [event for event in self.events if isinstance(event, event_type)]


def encode_events(events: Iterable[Event]) -> bytes:
    return msgspec.json.Encoder().encode_lines(events)


def get_digest(document: bytes) -> str:
    return hashlib.sha256(document).hexdigest()


def read_record(directory: Path) -> Record:
    lines = (directory / EVENTS_NAME).read_bytes()
    record_format = msgspec.json.decode(lines.partition(b"\n")[0])["format"]
    if record_format != RECORD_FORMAT:
        raise ValueError(f"record format is {record_format}; this version reads {RECORD_FORMAT}")
    paths = (directory / DOCUMENTS_NAME).iterdir()
    decoder, external_path = msgspec.json.Decoder(Event), directory / EXTERNAL_EVENTS_NAME
    events = decoder.decode_lines(lines)
    for event in decoder.decode_lines(external_path.read_bytes()) if external_path.exists() else ():
        if isinstance(event, Action | Fault):
            event.start_s -= events[0].unix_time_s
            event.end_s -= events[0].unix_time_s
        events.append(event)
    return Record(events, {path.name: zstandard.decompress(path.read_bytes()) for path in paths})
