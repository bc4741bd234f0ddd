"""Builds a generated Athena download, and times searches in it: python -m benchmarks vocabulary"""

import argparse
import multiprocessing
import resource
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from stickystats.ingest.vocabulary.build import build_vocabulary
from stickystats.store.options import LoadOptions
from stickystats.store.vocabulary.reader import VocabularyFile
from stickystats.store.vocabulary.search import find_concepts, search_concepts
from stickystats.store.vocabulary.words import split_words

CHILD_COUNT = 7  # Per concept. At 10 million concepts, each then has about 8 ancestors.
CHUNK_ROW_COUNT = 500_000
LEXICON_SIZE = 400_000
MEAN_WORD_COUNT = 9
QUERY_COUNT = 300
RESULT_LIMIT = 60  # The most that the console requests.
SYLLABLES = [first + second for first in "bcdfghlmnprstvz" for second in "aeiou"]
# Domain, vocabulary and share. Half of Athena's concepts are drugs.
KINDS = (
    ("Drug", "RxNorm Extension", 0.52),
    ("Observation", "SNOMED", 0.15),
    ("Procedure", "OPCS4", 0.1),
    ("Measurement", "OMOP Genomic", 0.1),
    ("Condition", "Read", 0.08),
    ("Device", "NDC", 0.0499),
    ("Visit", "Visit", 0.0001),
)


def write_tables(directory: Path, concept_count: int) -> None:
    """Words follow Zipf's law, so the commonest is in about half of the names."""
    generator = np.random.default_rng(1)
    syllables = generator.choice(SYLLABLES, (LEXICON_SIZE, 5))
    lengths = np.minimum(1 + np.log10(np.arange(LEXICON_SIZE) + 5).astype(int), 5)
    lexicon = pa.array(["".join(row[:n]) for row, n in zip(syllables, lengths, strict=True)])
    weights = 1 / np.arange(1, LEXICON_SIZE + 1)
    ids = generator.permutation(concept_count) + 1
    domains, vocabularies, shares = map(np.array, zip(*KINDS, strict=True))
    writers: dict[str, pq.ParquetWriter] = {}

    def append_rows(name: str, **columns: object) -> None:
        table = pa.table(columns)
        if name not in writers:
            path = directory / f"{name}.parquet"
            writers[name] = pq.ParquetWriter(path, table.schema, compression="zstd")
        writers[name].write_table(table)

    for start in range(0, concept_count, CHUNK_ROW_COUNT):
        nodes = np.arange(start, min(start + CHUNK_ROW_COUNT, concept_count))
        offsets = np.cumsum([0, *(1 + generator.poisson(MEAN_WORD_COUNT - 1, len(nodes)))])
        words = lexicon.take(generator.choice(LEXICON_SIZE, offsets[-1], p=weights / weights.sum()))
        kinds = generator.choice(len(KINDS), len(nodes), p=shares)
        is_standard = generator.random(len(nodes)) < 0.4
        append_rows(
            "concept",
            concept_id=ids[nodes],
            concept_name=pc.binary_join(pa.ListArray.from_arrays(offsets, words), " "),
            domain_id=domains[kinds],
            vocabulary_id=vocabularies[kinds],
            standard_concept=np.where(is_standard, "S", ""),
            concept_code=(nodes * 37 + 100_003).astype(str),
        )
        sources = nodes[~is_standard]
        append_rows(
            "concept_relationship",
            concept_id_1=ids[sources],
            concept_id_2=generator.choice(ids[nodes[is_standard]], len(sources)),
            relationship_id=np.full(len(sources), "Maps to"),
        )
        ancestors, level = nodes, 0
        while len(nodes := nodes[ancestors > 0]):
            ancestors, level = (ancestors[ancestors > 0] - 1) // CHILD_COUNT, level + 1
            append_rows(
                "concept_ancestor",
                ancestor_concept_id=ids[ancestors],
                descendant_concept_id=ids[nodes],
                min_levels_of_separation=np.full(len(nodes), level),
            )
    for writer in writers.values():
        writer.close()


def measure_build(source: Path, output_path: Path, options: LoadOptions) -> None:
    row_count = pq.read_metadata(source / "concept_ancestor.parquet").num_rows
    start_s, start_cpu_s = time.perf_counter(), time.process_time()
    build_vocabulary(source, output_path, options)
    wall_s, cpu_s = time.perf_counter() - start_s, time.process_time() - start_cpu_s
    peak_gib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20
    print(
        f"build: {row_count:,} ancestor rows, {wall_s:.0f} s, {cpu_s:.0f} CPU s, peak "
        f"{peak_gib:.2f} GiB, file {output_path.stat().st_size / 2**30:.2f} GiB",
        flush=True,
    )


def measure_searches(file: VocabularyFile) -> None:
    """Each text is drawn from a random concept's name, so frequent words are frequent in texts."""
    generator = np.random.default_rng(2)
    codes = list(map(str, 1 + generator.integers(len(file.get_array("kinds")), size=QUERY_COUNT)))
    concepts = find_concepts(file, codes, ["omop"], "", QUERY_COUNT)
    names = [[word.decode() for word in split_words(item.name)] for item in concepts]
    common_words = [sorted(words, key=len)[:4] for words in names]
    cases: dict[str, tuple[list[str], str]] = {
        "a code": ([item.source_code for item in concepts], ""),
        "3 digits of a code": ([item.source_code[:3] for item in concepts], ""),
        "3 letters": ([words[0][:3] for words in names], ""),
        "one word": ([words[0] for words in names], ""),
        "one word, in a rare domain": ([words[0] for words in names], "Visit"),
        "a word and 3 letters": ([f"{words[0]} {words[-1][:3]}" for words in names], ""),
        "the 4 shortest words": (list(map(" ".join, common_words)), ""),
        "the 4 shortest, in a rare domain": (list(map(" ".join, common_words)), "Visit"),
        "a whole name": (list(map(" ".join, names)), ""),
        "20 prefixes": (
            [" ".join(generator.choice(SYLLABLES, 20) + "b") for _ in range(QUERY_COUNT)],
            "",
        ),
    }
    print(f"{'search':36}{'median':>9}{'p99':>9}{'maximum':>9}  (ms)")
    for title, (texts, domain) in cases.items():
        search = partial(search_concepts, file, systems=["omop"], domain=domain, limit=RESULT_LIMIT)
        _print_latencies(title, search, texts)
    for concept in concepts:
        assert concept in search_concepts(file, concept.source_code, ["omop"], "", RESULT_LIMIT)
    _print_latencies(
        "a concept's parents", lambda code: find_concepts(file, [code], [], "parents", 1000), codes
    )


def _print_latencies(title: str, call: Callable[[str], object], texts: list[str]) -> None:
    durations_ms = []
    for text in texts:
        start_s = time.perf_counter()
        call(text)
        durations_ms.append(1000 * (time.perf_counter() - start_s))
    figures = np.percentile(durations_ms, [50, 99, 100])
    print(f"{title:36}" + "".join(f"{figure:9.1f}" for figure in figures), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="files that exist there are reused")
    parser.add_argument("--concepts", type=int, default=10_000_000)
    parser.add_argument("--threads", type=int, default=LoadOptions().threads)
    parser.add_argument("--memory-limit-gib", type=int, default=2, help="DuckDB's share")
    arguments = parser.parse_args()
    source, output_path = arguments.directory / "athena", arguments.directory / "vocabulary"
    context = multiprocessing.get_context("spawn")
    # A process per stage, so that the peak memory is that of the build alone.
    with ProcessPoolExecutor(1, context, max_tasks_per_child=1) as executor:
        if not source.exists():
            source.mkdir(parents=True)
            executor.submit(write_tables, source, arguments.concepts).result()
        if not output_path.exists():
            limit_bytes = arguments.memory_limit_gib << 30
            options = LoadOptions(threads=arguments.threads, memory_limit_bytes=limit_bytes)
            executor.submit(measure_build, source, output_path, options).result()
    measure_searches(VocabularyFile(output_path))
