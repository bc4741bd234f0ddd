"""The kernel's work on neighbouring stores, counted by an instrumented build of its sources."""

import fnmatch
import json
import re
from itertools import product
from unittest import mock

import numpy as np
import pyarrow as pa
import pytest

from benchmarks.timing import probes
from stickystats.ingest.table import get_partitions
from stickystats.query.schema.model import parse_schema
from stickystats.store.build import indexing, ordering
from stickystats.store.scan import _scan, planner, snapshot, splitting
from tests.support.counted_work import WorkCounter
from tests.support.loading import create_schema, create_statistics, write_parquet
from tests.support.stores import build_store

# The bound that docs/privacy.md states: basic blocks per code, however many calls match it.
MAX_BLOCKS_PER_CODE = 4
SCHEMA = parse_schema(probes.format_schema("left"))
EXTREME_VALUES = {"ward": 60, "day": 16_000, "level": 30_000, "score": 8191}
ORDINARY_VALUES = {"ward": 20, "day": 5000, "pressure": 0, "level": 0, "score": 0, "flag_a": True}
TARGETS = {
    "absent": None,
    # It has the target's sort key, so the other rows have the same positions.
    "ordinary": probes.TARGET | ORDINARY_VALUES | {"codes": []},
    "unique codes": probes.TARGET,
    "extreme values": probes.TARGET | EXTREME_VALUES | {"codes": ["T"]},
}
PROBES = {name: probe for name, probe in probes.create_probes().items() if not probe.has_events}
SHIFTS = range(0, 256 * _scan.LINE_BYTES, 8)  # 256 search trees, with 8 offsets in a line each.


@pytest.fixture(scope="module")
def count_work(tmp_path_factory):
    counter = WorkCounter(_scan, snapshot, tmp_path_factory.mktemp("kernel"))

    def scan_rows(kernel_name, mapping, *operands):
        counter.reset_work(mapping)
        return counter.module.scan_rows(kernel_name, mapping, *operands)

    def count_work(store, statistics, kernel_name="baseline", window_offset=1000, shift=0):
        with (
            mock.patch.object(_scan, "scan_rows", scan_rows),
            mock.patch.object(snapshot, "KERNEL_NAME", kernel_name),
            mock.patch.object(splitting, "MAX_THREADS", 1),
            mock.patch.object(snapshot, "sample_window_offset", lambda: window_offset),
            mock.patch.object(snapshot, "sample_shift", lambda: shift),
        ):
            store.evaluate(statistics)
        return counter.get_work()

    return count_work


@pytest.fixture(scope="module")
def stores(tmp_path_factory):
    """Neighbouring stores whose builds drew the same thresholds for bitmaps and the same order."""
    # Ingestion orders rows by a hash of the key. The target must be last, or it moves other rows.
    keys = range(probes.ROW_COUNT, probes.ROW_COUNT + 10_000)
    last_key = keys[get_partitions(pa.array(map(str, keys))).argmax()]
    stores = {}
    with (
        mock.patch.object(indexing, "MAX_POSTING_ROWS", indexing.MIN_BITMAP_ROWS + 1),
        mock.patch.object(ordering, "shuffle_positions"),
    ):
        for name, target in TARGETS.items():
            directory = tmp_path_factory.mktemp("site")
            probes.write_rows(directory / "rows.parquet", target and target | {"id": last_key})
            build_store(SCHEMA, [directory / "rows.parquet"], directory / "store")
            stores[name] = snapshot.open_store(directory / "store")
    return stores


def list_code_patterns(fields):
    return re.findall(r"'([^']+)'", json.dumps(fields))


@pytest.mark.parametrize("probe_name", PROBES)
def test_one_row_changes_only_the_work_on_its_own_postings(count_work, stores, probe_name):
    fields = PROBES[probe_name].with_target[0]
    statistics, patterns = create_statistics(SCHEMA, fields), list_code_patterns(fields)
    for kernel_name in _scan.get_kernel_names():
        works = {name: count_work(store, statistics, kernel_name) for name, store in stores.items()}
        assert works["absent"].basic_block_count > 1000 and works["absent"].address_hash != 0
        # The row with extreme values sorts last, so it moves no other row either.
        for name, other_name in (("unique codes", "ordinary"), ("extreme values", "absent")):
            work, expected, codes = works[name], works[other_name], TARGETS[name]["codes"]
            matches = {code for pattern in patterns for code in fnmatch.filter(codes, pattern)}
            assert work.path_hash == expected.path_hash or matches
            # A code shifts the addresses of the later codes and of their postings.
            assert work.address_hash == expected.address_hash or patterns
            bound = MAX_BLOCKS_PER_CODE * len(matches)
            assert abs(work.basic_block_count - expected.basic_block_count) <= bound
        # Any other row moves the last row of each later block, with its one code, to the next.
        work, expected = works["ordinary"], works["absent"]
        assert work == expected or patterns
        may_match_moved_code = any(pattern.startswith("C") for pattern in patterns)
        assert work.path_hash == expected.path_hash or may_match_moved_code
        assert work.basic_block_count == expected.basic_block_count


@pytest.mark.parametrize("call_count", [1, 256])
def test_a_posting_is_read_once_however_many_calls_match_it(count_work, stores, call_count):
    patterns = ["V007", "V007*"]
    cases = [f"has_code(codes, '{patterns[index % 2]}', 'X{index}')" for index in range(call_count)]
    statistics = create_statistics(SCHEMA, {"kind": "histogram", "by": [{"cases": cases}]})
    absent, present = (count_work(stores[x], statistics) for x in ("ordinary", "unique codes"))
    assert 0 < present.basic_block_count - absent.basic_block_count <= MAX_BLOCKS_PER_CODE
    assert present.path_hash != absent.path_hash


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="enough repeats reveal the work on a row's codes"
)
def test_a_rows_own_codes_add_no_work(count_work, stores):
    statistics = create_statistics(SCHEMA, {"kind": "count", "where": "has_code(codes, 'V*')"})
    absent, present = (count_work(stores[x], statistics) for x in ("ordinary", "unique codes"))
    assert present.basic_block_count == absent.basic_block_count


def test_one_row_adds_one_chunk_to_the_work_at_all_window_offsets_together(count_work, tmp_path):
    """Each value fills whole chunks, so with fixed windows one row would change many zones."""
    schema = create_schema('type = "integer", min = 0, max = 15')
    by = [{"column": "x", "edges": [0, 3, 5, 9, 16]}]
    statistics = create_statistics(schema, {"kind": "histogram", "where": "x <> 4", "by": by})
    values = np.repeat([2, 4, 6, 9, 10], np.array([2, 3, 1, 2, 2]) * _scan.CHUNK_ROWS).tolist()
    counts = []
    for index, rows in enumerate([values, [0, *values], [4, *values]]):
        source = write_parquet(tmp_path, {"id": range(len(rows)), "x": rows})
        build_store(schema, [source], tmp_path / str(index))
        store = snapshot.open_store(tmp_path / str(index))
        offsets = range(1, _scan.CHUNK_ROWS + 1)
        counts.append(sum(count_work(store, statistics, window_offset=x)[0] for x in offsets))
    mean_chunk_blocks = counts[0] / len(values)
    assert all(0 < count - counts[0] < 2 * mean_chunk_blocks for count in counts[1:])


def test_a_code_that_shifts_all_ids_adds_no_cache_line_per_block(count_work, tmp_path):
    """With the code A, each requested code's range of ids ends in another line of the directory."""
    schema, block_count = create_schema('type = "codes", pattern = ".+"'), 16
    codes = [f"C{index:07}" for index in range(1024)]
    where = f"has_code(x, {', '.join(map(repr, codes[126::256]))})"
    statistics = create_statistics(schema, {"kind": "count", "where": where})
    ids, means = np.arange(block_count * _scan.BLOCK_ROWS), []
    for index, row in enumerate([codes, ["A", *codes]]):
        offsets = [0, len(row), *[len(row) + len(codes)] * (len(ids) - 1)]
        lists = pa.ListArray.from_arrays(offsets, row + codes)
        build_store(
            schema, [write_parquet(tmp_path, {"id": ids, "x": lists})], tmp_path / str(index)
        )
        store = snapshot.open_store(tmp_path / str(index))
        works = [count_work(store, statistics, shift=shift) for shift in SHIFTS]
        means.append(np.mean([work.cache_line_count for work in works]))
    assert means[0] > 4 * block_count and abs(means[1] - means[0]) < block_count


@pytest.mark.parametrize("max_zoned_work", [0, planner.MAX_ZONED_WORK])
def test_a_code_that_shifts_all_ids_adds_no_cache_line_per_pattern(
    count_work, tmp_path, monkeypatch, max_zoned_work
):
    """With the code A, each requested code is at the edge of a subtree and of two cache lines."""
    schema, codes = (
        create_schema('type = "codes", pattern = ".+"'),
        [f"C{index:07}" for index in range(16_384)],
    )
    monkeypatch.setattr(planner, "MAX_ZONED_WORK", max_zoned_work)
    patterns, means = codes[254::256], []
    where = f"has_code(x, {', '.join(map(repr, patterns))})"
    statistics = create_statistics(schema, {"kind": "count", "where": where})
    for index, rows in enumerate([codes, ["A0000000", *codes]]):
        source = write_parquet(tmp_path, {"id": range(len(rows)), "x": rows})
        build_store(schema, [source], tmp_path / str(index))
        store = snapshot.open_store(tmp_path / str(index))
        means.append(
            np.mean([count_work(store, statistics, shift=x).cache_line_count for x in SHIFTS])
        )
    assert means[0] > 10 * len(patterns) and abs(means[1] - means[0]) < len(patterns) / 10


def test_no_row_count_is_a_threshold_for_a_bitmap():
    row_counts = np.arange(2 * indexing.MAX_POSTING_ROWS)
    shares = np.mean([indexing.choose_bitmaps(row_counts) for _ in range(4000)], axis=0)
    assert (shares[0], shares[-1]) == (0, 1) and np.diff(shares).max() < 0.1


def test_scans_draw_every_window_offset():
    offsets = {snapshot.sample_window_offset() for _ in range(40 * _scan.CHUNK_ROWS)}
    assert offsets == set(range(1, _scan.CHUNK_ROWS + 1))


def test_scans_draw_every_bit_of_the_shift():
    shifts = np.array([snapshot.sample_shift() for _ in range(100)], np.uint64)
    assert (np.bitwise_and.reduce(shifts), np.bitwise_or.reduce(shifts)) == (0, 2**64 - 1)


def test_no_selection_or_aggregation_method_branches_on_a_value(count_work, tmp_path):
    """The stores are smaller than a window, so even different values in all rows change no zone."""
    maximums = {"flag": 1, "narrow": 2**14 - 1, "wide": 2**30 - 1}
    schema = parse_schema(
        'dataset = "test"\nkey = "id"\n[columns]\n'
        + "".join(
            f'{name} = {{ type = "integer", min = 0, max = {maximum}, nullable = true }}\n'
            for name, maximum in maximums.items()
        )
    )
    ids, stores = np.arange(3000), []
    for index, values in enumerate([0 * ids, 1 * (ids == 7), ids, np.ma.masked_less(ids, 2000)]):
        columns = {name: pa.array(values % (maximum + 1)) for name, maximum in maximums.items()}
        source = write_parquet(tmp_path, {"id": ids} | columns)
        build_store(schema, [source], tmp_path / str(index))
        stores.append(snapshot.open_store(tmp_path / str(index)))
    measures = [{"kind": "histogram"}] + [
        {"kind": kind, "column": "narrow", "lower": 1, "upper": 900}
        for kind in ("mean", "variance")
    ]
    # A column with few bounds is compared with each, and one with many is decoded.
    for column, bound_count in product(["narrow", "wide"], [3, 1000]):
        bounds = list(range(1, 2 * bound_count, 2))
        where = f"flag = 1 AND {column} IN ({', '.join(map(str, bounds))})"
        fields = {"where": where, "by": [{"column": column, "edges": bounds}]}
        statistics = create_statistics(schema, *[fields | measure for measure in measures])
        for kernel_name in _scan.get_kernel_names():
            works = {count_work(store, statistics, kernel_name) for store in stores}
            assert len(works) == 1, (column, bound_count, kernel_name)
