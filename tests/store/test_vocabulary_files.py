"""A replica's copy of a vocabulary is verified before use, and stays out of the log's reserve."""

import os
import shutil
from types import SimpleNamespace

import numpy as np
import pytest

from stickystats.filesystem.reserved_space import RESERVED_SPACE_BYTES
from stickystats.ingest.vocabulary.build import build_vocabulary
from stickystats.query.events.vocabulary import VocabularyUnavailable
from stickystats.store.vocabulary import reader
from stickystats.store.vocabulary.blocks import HEADER_INDEX, open_complete_file
from stickystats.store.vocabulary.directory import VocabularyDirectory
from stickystats.store.vocabulary.layout import ArrayLocation
from stickystats.store.vocabulary.search import find_concepts
from stickystats.store.vocabulary.verified_arrays import PAGE_SIZE_BYTES, VerifiedArray

CODES = [str(code) for code in range(1_000_000, 1_030_000)]


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    directory = tmp_path_factory.mktemp("vocabulary")
    rows = "".join(f"omop,{code},Name {code} {'x' * 40},{CODES[0]}\n" for code in CODES[1:])
    (directory / "codes.csv").write_text(f"system,code,name,parent\nomop,{CODES[0]},Root,\n{rows}")
    build_vocabulary(directory / "codes.csv", directory / "file")
    return open_complete_file(directory / "file")


@pytest.fixture
def directory(tmp_path, source):
    (directory := VocabularyDirectory(tmp_path)).install_file(source)
    return directory


def list_descendants(directory, digest):
    return list(directory.get_vocabulary(digest).iterate_descendants("omop", CODES[:1]))


def copy_missing_blocks(source, target):
    while block_indexes := target.list_missing_blocks(includes_names=True):
        for index in block_indexes:
            target.write_block(index, source.read_block(index), includes_names=True)


def change_code(path):
    with path.open("r+b") as file:
        file.seek(file.read().index(CODES[-1].encode()))
        file.write(b"0")


@pytest.mark.parametrize("is_block_hashed", [False, True])
@pytest.mark.parametrize("damage_file", [change_code, lambda path: os.truncate(path, 20_000)])
def test_damage_is_never_read_and_the_repair_takes_effect(
    source, directory, damage_file, is_block_hashed
):
    file = directory.get_file(source.digest)
    if is_block_hashed:
        assert directory.get_vocabulary(source.digest).find_indexes("omop", CODES[:1]) == [0]
        reader._get_copy(file.path, file.digest)._arrays.clear()
    damage_file(file.path)
    with pytest.raises(VocabularyUnavailable):
        list_descendants(directory, source.digest)
    assert not directory.is_verified(source.digest)
    copy_missing_blocks(source, file)
    assert list_descendants(directory, source.digest) == CODES[1:]


def test_pages_that_were_read_outlive_the_file(source, directory):
    list_descendants(directory, source.digest)
    os.truncate(directory.get_file(source.digest).path, 0)
    assert list_descendants(directory, source.digest) == CODES[1:]


def test_copy_is_dropped_above_its_memory_limit(source, directory, monkeypatch):
    list_descendants(directory, source.digest)
    monkeypatch.setattr(reader, "MAX_COPY_BYTES", PAGE_SIZE_BYTES)
    os.truncate(directory.get_file(source.digest).path, 0)
    with pytest.raises(VocabularyUnavailable):
        list_descendants(directory, source.digest)


def test_appended_bytes_are_ignored(source, directory):
    with (file := directory.get_file(source.digest)).path.open("ab") as stream:
        stream.write(b"appended")
    assert file.list_missing_blocks(includes_names=True) == []
    (concept,) = find_concepts(directory.get_vocabulary(source.digest), CODES[:1], [], "", 1)
    assert concept.name == "Root"


@pytest.mark.parametrize("side", ["left", "right"])
def test_array_equals_numpy_and_reads_only_the_pages_that_it_needs(side):
    generator = np.random.default_rng(1)
    values = np.sort(generator.integers(10**5, 10**6, 600_000)).astype("S7")  # They span pages.
    content, page_indexes = bytes(40) + values.tobytes(), []

    def read_page(index):
        page_indexes.append(index)
        return content[index * PAGE_SIZE_BYTES : (index + 1) * PAGE_SIZE_BYTES]

    def create_array():
        page_indexes.clear()
        return VerifiedArray(ArrayLocation("|S7", len(values), 40), read_page)

    for key in [b"", b"9999999", values[0], values[-1], *generator.choice(values, 20)]:
        keys = np.array([key], "S7")
        assert create_array().searchsorted(keys, side) == values.searchsorted(keys, side)
        assert len(page_indexes) <= 12
    for index in range(2330, 2345):
        assert create_array()[index] == create_array().take(np.array([index]))[0] == values[index]
        assert list(create_array()[index : index + 3]) == list(values[index : index + 3])


def limit_free_space(monkeypatch, directory, usable_bytes):
    """The disk has `usable_bytes` beyond its reserve, less the size of the files in `directory`."""

    def get_usage(_):
        used_bytes = sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())
        free_bytes = RESERVED_SPACE_BYTES + usable_bytes - used_bytes
        return SimpleNamespace(total=1 << 40, free=free_bytes)

    monkeypatch.setattr(shutil, "disk_usage", get_usage)


def test_vocabulary_that_does_not_fit_takes_no_space(source, tmp_path, monkeypatch):
    file, size_bytes = (
        VocabularyDirectory(tmp_path).get_file(source.digest),
        source.path.stat().st_size,
    )
    limit_free_space(monkeypatch, tmp_path, size_bytes - 1)
    with pytest.raises(OSError, match="reserved for the log"):
        copy_missing_blocks(source, file)
    assert file.path.stat().st_size == 0
    limit_free_space(monkeypatch, tmp_path, size_bytes)
    copy_missing_blocks(source, file)
    change_code(file.path)
    copy_missing_blocks(source, file)  # A repair needs no space.
    assert file.path.read_bytes() == source.path.read_bytes()


def test_only_an_idle_incomplete_upload_is_deleted(source, directory):
    file = directory.get_file(source.digest)
    directory.mark_unverified(source.digest)
    directory.delete_if_abandoned(source.digest, True, idle_timeout_s=-1)
    assert directory.is_verified(source.digest)
    file.path.unlink()
    file.write_block(HEADER_INDEX, source.read_block(HEADER_INDEX), includes_names=True)
    directory.mark_unverified(source.digest)
    for idle_timeout_s, is_present in [(3600, True), (-1, False)]:
        directory.delete_if_abandoned(source.digest, True, idle_timeout_s)
        assert file.path.exists() == is_present
