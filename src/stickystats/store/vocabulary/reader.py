"""Look-ups in a vocabulary file."""

from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from functools import cached_property, lru_cache
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

from stickystats.query.errors import InvalidRequest
from stickystats.query.events.vocabulary import VocabularyUnavailable
from stickystats.store.vocabulary.blocks import BlockFile
from stickystats.store.vocabulary.layout import ConceptKind, Header, InvalidVocabulary, read_header
from stickystats.store.vocabulary.verified_arrays import PageReader, VerifiedArray

Indexes = npt.NDArray[np.uint32]

MAX_COPY_BYTES = 128 << 20  # Per process and vocabulary, between look-ups.
_CODES_PER_CHUNK = 4096


class _Copy:
    """What one process has read of a file. It matches the digest, whatever the file becomes."""

    def __init__(self, path: Path, digest: str) -> None:
        self._file = BlockFile(path, digest)
        self._arrays: dict[str, VerifiedArray] = {}
        self._size_bytes = 0
        with self._detect_damage():
            self.pages = PageReader(self._file)

    def get_array(self, name: str) -> VerifiedArray:
        if (array := self._arrays.get(name)) is None:
            location = self.pages.header.contents.arrays[name]
            array = self._arrays[name] = VerifiedArray(location, self._read_page)
        return array

    def limit_memory(self) -> None:
        """A look-up in progress keeps its arrays."""
        if self._size_bytes > MAX_COPY_BYTES:
            self._arrays, self._size_bytes = {}, 0

    def _read_page(self, page_index: int) -> bytes:
        with self._detect_damage():
            page = self.pages.read_page(page_index)
        self._size_bytes += len(page)
        return page

    @contextmanager
    def _detect_damage(self) -> Iterator[None]:
        try:
            yield
        except (OSError, InvalidVocabulary) as error:
            with suppress(OSError):
                self._file.link_path.unlink()  # The replica then checks and repairs the file.
            raise VocabularyUnavailable(
                f"vocabulary {self._file.digest[:12]} is not on this replica yet"
            ) from error


_get_copy = lru_cache(maxsize=16)(_Copy)


class VocabularyFile:
    """Implements `Vocabulary`. A look-up raises VocabularyUnavailable for missing or damaged bytes.

    A list per concept, such as `descendants` or the bytes of `names`, is stored as two arrays: the
    concatenated values, and NAME.offsets.
    """

    def __init__(self, path: Path, digest: str | None = None) -> None:
        """Without a `digest`, it reads the file's own."""
        if digest is None:
            with path.open("rb") as file:
                digest = read_header(file).digest
        self._path, self._digest = path, digest

    @cached_property
    def _copy(self) -> _Copy:
        (copy := _get_copy(self._path, self._digest)).limit_memory()
        return copy

    @property
    def header(self) -> Header:
        return self._copy.pages.header

    def get_array(self, name: str) -> VerifiedArray:
        return self._copy.get_array(name)

    def get_bounds(self, name: str, index: int) -> range:
        return range(*self.get_array(f"{name}.offsets")[index : index + 2].tolist())

    def get_list(self, name: str, index: int) -> npt.NDArray[Any]:
        bounds = self.get_bounds(name, index)
        values: npt.NDArray[Any] = self.get_array(name)[bounds.start : bounds.stop]
        return values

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
        fitting = [
            code for code in map(str.encode, codes) if len(code) <= dictionary.dtype.itemsize
        ]
        keys = np.array(fitting, dictionary.dtype)
        positions = dictionary.searchsorted(keys)
        positions = positions[dictionary.take(positions.clip(max=len(dictionary) - 1)) == keys]
        indexes: list[int] = (positions + self.header.contents.first_indexes[system]).tolist()
        return indexes

    def has_system(self, system: str) -> bool:
        return system in self.header.contents.first_indexes

    def get_domain(self, system: str, code: str) -> str | None:
        indexes = self.find_indexes(system, [code])
        return self.get_kind(indexes[0]).domain if indexes else None

    def iterate_codes(self, system: str, prefix: str) -> Iterator[str]:
        dictionary, key = self.get_array(f"codes.{system}"), prefix.encode()
        if len(key) > dictionary.dtype.itemsize:
            return iter(())
        keys = np.array([key, key.ljust(dictionary.dtype.itemsize, b"\xff")], dictionary.dtype)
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
        starts, ends = offsets.take(indexes), offsets.take(indexes + 1)
        has_values = starts < ends
        is_related = np.zeros(len(dictionary), np.bool_)
        for start, end in zip(starts[has_values].tolist(), ends[has_values].tolist(), strict=True):
            for chunk_start in range(start, end, _CODES_PER_CHUNK):
                chunk = values[chunk_start : min(chunk_start + _CODES_PER_CHUNK, end)] - first_index
                positions = chunk[~is_related[chunk]]
                is_related[positions] = True
                yield from map(bytes.decode, dictionary.take(positions).tolist())
