import asyncio
import copy
import sqlite3
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from stickystats.coordinator.api import indexing
from stickystats.coordinator.api.endpoints import catalogue
from stickystats.coordinator.api.fairness import AnalystQueues
from stickystats.coordinator.server import search_index
from stickystats.coordinator.server.search import Search, canonicalize_filter
from stickystats.coordinator.state.archive import CatalogueEntry
from stickystats.query.canonical.form_version import CURRENT_FORM_VERSION
from stickystats.query.schema.model import encode_schema
from stickystats.query.statistics.codec import encode_statistic
from tests.query.canonical.test_normal_form import create_schema, normalize_where
from tests.support.coordinator_log import CoordinatorLog
from tests.support.query import build_definition

COMMON, RARE = build_definition(where="age > 1"), build_definition(where="smoker")


class GeneratedArchive:
    """Every 1,000th entry matches "smoker", and every 7th is a charge with no release."""

    def __init__(self, definition):
        self.definition = definition
        self.read_count = 0

    def get_catalogue_entry(self, number):
        self.read_count += 1
        release_id = number.to_bytes(32) if number % 7 else None
        definition = self.definition if number % 1000 else RARE
        return CatalogueEntry(release_id, f"dataset-{number % 2}", bytes(32), (definition,))

    def get_catalogue_digest(self, number):
        return b""


class InlinePool:
    async def run_job(self, job, is_heavy):
        return job()


def create_index(archive, directory=Path(), indexed_count=0):
    async def wait_for_read_barrier():
        pass

    async def index_entries():
        if indexed_count:
            await index._load_size()
        while await index.index_next_batch():
            pass

    machine = SimpleNamespace(archive=archive, state=SimpleNamespace(catalogue_size=indexed_count))
    backend = SimpleNamespace(machine=machine, wait_for_read_barrier=wait_for_read_barrier)
    index = indexing.CatalogueIndex(backend, InlinePool(), directory)
    asyncio.run(index_entries())
    return index


def scan_catalogue(archive, before, dataset=None, terms=(), limit=50, index=None, filters=()):
    backend = SimpleNamespace(machine=SimpleNamespace(archive=archive))
    index = index or create_index(archive)
    handlers = catalogue.CatalogueHandlers(backend, None, AnalystQueues(InlinePool()), index)
    return asyncio.run(
        handlers.scan_catalogue("ada", dataset, Search(tuple(terms), filters), limit, range(before))
    )


def list_matches(before, **options):
    numbers = []
    while before is not None:
        page = scan_catalogue(GeneratedArchive(COMMON), before, **options)
        assert len(page["releases"]) <= options.get("limit", 50)
        numbers += [item["number"] for item in page["releases"]]
        before = page["next"]
    return numbers


@pytest.mark.parametrize("indexed_fraction", [0, 0.5, 1])
@pytest.mark.parametrize(
    ("size", "options", "step"),
    [
        (0, {}, 1),
        (300, {"limit": 7}, 1),
        (300, {"dataset": "dataset-0"}, 2),
        (9000, {"terms": ["smoker"], "limit": 3}, 1000),
    ],
)
def test_pages_hold_each_match_once(size, options, step, indexed_fraction, tmp_path, monkeypatch):
    monkeypatch.setattr(search_index, "MAX_SEARCHED_BYTES", 20_000)
    index = create_index(GeneratedArchive(COMMON), tmp_path, int(size * indexed_fraction))
    numbers = list_matches(size, index=index, **options)
    assert numbers == [number for number in reversed(range(0, size, step)) if number % 7]


def test_search_of_millions_reads_a_bounded_number_of_entries():
    archive = GeneratedArchive(COMMON)
    page = scan_catalogue(archive, 5_000_000, terms=["absent"])
    assert page == {"releases": [], "next": 5_000_000 - catalogue.MAX_SCANNED_ENTRIES}
    assert archive.read_count == catalogue.MAX_SCANNED_ENTRIES


def test_large_definitions_end_the_scan_early_and_are_abridged():
    axis = {"column": "age", "edges": list(range(15_000))}
    archive = GeneratedArchive(build_definition(kind="histogram", by=[axis], where="NOT smoker"))
    page = scan_catalogue(archive, 5_000_000, terms=["7777"])
    limit_bytes = catalogue.MAX_SCANNED_BYTES + indexing.BATCH_SIZE_BYTES + len(archive.definition)
    assert archive.read_count * len(archive.definition) < limit_bytes
    assert page["next"] == 5_000_000 - archive.read_count
    description = page["releases"][0]["statistics"][0].description
    assert len(description) < 1000 and "smoker" in description and "7777" not in description


def test_indexed_search_reads_only_its_matches(tmp_path):
    index, archive = (
        create_index(GeneratedArchive(COMMON), tmp_path, 3200),
        GeneratedArchive(COMMON),
    )
    page = scan_catalogue(archive, 3200, terms=["smoker"], index=index)
    assert [item["number"] for item in page["releases"]] == [3000, 2000, 1000]
    assert (page["next"], archive.read_count) == (None, 3)


@pytest.mark.parametrize(
    "statement",
    [
        "DELETE FROM segments WHERE first = 1920",
        "DELETE FROM segments WHERE first = 0",
        "UPDATE segments SET text = substr(text, 1, 40) WHERE first = 896",
        "DROP TABLE segments",
    ],
)
def test_damaged_index_hides_no_match(statement, tmp_path):
    index = create_index(GeneratedArchive(COMMON), tmp_path, 3200)
    with closing(sqlite3.connect(tmp_path / search_index.INDEX_NAME)) as connection, connection:
        connection.execute(statement)
    assert list_matches(3200, terms=["smoker"], index=index) == [3000, 2000, 1000]
    assert not index.covers(1)


def test_index_of_another_history_is_rejected(tmp_path):
    create_index(GeneratedArchive(COMMON), tmp_path, 256)
    with pytest.raises(search_index.DamagedIndex, match="another history"):
        asyncio.run(create_index(GeneratedArchive(COMMON), tmp_path)._load_size())


def test_index_is_rejected_although_its_last_entry_is_equal(tmp_path):
    class ReorderedArchive(GeneratedArchive):
        def get_catalogue_entry(self, number):
            return super().get_catalogue_entry({1: 2, 2: 1}.get(number, number))

    create_index(GeneratedArchive(COMMON), tmp_path, 256)
    assert create_index(GeneratedArchive(COMMON), tmp_path, 256).covers(256)
    with pytest.raises(search_index.DamagedIndex, match="another history"):
        create_index(ReorderedArchive(COMMON), tmp_path, 256)


def publish_counts(numbers):
    log = CoordinatorLog()
    for number in numbers:
        log.publish_release(log.admit_count({"rho": str(number + 1)}).release_id)
    return log.machine.archive


def test_last_segment_verifies_an_index_whose_entries_have_digests(tmp_path):
    archive = publish_counts(range(384))
    create_index(archive, tmp_path, 384)
    archive.get_catalogue_entry = Mock(wraps=archive.get_catalogue_entry)
    assert create_index(archive, tmp_path, 384).covers(384)
    assert archive.get_catalogue_entry.call_count == indexing.BATCH_SIZE
    with pytest.raises(search_index.DamagedIndex, match="another history"):
        create_index(publish_counts([1, 0, *range(2, 384)]), tmp_path, 384)


def test_index_is_unused_after_a_state_transfer_until_it_is_verified(tmp_path):
    index = create_index(GeneratedArchive(COMMON), tmp_path, 256)
    index._backend.machine = copy.copy(index._backend.machine)
    assert not index.covers(256)
    asyncio.run(index._load_size())
    assert index.covers(256)


@pytest.mark.parametrize("indexed_count", [0, indexing.BATCH_SIZE])
@pytest.mark.parametrize(
    ("dataset", "version", "inherited_contexts", "is_match"),
    [
        ("patients", 1, [], True),
        ("patients", 2, [], False),
        ("patients", 2, [(1, 3)], True),
        ("visits", 1, [], False),
    ],
)
def test_filter_is_not_simplified_by_a_narrower_schema(
    dataset, version, inherited_contexts, is_match, indexed_count, tmp_path
):
    """Only in version 1 of `patients` does the searched filter equal `smoker`."""
    schema = create_schema(("f", "m", "x"))
    schemas = [replace(schema, dataset="visits"), schema, create_schema()]
    pairs = [(encode_schema(item), CURRENT_FORM_VERSION) for item in schemas]
    filters = canonicalize_filter("smoker AND sex IN ('f', 'm')", pairs)
    entry = CatalogueEntry(b"id", dataset, b"", (encode_statistic(normalize_where("smoker")),))
    archive = SimpleNamespace(
        get_catalogue_entry=lambda _: entry,
        get_catalogue_digest=lambda _: b"",
        get_network=lambda _: SimpleNamespace(record=SimpleNamespace(schema_version=version)),
        list_inherited_contexts=lambda _: inherited_contexts,
    )
    index = create_index(archive, tmp_path, indexed_count)
    assert index.size == indexed_count
    assert bool(scan_catalogue(archive, 1, index=index, filters=filters)["releases"]) == is_match
