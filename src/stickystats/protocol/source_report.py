"""What one host of a site finds when it checks a snapshot's source files."""

import msgspec

from stickystats.protocol.source_file import SourceState


class SourceReport(msgspec.Struct, frozen=True):
    host: str
    states: bytes  # One `SourceState` per source. Empty if the steward gave up the host.
    copy_id: bytes = b""  # Equal on hosts that read the same inodes, as on shared storage.
    error: str = ""  # Why a source is unreadable. The log omits it.
    # Those above the source files. They tell an unmounted file from a deleted one.
    mount_points: tuple[str, ...] = ()
    # The log omits the following fields.
    mount_table: tuple[str, ...] = ()  # Every mount point of the host, if a file is absent.
    version_id: bytes = b""  # A hash of the files' inode numbers, sizes and ctimes.

    def has_all_sources(self) -> bool:
        return set(self.states) - {SourceState.NO_NEW_FILE} == {SourceState.UNCHANGED}
