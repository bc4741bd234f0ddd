"""Saves a replica's dispute with its peers, so that a restart does not end it."""

from pathlib import Path

import msgspec

from stickystats.consensus.comparison import Comparison
from stickystats.consensus.errors import RestartRequired
from stickystats.consensus.messages import Dispute
from stickystats.runtime.files import read_with_retry, write_private_file

DISPUTE_MARKER_NAME = "disputed"


class DisputeMarker:
    def __init__(self, data_directory: Path, comparison: Comparison, is_obsolete: bool) -> None:
        self._path, self._comparison = data_directory / DISPUTE_MARKER_NAME, comparison
        if is_obsolete:
            self._path.unlink(missing_ok=True)
        self._saved_dispute = comparison.dispute = self._read_dispute()
        comparison.was_disputed = comparison.is_disputed

    def save_dispute(self) -> None:
        """Raises RestartRequired once a majority has confirmed this replica."""
        comparison = self._comparison
        if comparison.dispute != self._saved_dispute:
            self._saved_dispute = comparison.dispute
            if comparison.is_disputed:
                write_private_file(self._path, msgspec.msgpack.encode(comparison.dispute))
            else:
                self._path.unlink(missing_ok=True)
        if comparison.was_disputed and not (comparison.is_disputed or comparison.is_diverged):
            raise RestartRequired("a majority has confirmed this replica's state")

    def _read_dispute(self) -> Dispute:
        try:
            return msgspec.msgpack.decode(read_with_retry(self._path), type=Dispute)
        except FileNotFoundError:
            return Dispute()
        except msgspec.DecodeError:
            return Dispute(covers_state=True)
