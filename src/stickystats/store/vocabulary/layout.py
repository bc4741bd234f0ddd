"""The format of a vocabulary file: a preamble, a JSON header, and a body of aligned arrays.

A vocabulary's digest is the SHA-256 of its preamble and header, which has that of each block of
the body. So each block can be verified by itself. The arrays that an expansion reads come first,
and a site stores only those blocks.

A concept's index is its position in the order of (system, code).
"""

import hashlib
import struct
from typing import BinaryIO, NamedTuple

import msgspec
import numpy as np

MAGIC = b"stickyvocab\n"
VOCABULARY_FORMAT = 1
BLOCK_SIZE_BYTES = 1 << 20
MAX_HEADER_BYTES = 8 << 20
ALIGNMENT_BYTES = 8

_PREAMBLE = struct.Struct("<12sIQ")  # MAGIC, the format, and the size of the JSON.


class InvalidVocabulary(ValueError):
    """A file is not a vocabulary, or is damaged."""


class ConceptKind(msgspec.Struct, frozen=True, array_like=True):
    """The attributes that many concepts share. A text is empty if the source has none."""

    system: str
    domain: str
    source_vocabulary: str
    concept_class: str
    is_standard: bool
    is_valid: bool


class ArrayLocation(msgspec.Struct, frozen=True, array_like=True):
    dtype: str
    count: int
    offset: int  # In the body.


class Contents(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    first_indexes: dict[str, int]  # By system, ascending.
    kinds: list[ConceptKind]
    has_mappings: bool  # Whether the source had a table of them.
    arrays: dict[str, ArrayLocation]
    expansion_block_count: int
    block_hashes: list[bytes]


class Header(NamedTuple):
    encoded: bytes  # The file up to its body.
    contents: Contents

    @property
    def digest(self) -> str:
        return hashlib.sha256(self.encoded).hexdigest()

    def count_blocks(self, includes_names: bool) -> int:
        contents = self.contents
        return len(contents.block_hashes) if includes_names else contents.expansion_block_count

    def get_block_offset(self, block_index: int) -> int:
        return len(self.encoded) + block_index * BLOCK_SIZE_BYTES

    def get_file_size_bytes(self, includes_names: bool) -> int:
        last_array = max(self.contents.arrays.values(), key=lambda it: (it.offset, it.count))
        body_bytes = last_array.offset + last_array.count * np.dtype(last_array.dtype).itemsize
        file_bytes = len(self.encoded) + body_bytes + -body_bytes % ALIGNMENT_BYTES
        return min(file_bytes, self.get_block_offset(self.count_blocks(includes_names)))

    def matches_block(self, block_index: int, block: bytes) -> bool:
        return hashlib.sha256(block).digest() == self.contents.block_hashes[block_index]


def encode_header(contents: Contents) -> Header:
    text = msgspec.json.encode(contents)
    text += b" " * (-len(text) % ALIGNMENT_BYTES)
    return Header(_PREAMBLE.pack(MAGIC, VOCABULARY_FORMAT, len(text)) + text, contents)


def read_header(file: BinaryIO) -> Header:
    """Read from the start of `file` up to its body. Raises InvalidVocabulary."""
    preamble = file.read(_PREAMBLE.size)
    if len(preamble) < _PREAMBLE.size or not preamble.startswith(MAGIC):
        raise InvalidVocabulary("not a vocabulary file; create one with `vocabulary build`")
    _, file_format, size_bytes = _PREAMBLE.unpack(preamble)
    if file_format != VOCABULARY_FORMAT:
        raise InvalidVocabulary(
            f"the vocabulary has format {file_format}, and this version of stickystats reads "
            f"format {VOCABULARY_FORMAT}"
        )
    text = file.read(min(size_bytes, MAX_HEADER_BYTES))
    try:
        return Header(preamble + text, msgspec.json.decode(text, type=Contents))
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidVocabulary(f"the vocabulary's header is damaged: {error}") from None
