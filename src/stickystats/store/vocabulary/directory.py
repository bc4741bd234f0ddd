"""A replica's vocabulary files, by digest."""

from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path

from stickystats.store.vocabulary.reader import VocabularyFile

DIRECTORY_NAME = "vocabularies"

_get_cached_file = lru_cache(maxsize=16)(VocabularyFile)


@dataclass(frozen=True)
class VocabularyDirectory:
    """It holds only a path, so it and its bound methods can be sent to a worker process."""

    data_directory: Path

    def get_verified_path(self, digest: str) -> Path:
        return self.data_directory / DIRECTORY_NAME / f"{digest}.verified"

    def get_vocabulary(self, digest: str | None) -> VocabularyFile | None:
        """Implements `VocabularySource`. It does no I/O, and a process maps each file once."""
        return _get_cached_file(self.get_verified_path(digest)) if digest else None
