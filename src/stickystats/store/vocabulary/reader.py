"""Look-ups in a memory-mapped vocabulary file."""

import mmap
from collections.abc import Collection, Iterator
from functools import cached_property, lru_cache
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

from stickystats.query.errors import InvalidRequest
from stickystats.query.events.vocabulary import VocabularyUnavailable
from stickystats.store.vocabulary.layout import ConceptKind, Header, InvalidVocabulary, read_header

Indexes = npt.NDArray[np.uint32]

_CODES_PER_CHUNK = 4096


@lru_cache(maxsize=16)
def _map_file(path: Path, inode: int) -> tuple[Header, mmap.mmap]:
    """`inode` keeps a replaced file from matching the cached mapping."""
    with path.open("rb") as file:
        return read_header(file), mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)


class VocabularyFile:
    """Implements `Vocabulary`. The first look-up opens the file, or raises VocabularyUnavailable.

    A list per concept, such as `descendants` or the bytes of `names`, is stored as two arrays: the
    concatenated values, and NAME.offsets.
    """

    def __init__(self, path: Path) -> None:
        self._path = path

    @cached_property
    def _content(self) -> tuple[Header, mmap.mmap]:
        try:
            return _map_file(self._path, self._path.stat().st_ino)
        except (OSError, InvalidVocabulary) as error:
            raise VocabularyUnavailable(
                f"vocabulary {self._path.name[:12]} is not on this replica yet"
            ) from error

    @property
    def header(self) -> Header:
        return self._content[0]

    def get_array(self, name: str) -> npt.NDArray[Any]:
        header, mapping = self._content
        location = header.contents.arrays[name]
        offset = len(header.encoded) + location.offset
        return np.frombuffer(mapping, location.dtype, location.count, offset)

    def get_list(self, name: str, index: int) -> npt.NDArray[Any]:
        start, end = self.get_array(f"{name}.offsets")[index : index + 2]
        return self.get_array(name)[start:end]

    def get_kind(self, index: int) -> ConceptKind:
        return self.header.contents.kinds[int(self.get_array("kinds")[index])]

    def get_code(self, index: int) -> str:
        system = self.get_kind(index).system
        position = index - self.header.contents.first_indexes[system]
        return bytes(self.get_array(f"codes.{system}")[position]).decode()

    def find_indexes(self, system: str, codes: Collection[str]) -> list[int]:
        """Return the indexes of those of `codes` that are known, in their order."""
        if not self.has_system(system):
            return []
        dictionary = self.get_array(f"codes.{system}")
        # With a wider dtype, NumPy would convert the whole dictionary.
        fitting = [code for code in map(str.encode, codes) if len(code) <= dictionary.itemsize]
        keys = np.array(fitting, dictionary.dtype)
        positions = dictionary.searchsorted(keys)
        positions = positions[dictionary.take(positions, mode="clip") == keys]
        indexes: list[int] = (positions + self.header.contents.first_indexes[system]).tolist()
        return indexes

    def has_system(self, system: str) -> bool:
        return system in self.header.contents.first_indexes

    def get_domain(self, system: str, code: str) -> str | None:
        indexes = self.find_indexes(system, [code])
        return self.get_kind(indexes[0]).domain if indexes else None

    def iterate_codes(self, system: str, prefix: str) -> Iterator[str]:
        dictionary, key = self.get_array(f"codes.{system}"), prefix.encode()
        if len(key) > dictionary.itemsize:
            return iter(())
        keys = np.array([key, key.ljust(dictionary.itemsize, b"\xff")], dictionary.dtype)
        start, end = dictionary.searchsorted(keys)[0], dictionary.searchsorted(keys, "right")[1]
        return map(bytes.decode, dictionary[start:end])

    def iterate_descendants(self, system: str, codes: Collection[str]) -> Iterator[str]:
        return self._iterate_related_codes("descendants", system, codes)

    def iterate_source_codes(self, system: str, codes: Collection[str]) -> Iterator[str]:
        if not self.header.contents.has_mappings:
            raise InvalidRequest(
                "`mapped` needs a vocabulary that was built with the table concept_relationship"
            )
        return self._iterate_related_codes("mapped_from", system, codes)

    def _iterate_related_codes(
        self, relation: str, system: str, codes: Collection[str]
    ) -> Iterator[str]:
        """Yield each code once, so that nested ancestors count once towards a request's limit."""
        dictionary = self.get_array(f"codes.{system}")
        first_index = self.header.contents.first_indexes[system]
        values, offsets = self.get_array(relation), self.get_array(f"{relation}.offsets")
        indexes = np.array(self.find_indexes(system, codes), np.int64)
        starts, ends = offsets[indexes], offsets[indexes + 1]
        has_values = starts < ends
        is_related = np.zeros(len(dictionary), np.bool_)
        for start, end in zip(starts[has_values].tolist(), ends[has_values].tolist(), strict=True):
            for chunk_start in range(start, end, _CODES_PER_CHUNK):
                chunk = values[chunk_start : min(chunk_start + _CODES_PER_CHUNK, end)] - first_index
                positions = chunk[~is_related[chunk]]
                is_related[positions] = True
                yield from map(bytes.decode, dictionary[positions].tolist())
