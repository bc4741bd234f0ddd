"""Stores open requests as records, so that a long queue does not enlarge every checkpoint.

A spilled request has a record, and a summary in a shared page. From those pages a restart rebuilds
the queue's indexes without reading any definition. Records are never deleted, only emptied.
"""

from collections.abc import Iterator

import msgspec

from stickystats.consensus.interface import Records
from stickystats.coordinator.state.model import Request, Requester
from stickystats.protocol.messages import Message, encode

_REQUEST_PREFIX, _PAGE_PREFIX = b"v", b"V"
# Records are stored in order of writing, so a summary by itself would share a block with requests.
SEQUENCES_PER_PAGE = 128


class _Summary(Message, frozen=True):
    release_id: bytes
    dataset: str
    network_snapshot_id: bytes
    requesters: list[Requester]
    body_size_bytes: int


_decode_request = msgspec.json.Decoder(Request).decode
_decode_page = msgspec.msgpack.Decoder(dict[int, _Summary]).decode  # By sequence.
_decode_raw_page = msgspec.msgpack.Decoder(dict[int, msgspec.Raw]).decode


class SpilledRequests:
    def __init__(self, records: Records) -> None:
        self._records = records

    def get_request(self, sequence: int) -> Request:
        return _decode_request(self._records.get(_REQUEST_PREFIX + sequence.to_bytes(8)) or b"")

    def put_request(self, request: Request) -> None:
        key, encoded = _REQUEST_PREFIX + request.sequence.to_bytes(8), msgspec.json.encode(request)
        if self._records.get(key) != encoded:
            fields = (request.release_id, request.dataset, request.network_snapshot_id)
            summary = _Summary(*fields, request.requesters, request.body_size_bytes)
            self._records.put(key, encoded)
            self._put_summary(request.sequence, summary)

    def remove_request(self, sequence: int) -> None:
        self._records.put(_REQUEST_PREFIX + sequence.to_bytes(8), b"")
        self._put_summary(sequence, None)

    def scan_summaries(self, first_sequence: int) -> Iterator[tuple[Request, int]]:
        """Yield each request without its definitions and source, and the size of those."""
        for _, page in self._records.scan(_PAGE_PREFIX, _get_page_key(first_sequence)):
            for sequence, summary in _decode_page(page).items():
                fields = (summary.release_id, summary.dataset, summary.network_snapshot_id)
                request = Request(*fields, (), {}, summary.requesters, sequence=sequence)
                request.is_spilled = True
                yield request, summary.body_size_bytes

    def _put_summary(self, sequence: int, summary: _Summary | None) -> None:
        page = self._records.get(key := _PAGE_PREFIX + _get_page_key(sequence))
        summaries = _decode_raw_page(page) if page else {}
        if summary is None:
            del summaries[sequence]
        else:
            summaries[sequence] = msgspec.Raw(encode(summary))
        self._records.put(key, encode(summaries))


def _get_page_key(sequence: int) -> bytes:
    return (sequence // SEQUENCES_PER_PAGE).to_bytes(8)
