"""The audit trail as a steward reads it: one record per request, and one per other event."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import msgspec
import numpy as np

from stickystats.protocol.messages import ABORTED
from stickystats.protocol.times import format_time
from stickystats.query.errors import InvalidRequest
from stickystats.query.identity import list_drawn_ids
from stickystats.query.statistics.codec import decode_statistic
from stickystats.query.statistics.description import describe_statistic
from stickystats.site.server.steward.audit_server import (
    GetAuditHead,
    ReadAudit,
    ReadReleasedValues,
    StoredEvent,
)
from stickystats.site.state.audit import AuditEvent, decode_audit_event
from stickystats.steward.client import StewardClient

# The kind of a request's record, by the event that ended it or, for "prepare", is its latest.
REQUEST_KINDS = {"commit": "release", "refuse": "refusal", "abort": "abort", "prepare": "pending"}
REQUEST_KINDS["restore_release"] = "release"
OTHER_KINDS = "steward"  # As a filter, selects every record that is not a request.
SUFFIX_GROWTH_FACTOR = 8


class AuditRecord(msgspec.Struct):
    sequence: int
    chain_hash: bytes
    kind: str
    event: AuditEvent
    request: AuditEvent  # The event with the analyst and the statistics; otherwise `event`.


class AuditFilter(msgspec.Struct, frozen=True):
    dataset: str | None = None
    analyst: str | None = None
    kinds: tuple[str, ...] = ()
    release_prefix: str = ""
    since_ms: int | None = None
    until_ms: int | None = None  # Exclusive.

    def __post_init__(self) -> None:
        known_kinds = [*dict.fromkeys(REQUEST_KINDS.values()), OTHER_KINDS]
        if unknown := [kind for kind in self.kinds if kind not in known_kinds]:
            raise ValueError(f"unknown kind {unknown[0]!r}; kinds: {', '.join(known_kinds)}")

    def matches(self, record: AuditRecord) -> bool:
        event = record.event
        is_other = OTHER_KINDS in self.kinds and event.kind not in REQUEST_KINDS
        return (
            self.dataset in (None, event.dataset)
            and self.analyst in (None, record.request.analyst)
            and (not self.kinds or record.kind in self.kinds or is_other)
            and event.release_id.hex().startswith(self.release_prefix)
            and (self.since_ms is None or event.time_ms >= self.since_ms)
            and (self.until_ms is None or event.time_ms < self.until_ms)
        )


def iterate_events(
    read_page: Callable[[ReadAudit], list[StoredEvent]], last_sequence: int, start: int = 0
) -> Iterator[StoredEvent]:
    while start <= last_sequence and (page := read_page(ReadAudit(start))):
        yield from (event for event in page if event[0] <= last_sequence)
        start = page[-1][0] + 1


def read_records(client: StewardClient) -> Iterator[AuditRecord]:
    """Yield the history up to now, in the order in which requests ended; pending ones last."""
    head = client.call_leader(GetAuditHead())
    return merge_events(iterate_events(client.call_leader, head.sequence))


def read_last_records(
    client: StewardClient, selection: AuditFilter, record_count: int
) -> Iterable[AuditRecord]:
    """Return the last `record_count` matches of `read_records`, from as short a suffix as does."""
    head = client.call_leader(GetAuditHead())
    event_count = SUFFIX_GROWTH_FACTOR * record_count
    while True:
        start = max(0, head.sequence - event_count)
        records: deque[AuditRecord] = deque(maxlen=record_count)
        pending_count = 0
        for record in merge_events(iterate_events(client.call_leader, head.sequence, start)):
            pending_count += record.event.kind == "prepare"
            if (
                start
                and record.event.kind in ("commit", "abort")
                and record.request is record.event
            ):
                records.clear()  # Its request precedes the suffix, so it may or may not match.
            elif selection.matches(record):
                records.append(record)
        if not start or (len(records) == record_count and pending_count >= head.pending_count):
            return records
        event_count *= SUFFIX_GROWTH_FACTOR


def merge_events(events: Iterable[StoredEvent]) -> Iterator[AuditRecord]:
    pending: dict[tuple[str, int], AuditRecord] = {}
    for sequence, chain_hash, encoded in events:
        event = decode_audit_event(encoded)
        kind, key = REQUEST_KINDS.get(event.kind, event.kind), (event.dataset, event.attempt)
        if event.kind == "refuse" and event.detail.startswith(f"{ABORTED}:"):
            kind = "abort"  # It arrived before the vote.
        record = AuditRecord(sequence, chain_hash, kind, event, event)
        if event.kind == "prepare":
            pending[key] = record
            continue
        if event.kind in ("commit", "abort"):
            record.request = pending.pop(key, record).request
        yield record
    yield from pending.values()


def describe_record(record: AuditRecord) -> dict[str, Any]:
    """Return the record as JSON values. `cost` is what it added to the amount charged."""
    event, request = record.event, record.request
    return {
        "sequence": record.sequence,
        "time": format_time(event.time_ms),
        "kind": record.kind,
        "dataset": event.dataset,
        "snapshot": request.snapshot,
        "analyst": request.analyst if event.kind in REQUEST_KINDS else "",
        "purpose": request.purpose,
        "cost": get_charge(event),
        "statistics": list(map(_describe_definition, request.definitions)),
        "detail": event.detail,
        "release": event.release_id.hex(),
        "chain_hash": record.chain_hash.hex(),
        "actor": request.analyst,
    }


def _describe_definition(definition: bytes) -> str:
    """A request that was aborted before the vote is recorded without validation."""
    try:
        return describe_statistic(decode_statistic(definition))
    except InvalidRequest:
        return "an invalid definition"


def get_charge(event: AuditEvent) -> str:
    if event.kind == "restore_charges":
        return event.detail.rpartition("=")[2]
    return event.cost if REQUEST_KINDS.get(event.kind) == "release" else "0"


def read_released_values(client: StewardClient, record: AuditRecord) -> list[list[int] | None]:
    """Return, per statistic, the noisy integers that left the site; nothing unless released."""
    if record.kind != "release":
        return []
    request = record.request
    statistic_ids = tuple(list_drawn_ids(request.definitions, request.restricted_ids))
    encoded = client.call_leader(
        ReadReleasedValues(request.dataset, request.snapshot, statistic_ids)
    )
    return [None if item is None else np.frombuffer(item, "<i8").tolist() for item in encoded]
