"""A replica's vocabulary files.

A file is named by its digest. Look-ups open it through a symbolic link, DIGEST.verified, which
exists only while the latest check has found every block intact.
"""

import shutil
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from stickystats.filesystem.durability import sync_path
from stickystats.store.vocabulary.blocks import BlockFile
from stickystats.store.vocabulary.reader import VocabularyFile

DIRECTORY_NAME = "vocabularies"


@dataclass(frozen=True)
class VocabularyDirectory:
    """It holds only a path, so it and its bound methods can be sent to a worker process."""

    data_directory: Path

    def get_vocabulary(self, digest: str | None) -> VocabularyFile | None:
        """Implements `VocabularySource`. It does no I/O, and a process maps each file once."""
        return VocabularyFile(self._get_link_path(digest)) if digest else None

    def get_file(self, digest: str) -> BlockFile:
        return BlockFile(self.data_directory / DIRECTORY_NAME / digest, digest)

    def list_digests(self) -> list[str]:
        paths = (self.data_directory / DIRECTORY_NAME).glob("[0-9a-f]" * 64)
        return sorted(path.name for path in paths)

    def is_verified(self, digest: str) -> bool:
        with suppress(OSError):
            return self._get_link_path(digest).exists()
        return False

    def mark_verified(self, digest: str) -> None:
        with suppress(FileExistsError):
            self._get_link_path(digest).symlink_to(digest)
            sync_path(self.data_directory / DIRECTORY_NAME)
            sync_path(self.data_directory)

    def mark_unverified(self, digest: str) -> None:
        self._get_link_path(digest).unlink(missing_ok=True)

    def install_file(self, source: BlockFile) -> None:
        """Copy the result of `open_complete_file` to a replica that is not running."""
        path = self.get_file(source.digest).path
        for directory in (self.data_directory, path.parent):
            directory.mkdir(mode=0o700, exist_ok=True)
        path.touch(mode=0o600)
        sync_path(shutil.copyfile(source.path, path))
        self.mark_verified(source.digest)

    def _get_link_path(self, digest: str) -> Path:
        return self.data_directory / DIRECTORY_NAME / f"{digest}.verified"
