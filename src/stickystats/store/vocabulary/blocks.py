"""Reads, verifies and writes a vocabulary file block by block."""

import io
import os
from contextlib import suppress
from pathlib import Path

from stickystats.store.disk_space import check_free_space, extend_file
from stickystats.store.vocabulary.layout import (
    BLOCK_SIZE_BYTES,
    Header,
    InvalidVocabulary,
    read_header,
)

HEADER_INDEX = -1  # In place of a block's index.


class BlockFile:
    """A copy of the vocabulary `digest`, which may be absent, incomplete or damaged.

    Only bytes that match the digest are read or written. So a transfer resumes where it stopped,
    and a repair is safe while other processes read the file.
    """

    def __init__(self, path: Path, digest: str) -> None:
        self.path = path
        self.digest = digest
        self._header: Header | None = None

    @property
    def link_path(self) -> Path:
        """See `directory`."""
        return self.path.with_name(f"{self.digest}.verified")

    def read_block(self, block_index: int) -> bytes:
        """Return no bytes if the block is missing or damaged."""
        with suppress(OSError, InvalidVocabulary), self.path.open("rb") as file:
            if block_index == HEADER_INDEX:
                return self._accept_header(read_header(file)).encoded
            header = self.get_header()
            if 0 <= block_index < header.count_blocks(includes_names=True):
                offset = file.seek(header.get_block_offset(block_index))
                remaining_bytes = header.get_file_size_bytes(includes_names=True) - offset
                block = file.read(min(BLOCK_SIZE_BYTES, remaining_bytes))
                if header.matches_block(block_index, block):
                    return block
        return b""

    def write_block(self, block_index: int, block: bytes, includes_names: bool) -> None:
        """The header comes first. Raises InvalidVocabulary if `block` is not the expected one.

        Raises OSError, and writes nothing, unless the whole file fits beside the log's reserve.
        """
        if block_index == HEADER_INDEX:
            offset, block = 0, self._accept_header(read_header(io.BytesIO(block))).encoded
        elif self.get_header().matches_block(block_index, block):
            offset = self.get_header().get_block_offset(block_index)
        else:
            raise InvalidVocabulary(f"block {block_index} does not match digest {self.digest}")
        self.path.parent.mkdir(mode=0o700, exist_ok=True)
        with open(os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            size_bytes = self.get_header().get_file_size_bytes(includes_names)
            _allocate_file(file.fileno(), self.path.parent, size_bytes)
            file.seek(offset)
            file.write(block)
            file.flush()
            os.fdatasync(file)  # Syncing a gigabyte at once would delay the log's syncs.

    def list_missing_blocks(self, includes_names: bool) -> list[int]:
        """Read the whole file. Without a valid header, return only HEADER_INDEX."""
        if not self.read_block(HEADER_INDEX):
            return [HEADER_INDEX]
        block_count = self.get_header().count_blocks(includes_names)
        return [index for index in range(block_count) if not self.read_block(index)]

    def get_header(self) -> Header:
        """Raises InvalidVocabulary or OSError."""
        if self._header is not None:
            return self._header
        with self.path.open("rb") as file:
            return self._accept_header(read_header(file))

    def _accept_header(self, header: Header) -> Header:
        if header.digest != self.digest:
            raise InvalidVocabulary(f"the header does not match digest {self.digest}")
        self._header = header
        return header


def _allocate_file(descriptor: int, directory: Path, size_bytes: int) -> None:
    """It extends in steps, because other replicas on this disk may be doing the same."""
    if (start_bytes := os.fstat(descriptor).st_size) >= size_bytes:
        return
    check_free_space(directory, size_bytes - start_bytes)
    try:
        for end_bytes in range(start_bytes, size_bytes, BLOCK_SIZE_BYTES):
            extend_file(descriptor, directory, min(end_bytes + BLOCK_SIZE_BYTES, size_bytes))
    except OSError:
        os.ftruncate(descriptor, start_bytes)
        raise


def open_complete_file(path: Path) -> BlockFile:
    """Verify a user's file. Raises InvalidVocabulary or OSError."""
    try:
        with path.open("rb") as stream:
            file = BlockFile(path, read_header(stream).digest)
    except InvalidVocabulary as error:
        raise InvalidVocabulary(f"{path}: {error}") from None
    if file.list_missing_blocks(includes_names=True):
        raise InvalidVocabulary(f"{path} is incomplete or damaged; copy or build it again")
    return file
