"""The record of a source file that a site replicates, to detect drift."""

from typing import Literal

import msgspec


class SourceFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A file's absolute path and SHA-256, or a directory in which a new data file is drift."""

    path: str
    size_bytes: int
    digest: bytes
    is_directory: bool = False
    # How a directory's data files are recognised. With "pattern", `path` is a glob pattern.
    # Versions before 0.4.0 bound directories by "suffix", and a file that they skipped is not new.
    # Since 0.6.0 a listing is "complete": a file that a load would refuse is new too.
    listing: Literal["suffix", "content", "complete", "pattern"] = "suffix"
    # Of each file that the load skipped for having a data file's stem: see `compute_file_id`.
    skipped_file_ids: tuple[bytes, ...] = ()
