"""Applies a steward's command at most once, and never after a command that was sent later."""

import msgspec

from stickystats.consensus.interface import Records
from stickystats.migrations.site.commands import StewardCall
from stickystats.migrations.site.model import SiteState

CALL_PREFIX = b"w"


class StewardCalls:
    def __init__(self, state: SiteState, records: Records) -> None:
        self._state = state
        self._records = records

    def find_outcome(self, call: StewardCall) -> str | None:
        """Return the call's error message, "" for success, or `None` if it was not applied."""
        record = self._records.get(CALL_PREFIX + call.call_id)
        return None if record is None else msgspec.msgpack.decode(record, type=str)

    def is_next_call(self, call: StewardCall) -> bool:
        return call.previous_id == self._state.last_call_id and self.find_outcome(call) is None

    def record_outcome(self, call: StewardCall, outcome: str) -> None:
        self._state.last_call_id = call.call_id
        self._records.put(CALL_PREFIX + call.call_id, msgspec.msgpack.encode(outcome))
