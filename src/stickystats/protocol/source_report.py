"""What one host of a site finds when it checks a snapshot's source files."""

import msgspec


class SourceReport(msgspec.Struct, frozen=True):
    host: str
    states: bytes  # One `SourceState` per source. Empty if the steward gave up the host.
    copy_id: bytes = b""  # Equal on hosts that read the same inodes, as on shared storage.
    error: str = ""  # Why a source is unreadable. The log omits it.
