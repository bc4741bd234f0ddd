"""A replica's vocabulary files.

A file is named by its digest. A symbolic link, DIGEST.verified, exists while the latest check has
found every block intact. Any process that finds damage deletes it, so that the replica repairs it.
"""

import shutil
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from stickystats.filesystem.durability import sync_path
from stickystats.store.disk_space import check_free_space
from stickystats.store.vocabulary.blocks import BlockFile
from stickystats.store.vocabulary.reader import VocabularyFile

DIRECTORY_NAME = "vocabularies"


@dataclass(frozen=True)
class VocabularyDirectory:
    """It holds only a path, so it and its bound methods can be sent to a worker process."""

    data_directory: Path

    def get_vocabulary(self, digest: str | None) -> VocabularyFile | None:
        """Implements `VocabularySource`. It does no I/O."""
        return VocabularyFile(self.get_file(digest).path, digest) if digest else None

    def get_file(self, digest: str) -> BlockFile:
        return BlockFile(self.data_directory / DIRECTORY_NAME / digest, digest)

    def list_digests(self) -> list[str]:
        paths = (self.data_directory / DIRECTORY_NAME).glob("[0-9a-f]" * 64)
        return sorted(path.name for path in paths)

    def is_verified(self, digest: str) -> bool:
        with suppress(OSError):
            return self.get_file(digest).link_path.exists()
        return False

    def mark_verified(self, digest: str) -> None:
        with suppress(FileExistsError):
            self.get_file(digest).link_path.symlink_to(digest)
            sync_path(self.data_directory / DIRECTORY_NAME)
            sync_path(self.data_directory)

    def mark_unverified(self, digest: str) -> None:
        self.get_file(digest).link_path.unlink(missing_ok=True)

    def install_file(self, source: BlockFile) -> None:
        """Copy the result of `open_complete_file` to a replica that is not running."""
        path = self.get_file(source.digest).path
        for directory in (self.data_directory, path.parent):
            directory.mkdir(mode=0o700, exist_ok=True)
        check_free_space(path.parent, source.path.stat().st_size)
        path.touch(mode=0o600)
        sync_path(shutil.copyfile(source.path, path))
        self.mark_verified(source.digest)

    def delete_if_abandoned(self, digest: str, includes_names: bool, idle_timeout_s: float) -> None:
        """Delete an incomplete file that has not been written for `idle_timeout_s`.

        A complete one stays, since the pin of its only copy can return after a rollback.
        """
        file = self.get_file(digest)
        if self.is_verified(digest) or time.time() - file.path.stat().st_mtime < idle_timeout_s:
            return
        if file.list_missing_blocks(includes_names):
            file.path.unlink()
        else:
            self.mark_verified(digest)
