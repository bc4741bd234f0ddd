"""The vocabulary files in a coordinator's backup. A site fetches its own again."""

import shutil
import time
from pathlib import Path
from typing import NamedTuple

from stickystats.cluster.monitoring.status import Node, get_member_pid
from stickystats.cluster.processes import POLL_INTERVAL_S
from stickystats.coordinator.state.model import CoordinatorState
from stickystats.coordinator.state.registry.schemas import list_used_schemas
from stickystats.store.vocabulary.blocks import BlockFile, open_complete_file
from stickystats.store.vocabulary.directory import DIRECTORY_NAME, VocabularyDirectory
from stickystats.vocabulary_sync import get_pinned_digest

REPAIR_TIMEOUT_S = 15.0


def list_vocabulary_members(nodes: list[Node]) -> dict[str, Path]:
    """Return an intact copy of each vocabulary of `nodes`, by its name in the archive."""
    members: dict[str, Path] = {}
    for node in (node for node in nodes if node.config.role == "coordinator"):
        directory = VocabularyDirectory(node.config.data_directory)
        for file in map(directory.get_file, directory.list_digests()):
            name = f"{DIRECTORY_NAME}/{file.digest}"
            if name not in members and _verify_or_repair(directory, file, get_member_pid(node)):
                members[name] = file.path
    return members


def _verify_or_repair(directory: VocabularyDirectory, file: BlockFile, pid: int | None) -> bool:
    """Return whether `file` is intact. A running replica gets time to repair new damage."""
    if not file.list_missing_blocks(includes_names=True):
        return True
    if pid is None or not directory.is_verified(file.digest):
        return False
    directory.mark_unverified(file.digest)
    deadline_s = time.monotonic() + REPAIR_TIMEOUT_S
    while not directory.is_verified(file.digest) and time.monotonic() < deadline_s:
        time.sleep(POLL_INTERVAL_S)
    return directory.is_verified(file.digest)


class MissingVocabularies(NamedTuple):
    pinned_digests: frozenset[str] = frozenset()  # Of any schema version.
    description: str = ""  # Of those in use, without which the backup is incomplete.


def find_missing_vocabularies(
    extracted_directory: Path, state: CoordinatorState
) -> MissingVocabularies:
    """Return the vocabularies that `state` pins and the extracted backup lacks."""
    schemas = (schema for dataset in state.datasets.values() for schema in dataset.schemas)
    digests = frozenset(filter(None, map(get_pinned_digest, schemas))).difference(
        VocabularyDirectory(extracted_directory).list_digests()
    )
    used_digests = digests.intersection(map(get_pinned_digest, list_used_schemas(state)))
    names = [f"vocabulary {digest[:12]}" for digest in sorted(used_digests)]
    return MissingVocabularies(digests, ", ".join(names))


def is_vocabulary_member(name: str) -> bool:
    return Path(name).parent == Path(DIRECTORY_NAME)


def restore_vocabularies(extracted_directory: Path, nodes: list[Node]) -> None:
    """Verify the extracted files, and move them to each of `nodes`. Raises InvalidVocabulary."""
    extracted = VocabularyDirectory(extracted_directory)
    for digest in extracted.list_digests():
        file = open_complete_file(extracted.get_file(digest).path)
        for node in nodes:
            VocabularyDirectory(node.config.data_directory).install_file(file)
    shutil.rmtree(extracted_directory / DIRECTORY_NAME, ignore_errors=True)
