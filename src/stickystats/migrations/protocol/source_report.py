"""What one host of a site finds when it checks a snapshot's source files."""

import msgspec


class SourceReport(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    host: str
    states: bytes  # One `SourceState` per source. Empty if the steward gave up the host.
    copy_id: bytes = b""  # Equal on hosts that read the same directory entries.
    error: str = ""  # Why a source is unreadable. The log omits it.
    # Of each mount above the source files. They tell an unmounted file from a deleted one.
    mount_points: tuple[str, ...] = ()
    volume_ids: dict[str, str] = {}  # By mount point: what is mounted there.
    mount_table: tuple[str, ...] = ()  # All mount points, if a file is absent. The log omits it.
