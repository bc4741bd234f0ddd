"""The witness as a file in memory-backed storage."""

import fcntl
import os
from pathlib import Path

MAX_WITNESS_BYTES = 4096


class WitnessFile:
    """Implements `consensus.storage.disk.Witness`.

    `identity` names the disk that the witness describes. A witness left by a copy of the cluster,
    or by an earlier cluster at the same path, has another identity and reads as missing.
    """

    def __init__(self, path: Path, identity: bytes) -> None:
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._identity = identity
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        # The directory is usually shared, and a forged witness would make an old disk trusted.
        owner_id = os.fstat(self._descriptor).st_uid
        if owner_id != os.geteuid():
            self.close()
            raise PermissionError(f"witness {path} belongs to user {owner_id}, not {os.geteuid()}")
        try:
            fcntl.flock(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            self.close()
            raise OSError(f"witness {path} is in use by another copy of this replica") from None

    def read(self) -> bytes | None:
        data = os.pread(self._descriptor, MAX_WITNESS_BYTES, 0)
        return data[len(self._identity) :] if data.startswith(self._identity) else None

    def write(self, data: bytes) -> None:
        if not data:
            os.ftruncate(self._descriptor, 0)
        # Other `data` states its own size, so the tail of a longer previous record is ignored.
        record = self._identity + data
        written_bytes = os.pwrite(self._descriptor, record, 0)
        if written_bytes != len(record):
            raise OSError(f"wrote {written_bytes} of {len(record)} bytes of the witness")

    def close(self) -> None:
        os.close(self._descriptor)
