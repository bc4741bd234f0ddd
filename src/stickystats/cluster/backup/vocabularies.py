"""The vocabulary files in a coordinator's backup. A site fetches its own again."""

import shutil
from pathlib import Path

from stickystats.cluster.monitoring.status import Node
from stickystats.store.vocabulary.blocks import open_complete_file
from stickystats.store.vocabulary.directory import DIRECTORY_NAME, VocabularyDirectory


def list_vocabulary_members(nodes: list[Node]) -> dict[str, Path]:
    """Return an intact copy of each vocabulary of `nodes`, by its name in the archive."""
    members: dict[str, Path] = {}
    for config in (node.config for node in nodes if node.config.role == "coordinator"):
        directory = VocabularyDirectory(config.data_directory)
        for file in map(directory.get_file, directory.list_digests()):
            name = f"{DIRECTORY_NAME}/{file.digest}"
            if name not in members and not file.list_missing_blocks(includes_names=True):
                members[name] = file.path
    return members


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
