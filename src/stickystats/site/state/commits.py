"""A permanent record of each commit that came with the coordinator's signed decision.

A floor makes the site forget an attempt, but a rollback can open it again at the coordinator. The
record then proves the commit, and lets the site repeat its vote and its sealed reply.
"""

import msgspec

from stickystats.consensus.interface import Records
from stickystats.protocol.messages import CommitProof, Message, encode
from stickystats.site.state.model import Attempt

COMMIT_PREFIX = b"c"  # By attempt number, so the records are appended.


class _CommitRecord(Message, frozen=True):
    dataset: str
    release_id: bytes
    roster_id: bytes
    snapshot: str
    draw_ids: tuple[bytes, ...]
    proof: CommitProof


_decode_record = msgspec.msgpack.Decoder(_CommitRecord).decode


class Commits:
    def __init__(self, records: Records) -> None:
        self._records = records

    def record_commit(
        self, dataset: str, number: int, attempt: Attempt, proof: CommitProof
    ) -> None:
        fields = (attempt.release_id, attempt.roster_id, attempt.snapshot, attempt.draw_ids)
        record = _CommitRecord(dataset, *fields, proof)
        self._records.put(COMMIT_PREFIX + number.to_bytes(8), encode(record))

    def find_attempt(self, dataset: str, number: int) -> Attempt | None:
        if (record := self._find_record(number)) is None or record.dataset != dataset:
            return None
        fields = (record.release_id, record.roster_id, record.snapshot, record.draw_ids)
        return Attempt("committed", *fields)

    def find_proofs(self, numbers: tuple[int, ...]) -> dict[int, CommitProof]:
        return {number: record.proof for number in numbers if (record := self._find_record(number))}

    def _find_record(self, number: int) -> _CommitRecord | None:
        encoded = self._records.get(COMMIT_PREFIX + number.to_bytes(8))
        return None if encoded is None else _decode_record(encoded)
