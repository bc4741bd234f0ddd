"""Verifies every replica's audit chain, and compares its charges with the ledger's.

The chain is unkeyed, so whoever can write to a disk can rewrite all of it. Anchors detect that:
positions held elsewhere, by the other replicas, by the coordinator and by the steward.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from stickystats.privacy.amounts import format_amount, parse_amount
from stickystats.protocol.messages import DECODE_ERRORS
from stickystats.runtime.net.rpc import RpcError
from stickystats.site.server.steward.audit_server import (
    AuditHead,
    GetAuditHead,
    ReadAudit,
    StoredEvent,
)
from stickystats.site.state.audit import HASH_SIZE_BYTES, decode_audit_event, get_chain_hash
from stickystats.steward.audit_report import get_charge, iterate_events
from stickystats.steward.client import StewardClient


class InvalidChain(ValueError):
    """The audit trail was altered."""


class Anchor(NamedTuple):
    sequence: int
    chain_hash: bytes
    origin: str


@dataclass
class Verification:
    head: AuditHead | None = None  # Of the replica that was verified last.
    verified_replicas: list[str] = field(default_factory=list)
    unreachable_replicas: dict[str, str] = field(default_factory=dict)
    errors: list[str] = field(default_factory=list)
    has_coordinator_anchor: bool = False


def parse_anchor(text: str) -> Anchor:
    sequence, _, digits = text.partition(":")
    try:
        anchor = Anchor(int(sequence), bytes.fromhex(digits), "--head")
    except ValueError:
        anchor = None
    if anchor is None or anchor.sequence < 1 or len(anchor.chain_hash) != HASH_SIZE_BYTES:
        raise ValueError(f"--head must be SEQUENCE:HASH as --verify prints it, got {text!r}")
    return anchor


def verify_chain(events: Iterable[StoredEvent], head: AuditHead, anchors: Sequence[Anchor]) -> None:
    """Raise InvalidChain unless `events` lead to `head`, through `anchors`, with its charges."""
    previous_sequence, previous_hash = 0, bytes(HASH_SIZE_BYTES)
    anchor_sequences = {anchor.sequence for anchor in anchors}
    hashes: dict[int, bytes] = {}
    charged: Counter[str] = Counter()
    for sequence, chain_hash, encoded in events:
        if chain_hash != get_chain_hash(previous_hash, sequence, encoded):
            raise InvalidChain(f"event {sequence} was altered, or an event before it was removed")
        try:
            event = decode_audit_event(encoded)
            charged[event.dataset] += parse_amount(get_charge(event))
        except (ValueError, *DECODE_ERRORS) as error:
            raise InvalidChain(f"event {sequence} is malformed: {error}") from None
        if sequence != previous_sequence + 1 and event.kind != "resume":
            raise InvalidChain(f"events {previous_sequence + 1} to {sequence - 1} are missing")
        if sequence in anchor_sequences:
            hashes[sequence] = chain_hash
        previous_sequence, previous_hash = sequence, chain_hash
    if (previous_sequence, previous_hash) != (head.sequence, head.chain_hash):
        raise InvalidChain(
            f"the chain ends at event {previous_sequence}, and does not match the ledger's head "
            f"at event {head.sequence}"
        )
    for anchor in anchors:
        if hashes.get(anchor.sequence) != anchor.chain_hash:
            raise InvalidChain(f"event {anchor.sequence} does not match {anchor.origin}")
    for dataset in sorted(charged.keys() | head.charged.keys()):
        if charged[dataset] != parse_amount(expected := head.charged.get(dataset, "0")):
            raise InvalidChain(
                f"the chain charges {format_amount(charged[dataset])} to {dataset!r}, "
                f"but the ledger has {expected}"
            )


def verify_site(client: StewardClient, recorded_anchors: Sequence[Anchor] = ()) -> Verification:
    def read_page(name: str, request: ReadAudit) -> list[StoredEvent]:
        return client.call_replica(name, ReadAudit(request.start, allows_divergence=True))

    client.call_leader(GetAuditHead())  # Waits for an election.
    result, anchors, names = Verification(), list(recorded_anchors), []
    # Every anchor is read first, so each replica's later head must include it.
    for name in client.replica_names:
        try:
            head = client.call_replica(name, GetAuditHead(allows_divergence=True))
        except RpcError as error:
            result.unreachable_replicas[name] = str(error)
            continue
        names.append(name)
        if head.sequence:
            anchors.append(Anchor(head.sequence, head.chain_hash, f"the head of {name}"))
        if (position := head.coordinator_position) is not None:
            origin = "the position that the coordinator holds"
            anchors.append(Anchor(position.sequence, position.chain_hash, origin))
            result.has_coordinator_anchor = True
    for name in names:
        try:
            head = client.call_replica(name, GetAuditHead(allows_divergence=True))
            events = iterate_events(partial(read_page, name), head.sequence)
            verify_chain(events, head, anchors)
        except RpcError as error:
            result.unreachable_replicas[name] = str(error)
        except InvalidChain as error:
            result.errors.append(f"{name}: {error}")
        else:
            result.head = head
            result.verified_replicas.append(name)
    if result.head is not None:
        result.errors += _check_draws(client, result.head)
    return result


def _check_draws(client: StewardClient, head: AuditHead) -> list[str]:
    """Charges are final, so the draws must sum to between the totals before and after the read."""
    charged: Counter[str] = Counter()
    for entry in client.read_ledger():
        if entry.state == "charged":
            charged[entry.dataset] += parse_amount(entry.cost)
    return [
        f"the charged draws of {dataset!r} sum to {format_amount(charged[dataset])}, "
        f"but the budget has charged {total}"
        for dataset, total in client.call_leader(GetAuditHead()).charged.items()
        if not parse_amount(head.charged.get(dataset, "0"))
        <= charged[dataset]
        <= parse_amount(total)
    ]
