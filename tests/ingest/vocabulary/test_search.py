"""A search equals a scan of every name, however it splits the ranks into windows."""

import csv
import random

import pytest

from stickystats.ingest.vocabulary.build import build_vocabulary
from stickystats.store.vocabulary import search
from stickystats.store.vocabulary.reader import VocabularyFile

WORDS = ["oral", "orally", "tablet", "table", "mg", "acute", "renal", "renin", "left", "rare"]
CONCEPT_COUNT = 5000


@pytest.fixture(scope="module")
def rows():
    generator, weights = random.Random(1), [1 / rank**2 for rank in range(1, len(WORDS) + 1)]
    return [
        (
            str(100_000 + index),
            " ".join(generator.choices(WORDS, weights, k=generator.randint(1, 8))),
            generator.choices(["Drug", "Visit"], [50, 1])[0],
        )
        for index in range(CONCEPT_COUNT)
    ]


@pytest.fixture(scope="module")
def file(tmp_path_factory, rows):
    directory = tmp_path_factory.mktemp("search")
    with (directory / "codes.csv").open("w", newline="") as source:
        writer = csv.writer(source)
        writer.writerow(["system", "code", "name", "domain", "parent"])
        writer.writerows(["omop", *row, ""] for row in rows)
    build_vocabulary(directory / "codes.csv", directory / "vocabulary")
    return VocabularyFile(directory / "vocabulary")


@pytest.mark.parametrize("min_window_postings", [1, 2048])
@pytest.mark.parametrize("call_cost", [0, 10**9])  # Always a binary search if shorter, and never.
def test_search_equals_a_scan(file, rows, monkeypatch, min_window_postings, call_cost):
    monkeypatch.setattr(search, "_MIN_WINDOW_POSTINGS", min_window_postings)
    monkeypatch.setattr(search, "_CALL_COST", call_cost)
    monkeypatch.setattr(search, "_RANKS_PER_BLOCK", 100)
    ranked_rows = sorted(rows, key=lambda row: (len(row[1]), row[0]))
    for text in ("oral", "ora", "mg", "tab oral", "ren acute mg", "rare orally", "mg left", "mgs"):
        for domain, limit in (("", 7), ("", 1000), ("Visit", 1000)):
            expected_codes = [
                code
                for code, name, row_domain in ranked_rows
                if domain in ("", row_domain)
                and all(f" {word}" in f" {name}" for word in text.split())
            ]
            concepts = search.search_concepts(file, text, ["omop"], domain, limit)
            assert [concept.code for concept in concepts] == expected_codes[:limit], text
