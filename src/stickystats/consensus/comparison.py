"""Compares the applied state of a group's replicas, so that a divergence is never silent.

The leader names the last index of its log, and either the state or a short range of records. Each
replica computes that digest when it has applied exactly that entry, and sends it to all. One whose
digest differs from a majority's has *diverged*. Its log is still right, so it goes on voting and
acknowledging, but it answers no read, does no work for the application, and does not lead.
Replicas that differ while no majority agrees are *disputed*, and suspend the same work.
A replica that copied its state adds no vote to its source's: see `provenance`.
"""

import logging
from collections import Counter
from collections.abc import Callable
from hashlib import sha256
from math import inf
from typing import NamedTuple

import msgspec

from stickystats.consensus.interface import Records
from stickystats.consensus.machine import Machine
from stickystats.consensus.messages import ChunkRequest, Digest, DigestRequest, Dispute, KeyRange
from stickystats.consensus.provenance import Provenance, has_independent_majority
from stickystats.consensus.raft import Raft

STATE_INTERVAL_MS = 2000  # Also the timeout of a round.
RANGE_INTERVAL_MS = 200
PASS_INTERVAL_MS = 12 * 3600_000
RANGE_RECORD_COUNT = 120
RANGE_MS_PER_RECORD = 6.25  # The pace of a pass. Most of the cost of a range is fixed.
RANGE_BYTES = 1 << 18

logger = logging.getLogger(__name__)


class LogicalView(NamedTuple):
    """The application's content, without what two correct replicas may encode differently."""

    describe_state: Callable[[], object]
    describe_record: Callable[[bytes, bytes], object]  # `None` for a record that is not compared.
    # See `runtime.commitments`. `get_record_commitment` takes a key without `commitment_prefix`.
    list_state_commitments: Callable[[], list[str]] = list
    commitment_prefix: bytes = b""
    get_record_commitment: Callable[[bytes], str | None] = lambda key: None


def encode_state(description: object) -> bytes:
    """Sort dicts and sets. The JSON encoder alone sorts only dicts with `str` keys."""
    converted = msgspec.to_builtins(description, str_keys=True, order="deterministic")
    return msgspec.json.encode(converted)


def encode_record(key: bytes, content: object) -> bytes:
    """Use MessagePack, from which `content` was decoded, so that every stored value is accepted."""
    return msgspec.msgpack.encode((key, content))


class Comparison:
    def __init__(
        self, raft: Raft, machine: Machine, records: Records, provenance: Provenance
    ) -> None:
        self._raft = raft
        self._machine = machine
        self._records = records
        self._provenance = provenance
        self._digest_restore_count = 0  # `provenance.restore_count` at this replica's last digest.
        self.view: LogicalView | None = None
        # A hint with the first key, record count and bytes of the next scan. It must not block.
        self.prefetch_records: Callable[[bytes, int, int], None] = lambda *_: None
        self.diverged_names: set[str] = set()  # This replica's own name is never removed.
        self.differing_names: set[str] = set()  # Peers that differ from this replica.
        self.was_disputed = False  # Its reads were dropped, so only a restart resumes it.
        self.dispute = Dispute()
        self.due_index = -1  # `send_digest` must run when exactly this index is applied.
        self._request: DigestRequest | None = None
        self._digests: dict[str, Digest] = {}  # The latest of each replica.
        self._request_ms = self._state_request_ms = self._pass_end_ms = -inf
        self._next_round_ms = self._next_range_ms = -inf
        self._compared_index = -1  # Of the last state that every replica has compared.
        self._next_key = b""
        self._absent_names: set[str] = set()  # Peers that missed a round. No round waits for them.
        self._skipped_names: set[str] = set()  # Those of them that have missed a range.
        self._is_pass_partial = True  # A replica has joined since the first range of this pass.

    @property
    def is_diverged(self) -> bool:
        return self._raft.name in self.diverged_names

    @property
    def is_disputed(self) -> bool:
        return self.dispute.covers_state or self.dispute.first_key is not None

    @property
    def is_suspended(self) -> bool:
        return self.was_disputed or self.is_diverged

    def allows_transfer(self, request: ChunkRequest) -> bool:
        """A disputed state never overwrites another, which may be the correct one."""
        return not self.is_diverged and not (self.is_disputed and request.has_state)

    def add_dispute(self, dispute: Dispute) -> None:
        covers_state, first_key = self.dispute
        first_key = dispute.first_key if first_key is None else first_key
        self.dispute = Dispute(covers_state or dispute.covers_state, first_key)
        self.was_disputed |= self.is_disputed

    def request_round(self) -> None:
        """Compare the state again although no entry is new, because a replica has connected."""
        self._compared_index = -1

    def start_round(self) -> None:
        """Run on the leader in every flush, before it sends entries."""
        raft, request = self._raft, self._request
        if self.view is None or raft.now_ms < self._next_round_ms:
            return
        if request is None or request.term != raft.term:
            compares_state = True
        elif self._is_round_complete():
            self._rewind_pass(request)
            is_due = raft.now_ms >= self._state_request_ms + STATE_INTERVAL_MS
            compares_state = is_due and self._compared_index != raft.log.last_index
        elif raft.now_ms >= self._request_ms + STATE_INTERVAL_MS:
            compares_state = True
        else:
            return
        if compares_state:
            self._state_request_ms, key_range = raft.now_ms, None
        elif raft.now_ms >= max(self._pass_end_ms + PASS_INTERVAL_MS, self._next_range_ms):
            keys = [it.disputed_key for it in self._digests.values() if it.request == request]
            self._next_key = next((key for key in keys if key is not None), self._next_key)
            end_key, record_count = self._find_range_end()
            key_range = (self._next_key, end_key)
            self._next_range_ms = raft.now_ms + RANGE_MS_PER_RECORD * record_count
        else:
            self._next_round_ms = raft.now_ms + RANGE_INTERVAL_MS
            return
        self._request_ms, self._next_round_ms = raft.now_ms, raft.now_ms + RANGE_INTERVAL_MS
        round_number = request.round_number + 1 if request else 0
        request = DigestRequest(raft.term, raft.log.last_index, key_range, round_number)
        raft.outbox.extend((name, request) for name in raft.peer_names)
        self.receive(raft.name, request)

    def receive(self, sender: str, message: DigestRequest | Digest) -> None:
        if isinstance(message, DigestRequest):
            if self.view is not None and message.term == self._raft.term:
                if self._request not in (None, message):
                    self._absent_names = self._raft.peer_names - self._get_answers().keys()
                    self._record_dispute()
                self._request, self.due_index = message, message.index
                if self._machine.applied_index == message.index:
                    self.send_digest()
            return
        previous = self._digests.get(sender)
        if has_restarted := previous is not None and previous.nonce != message.nonce:
            # It may have another database.
            self.diverged_names.discard(sender)
            self.differing_names.discard(sender)
        if has_restarted or sender in self._skipped_names or message.disputed_key is not None:
            self._pass_end_ms, self._is_pass_partial = -inf, True
        self._absent_names.discard(sender)
        self._skipped_names.discard(sender)
        if message.is_diverged:
            self.diverged_names.add(sender)
        self._digests[sender] = message
        self._compare_answers()

    def send_digest(self) -> None:
        raft, request, self.due_index = self._raft, self._request, -1
        assert request is not None
        # After a quorum override, an applied entry of an earlier term can have the same index.
        if self._machine.applied_term == request.term:
            value = self._compute_digest(request.key_range)
            provenance = self._provenance
            self._digest_restore_count = provenance.restore_count
            digest = Digest(
                request,
                value,
                raft.boot.nonce,
                self.is_diverged,
                self.dispute.first_key,
                provenance.origin_names,
                provenance.unconfirmed_key,
            )
            raft.outbox.extend((name, digest) for name in raft.peer_names)
            self.receive(raft.name, digest)

    def _rewind_pass(self, request: DigestRequest) -> None:
        """Return to the first record that a copy needs confirmed, if the group can confirm any."""
        answers = self._get_answers()
        keys = [
            key
            for name in answers.keys() - self.diverged_names
            if (key := self._digests[name].unconfirmed_key) is not None
            and (request.key_range is None or key < request.key_range[0])
        ]
        if keys and self._find_majority_value(answers):
            self._next_key, self._pass_end_ms = min(self._next_key, *keys), -inf

    def _find_range_end(self) -> tuple[bytes | None, int]:
        """Also return the number of records in the range."""
        size_bytes = record_count = 0
        for key, value in self._records.scan(b"", self._next_key):
            if record_count >= RANGE_RECORD_COUNT or size_bytes >= RANGE_BYTES:
                return key, record_count
            size_bytes += len(value)
            record_count += 1
        return None, record_count

    def _compute_digest(self, key_range: KeyRange | None) -> bytes:
        assert self.view is not None
        if key_range is None:
            return sha256(encode_state(self.view.describe_state())).digest()
        (first_key, end_key), digest = key_range, sha256()
        for key, value in self._records.scan(b"", first_key):
            if end_key is not None and key >= end_key:
                break
            if (content := self.view.describe_record(key, value)) is not None:
                digest.update(encode_record(key, content))
        # The leader reads one more record, whose key ends the range.
        self.prefetch_records(end_key or b"", RANGE_RECORD_COUNT + 1 if end_key else 0, RANGE_BYTES)
        return digest.digest()

    def _get_answers(self) -> dict[str, bytes]:
        return {name: it.value for name, it in self._digests.items() if it.request == self._request}

    def _is_round_complete(self) -> bool:
        names = self._get_answers().keys()
        expected_names = {self._raft.name, *self._raft.peer_names} - self._absent_names
        return len(names) > 1 and names >= expected_names

    def _find_majority_value(self, answers: dict[str, bytes]) -> bytes | None:
        """Copies count only if no replica remains that could contradict them."""
        ((value, count),) = Counter(answers.values()).most_common(1)
        names = {self._raft.name, *self._raft.peer_names}
        origins = {
            name: self._digests[name].origin_names for name in answers if answers[name] == value
        }
        is_unanimous = 2 * count > len(names) and origins.keys() >= names - self.diverged_names
        is_confirmed = is_unanimous or has_independent_majority(origins.values(), len(names))
        return value if is_confirmed else None

    def _record_dispute(self) -> None:
        """Run when a round ends, so that the order of its digests suspends nobody."""
        request, answers = self._request, self._get_answers()
        values = {value for name, value in answers.items() if name not in self.diverged_names}
        if request is None or len(values) < 2 or self._find_majority_value(answers):
            return
        if not self.was_disputed:
            logger.error("replicas differ at index %d, and no majority agrees", request.index)
        key_range = request.key_range
        self.add_dispute(Dispute(key_range is None, key_range[0] if key_range else None))

    def _compare_answers(self) -> None:
        raft, request, answers = self._raft, self._request, self._get_answers()
        if request is None or raft.name not in answers:
            return
        self.differing_names |= {name for name in answers if answers[name] != answers[raft.name]}
        if common_value := self._find_majority_value(answers):
            is_current = self._digest_restore_count == self._provenance.restore_count
            if is_current and answers[raft.name] == common_value:
                self._provenance.record_confirmation(request.key_range)
            if request.key_range is None:
                self.dispute = self.dispute._replace(covers_state=False)
            elif request.key_range[0] == self.dispute.first_key:
                self.dispute = self.dispute._replace(first_key=None)
            for name, value in answers.items():
                if value != common_value and name not in self.diverged_names:
                    logger.error("%s has diverged from its group at index %d", name, request.index)
                    self.diverged_names.add(name)
            differing = [name for name, value in answers.items() if value != common_value]
            if not all(self._digests[name].is_diverged for name in differing):
                return  # Repeat this comparison, since such a replica may have missed a digest.
        if request.key_range is None:
            has_copy = any(len(self._digests[name].origin_names) > 1 for name in answers)
            if common_value and len(answers) > len(raft.peer_names) and not has_copy:
                self._compared_index = request.index
        elif self._is_round_complete():
            first_key, end_key = request.key_range
            self._skipped_names |= self._absent_names
            self._is_pass_partial &= bool(first_key)
            self._next_key = end_key or b""
            self._pass_end_ms = -inf if end_key or self._is_pass_partial else raft.now_ms
