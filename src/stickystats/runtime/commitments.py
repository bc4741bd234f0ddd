"""The calls with which `cluster resync` finds what only a diverged replica holds.

A commitment describes something that must never be undone, such as a saved release.
"""

from itertools import islice
from typing import Any

import msgspec

from stickystats.consensus.comparison import LogicalView
from stickystats.runtime.host import Host
from stickystats.runtime.net.transport import Transport

LIST_METHOD = "list_commitments"
CHECK_METHOD = "find_missing_commitments"
DISCARD_METHOD = "discard_state"
PAGE_RECORD_COUNT = 256


class CommitmentPage(msgspec.Struct, forbid_unknown_fields=True):
    commitments: list[tuple[bytes, str]]  # With the key of the record, or b"" for the state.
    next_key: bytes | None  # Without the prefix.


class CommitmentServer:
    def __init__(self, host: Host[Any], transport: Transport) -> None:
        self._host = host
        transport.register_method(LIST_METHOD, self._list_commitments)
        transport.register_method(CHECK_METHOD, self._find_missing_commitments)
        transport.register_method(DISCARD_METHOD, self._discard_state)

    def _get_view(self) -> LogicalView:
        assert self._host.comparison.view is not None
        return self._host.comparison.view

    async def _list_commitments(self, first_key: bytes) -> bytes:
        view = self._get_view()
        records = self._host.group.records.scan(view.commitment_prefix, first_key)
        commitments = [] if first_key else [(b"", it) for it in view.list_state_commitments()]
        for key, _ in islice(records, PAGE_RECORD_COUNT):
            if commitment := view.get_record_commitment(key.removeprefix(view.commitment_prefix)):
                commitments.append((key, commitment))
        next_key = next((key.removeprefix(view.commitment_prefix) for key, _ in records), None)
        return msgspec.msgpack.encode(CommitmentPage(commitments, next_key))

    async def _find_missing_commitments(self, payload: bytes) -> bytes:
        view = self._get_view()
        commitments = msgspec.msgpack.decode(payload, type=CommitmentPage).commitments
        keys = [key.removeprefix(view.commitment_prefix) for key, _ in commitments if key]
        held = set(map(view.get_record_commitment, keys))
        if len(keys) < len(commitments):
            held.update(view.list_state_commitments())
        return msgspec.msgpack.encode([item for _, item in commitments if item not in held])

    async def _discard_state(self, _: bytes) -> bytes:
        self._host.discard_state()
        return msgspec.msgpack.encode(None)
