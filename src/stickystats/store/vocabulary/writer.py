"""Writes arrays in the format of `layout`."""

import hashlib
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, BinaryIO

import numpy.typing as npt

from stickystats.store.vocabulary.layout import (
    ALIGNMENT_BYTES,
    BLOCK_SIZE_BYTES,
    MAX_HEADER_BYTES,
    ArrayLocation,
    ConceptKind,
    Contents,
    Header,
    InvalidVocabulary,
    encode_header,
)

Arrays = Mapping[str, npt.NDArray[Any]]


def write_vocabulary(
    file: BinaryIO,
    first_indexes: dict[str, int],
    kinds: list[ConceptKind],
    has_mappings: bool,
    expansion_arrays: Arrays,
    search_arrays: Arrays,
) -> Header:
    arrays = {**expansion_arrays, **search_arrays}
    locations, offset = {}, 0
    for name, array in arrays.items():
        locations[name] = ArrayLocation(array.dtype.str, len(array), offset)
        offset += array.nbytes + -array.nbytes % ALIGNMENT_BYTES
    expansion_block_count = -(-locations[next(iter(search_arrays))].offset // BLOCK_SIZE_BYTES)
    hashes = [hashlib.sha256(block).digest() for block in _iterate_blocks(arrays.values())]
    header = encode_header(
        Contents(first_indexes, kinds, has_mappings, locations, expansion_block_count, hashes)
    )
    if len(header.encoded) > MAX_HEADER_BYTES:
        raise InvalidVocabulary(f"the domains and classes exceed {MAX_HEADER_BYTES:,} bytes")
    file.write(header.encoded)
    file.writelines(_iterate_blocks(arrays.values()))
    return header


def _iterate_blocks(arrays: Iterable[npt.NDArray[Any]]) -> Iterator[bytearray]:
    block = bytearray()
    for array in arrays:
        for remainder in (
            array.view("u1").data,
            memoryview(bytes(-array.nbytes % ALIGNMENT_BYTES)),
        ):
            while remainder:
                free_bytes = BLOCK_SIZE_BYTES - len(block)
                block += remainder[:free_bytes]
                remainder = remainder[free_bytes:]
                if len(block) == BLOCK_SIZE_BYTES:
                    yield block
                    block = bytearray()
    if block:
        yield block
