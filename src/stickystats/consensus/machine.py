"""The applied state: the application, its records and the bookkeeping that a checkpoint carries."""

from stickystats.consensus.errors import UnsupportedFormat, describe_unsupported_version
from stickystats.consensus.interface import Application, Migration
from stickystats.consensus.messages import Boot, Checkpoint, Entry
from stickystats.consensus.storage.overlay import Overlay
from stickystats.versions import BASE_PROTOCOL_VERSION

MAX_TERM_STARTS = 1024


class Machine:
    def __init__(
        self, application: Application | Migration, overlay: Overlay, max_version: int
    ) -> None:
        self._application = application
        self._overlay = overlay
        self._max_version = max_version
        self.protocol_version = BASE_PROTOCOL_VERSION
        self.applied_index = 0
        self.applied_term = 0
        self.nonces: dict[str, bytes] = {}
        self._term_starts: list[tuple[int, int]] = []

    def apply_entry(self, entry: Entry) -> None:
        if isinstance(entry.payload, int):  # First, so that an unsupported one is never applied.
            self._set_protocol_version(max(self.protocol_version, entry.payload))
        self.applied_index += 1
        if entry.term != self.applied_term:
            self.applied_term = entry.term
            self._term_starts.append((self.applied_index, entry.term))
            del self._term_starts[:-MAX_TERM_STARTS]
        if isinstance(entry.payload, bytes):
            self._overlay.begin_entry(self.applied_index)
            self._application.apply(entry.payload)
            self._overlay.end_entry()
        elif isinstance(entry.payload, Boot):
            self.nonces[entry.payload.replica] = entry.payload.nonce

    def create_checkpoint(self, origin_names: frozenset[str]) -> Checkpoint:
        return Checkpoint(
            self.applied_index,
            self.applied_term,
            self._application.serialize(),
            dict(self.nonces),
            list(self._term_starts),
            origin_names,
            self.protocol_version,
        )

    def restore_checkpoint(self, checkpoint: Checkpoint) -> None:
        self._set_protocol_version(checkpoint.protocol_version)
        self.applied_index, self.applied_term = checkpoint.index, checkpoint.term
        self.nonces = dict(checkpoint.nonces)
        self._term_starts = list(checkpoint.term_starts)
        self._overlay.clear()
        self._application.restore(checkpoint.state)

    def _set_protocol_version(self, version: int) -> None:
        if version > self._max_version:
            raise UnsupportedFormat(describe_unsupported_version(version, self._max_version))
        self.protocol_version = version
