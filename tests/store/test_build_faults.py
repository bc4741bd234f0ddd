"""A load on a full or faulty disk fails, and leaves no store."""

import shutil
from types import SimpleNamespace

import pytest

from stickystats.query.schema.model import parse_schema
from stickystats.store import manifest
from stickystats.store.options import LoadError
from tests.store.test_snapshot import flip_bit
from tests.support.ages import SCHEMA_TEXT, write_rows
from tests.support.stores import build_store


def load_rows(directory, on_progress=None):
    source = write_rows(directory / "rows.csv", 5000)
    return build_store(parse_schema(SCHEMA_TEXT), [source], directory / "store", None, on_progress)


@pytest.mark.parametrize("stage", ["start", "write"])
def test_load_leaves_the_space_that_is_reserved_for_the_log(tmp_path, monkeypatch, stage):
    usage = SimpleNamespace(total=1 << 40, free=1 << 40)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    stages = []

    def fill_disk(progress):
        stages.append(progress.stage)
        if progress.stage == stage:
            usage.free = 256 << 20

    fill_disk(SimpleNamespace(stage="start"))
    with pytest.raises(LoadError, match="256 MiB are reserved for the log"):
        load_rows(tmp_path, fill_disk)
    assert ("fingerprint" in stages) == (stage == "write")
    assert [path.name for path in tmp_path.iterdir()] == ["rows.csv"]


def test_damage_to_the_store_before_its_first_hash_fails_the_load(tmp_path, monkeypatch):
    def damage_and_hash(path, hash_file=manifest.hash_file):
        with path.open("r+b") as file:
            file.write(b"damage")
        return hash_file(path)

    monkeypatch.setattr(manifest, "hash_file", damage_and_hash)
    with pytest.raises(LoadError, match="failed verification"):
        load_rows(tmp_path)


def test_damage_to_a_temporary_file_fails_the_load(tmp_path):
    def damage_run(progress):
        if (progress.stage, progress.completed) == ("write", 0):
            flip_bit(next(tmp_path.glob(".load-*/*.arrow")))

    with pytest.raises(LoadError, match="temporary file differs"):
        load_rows(tmp_path, damage_run)
