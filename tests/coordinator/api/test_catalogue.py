import asyncio
from types import SimpleNamespace

import pytest

from stickystats.coordinator import worker
from stickystats.coordinator.api import catalogue
from stickystats.coordinator.api.fairness import AnalystQueues
from stickystats.coordinator.archive import CatalogueEntry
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


class InlinePool:
    async def run_job(self, payload, is_heavy):
        return worker._handle_job(payload)


def scan_catalogue(archive, before, dataset=None, terms=(), limit=50):
    backend = SimpleNamespace(machine=SimpleNamespace(archive=archive))
    handlers = catalogue.CatalogueHandlers(backend, None, InlinePool(), AnalystQueues())
    return asyncio.run(handlers.scan_catalogue("ada", dataset, list(terms), limit, range(before)))


@pytest.mark.parametrize(
    ("size", "options", "step"),
    [
        (0, {}, 1),
        (300, {"limit": 7}, 1),
        (300, {"dataset": "dataset-0"}, 2),
        (9000, {"terms": ["smoker"], "limit": 3}, 1000),
    ],
)
def test_pages_hold_each_match_once(size, options, step):
    numbers, before = [], size
    while before is not None:
        page = scan_catalogue(GeneratedArchive(COMMON), before, **options)
        assert len(page["releases"]) <= options.get("limit", 50)
        numbers += [item["number"] for item in page["releases"]]
        before = page["next"]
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
    limit_bytes = catalogue.MAX_SCANNED_BYTES + catalogue.BATCH_SIZE_BYTES + len(archive.definition)
    assert archive.read_count * len(archive.definition) < limit_bytes
    assert page["next"] == 5_000_000 - archive.read_count
    description = page["releases"][0]["statistics"][0].description
    assert len(description) < 1000 and "smoker" in description and "7777" not in description
