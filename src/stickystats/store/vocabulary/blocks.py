"""Reads, verifies and writes a vocabulary file block by block."""

import io
import os
from contextlib import suppress
from pathlib import Path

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
    and a repair is safe while other processes have the file mapped.
    """

    def __init__(self, path: Path, digest: str) -> None:
        self.path = path
        self.digest = digest
        self._header: Header | None = None

    def read_block(self, block_index: int) -> bytes:
        """Return no bytes if the block is missing or damaged."""
        with suppress(OSError, InvalidVocabulary), self.path.open("rb") as file:
            if block_index == HEADER_INDEX:
                return self._accept_header(read_header(file)).encoded
            header = self._get_header()
            if 0 <= block_index < header.count_blocks(includes_names=True):
                file.seek(header.get_block_offset(block_index))
                if header.matches_block(block_index, block := file.read(BLOCK_SIZE_BYTES)):
                    return block
        return b""

    def write_block(self, block_index: int, block: bytes) -> None:
        """The header comes first. Raises InvalidVocabulary if `block` is not the expected one."""
        if block_index == HEADER_INDEX:
            offset, block = 0, self._accept_header(read_header(io.BytesIO(block))).encoded
        elif self._get_header().matches_block(block_index, block):
            offset = self._get_header().get_block_offset(block_index)
        else:
            raise InvalidVocabulary(f"block {block_index} does not match digest {self.digest}")
        self.path.parent.mkdir(mode=0o700, exist_ok=True)
        with open(os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            file.seek(offset)
            file.write(block)
            file.flush()
            os.fdatasync(file)  # Syncing a gigabyte at once would delay the log's syncs.

    def list_missing_blocks(self, includes_names: bool) -> list[int]:
        """Read the whole file. Without a valid header, return only HEADER_INDEX."""
        if not self.read_block(HEADER_INDEX):
            return [HEADER_INDEX]
        block_count = self._get_header().count_blocks(includes_names)
        return [index for index in range(block_count) if not self.read_block(index)]

    def _get_header(self) -> Header:
        if self._header is not None:
            return self._header
        with self.path.open("rb") as file:
            return self._accept_header(read_header(file))

    def _accept_header(self, header: Header) -> Header:
        if header.digest != self.digest:
            raise InvalidVocabulary(f"the header does not match digest {self.digest}")
        self._header = header
        return header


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
