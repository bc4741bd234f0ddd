"""Every kernel against the oracle, with each method and each way to store codes."""

import contextlib
import mmap
import os
import tempfile
from dataclasses import replace
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec import structs

from stickystats.query.schema.model import parse_schema
from stickystats.query.statistics import work
from stickystats.store.build import indexing
from stickystats.store.layout import ROWS_NAME, Layout, count_chunks, read_layout
from stickystats.store.manifest import DamagedStore
from stickystats.store.scan import _scan, snapshot
from stickystats.store.scan._scan import BLOCK_ROWS, CHUNK_ROWS
from stickystats.store.scan.planner import Planner
from stickystats.store.scan.snapshot import open_store
from tests.compatibility.stored_rows import SCHEMA_TEXT
from tests.support import strategies
from tests.support.oracle import Oracle
from tests.support.stores import build_store

ROW_COUNTS = [
    63,
    64,
    513,
    CHUNK_ROWS,
    CHUNK_ROWS + 1,
    5000,
    BLOCK_ROWS - 1,
    BLOCK_ROWS,
    2 * BLOCK_ROWS + 77,
]
EXAMPLE_COUNT = int(os.environ.get("STICKYSTATS_SCAN_EXAMPLES", "60"))
ENCODINGS = {
    "default": indexing.choose_bitmaps,
    "bitmaps": lambda row_counts: row_counts > np.sort(row_counts)[:-300].max(initial=0),
    "postings": lambda row_counts: row_counts < 0,
}
CODES = [f"{letter}{number}" for letter in "AéZ" for number in range(12_000)]


def format_list(values):
    return ", ".join(map(repr, values))


def create_axis(column, *range_arguments):
    return {"column": column, "edges": list(range(*range_arguments))}


FILTERS = [
    "TRUE",
    "small BETWEEN 3 AND 4 AND large >= 123",
    f"medium IN ({format_list(range(0, 250, 3))}) OR large IN ({format_list(range(0, 900, 7))})",
    f"wide IN ({format_list(range(-400, 400, 3))}) OR wide IS NULL",
    f"has_code(codes, {format_list(CODES[::19])}, 'Z10*') AND wide < 300",
    "NOT has_code(codes, 'A1*', 'A1', 'A2', 'é*') AND large < 39000",
    "has_code(codes, 'Z11999', 'A700')",
]
SHAPES = [
    {"kind": "count"},
    {"kind": "histogram", "by": [create_axis("large", 5, 30_000, 50), create_axis("small", 9)]},
    {"kind": "histogram", "by": [create_axis("wide", -300, 300, 4), create_axis("medium", 40)]},
    {"kind": "histogram", "by": [create_axis("medium", 3, 200), {"cases": FILTERS[5:]}]},
    {"kind": "mean", "column": "wide", "lower": -9, "upper": 99, "by": [create_axis("small", 5)]},
    {"kind": "mean", "column": "small", "lower": 0, "upper": 9, "by": [create_axis("large", 99)]},
    {"kind": "variance", "column": "large", "by": [create_axis("medium", 0, 200, 50)]},
]


def build_encoded_store(schema, source, encoding):
    directory = source.with_name("store")
    with mock.patch.object(indexing, "choose_bitmaps", ENCODINGS[encoding]):
        build_store(schema, [source], directory)
    return open_store(directory)


def declare_spelling(schema):
    """Return `schema` with a pattern under which a code such as A700 is not ICD."""
    columns = (
        structs.replace(it, pattern="[^.]+") if it.type == "codes" else it for it in schema.columns
    )
    return structs.replace(schema, columns=tuple(columns))


def check_kernels(store, oracle, requests, schema=None):
    schema = schema or store.manifest.schema
    statistics = [strategies.canonicalize_statistic(x, schema) for x in requests]
    expected = [oracle.evaluate_statistic(fields).ravel().tolist() for fields in requests]
    for row_work in (work._ROW_WORK, -(10**6)):  # The second makes every method decode rows.
        for kernel_name in _scan.get_kernel_names():
            with (
                mock.patch.object(snapshot, "KERNEL_NAME", kernel_name),
                mock.patch.object(work, "_ROW_WORK", row_work),
            ):
                assert [values.tolist() for values in store.evaluate(statistics)] == expected


@settings(max_examples=EXAMPLE_COUNT, deadline=None, suppress_health_check=list(HealthCheck))
@given(st.data())
def test_random_statistics_on_random_schemas_match_the_oracle(data):
    schema_text = data.draw(strategies.schema_texts())
    schema = parse_schema(schema_text)
    rows = data.draw(strategies.row_lists(schema))
    requests = data.draw(st.lists(strategies.statistic_requests(schema), min_size=3, max_size=8))
    with tempfile.TemporaryDirectory() as directory:
        source = Path(directory) / "rows.parquet"
        strategies.write_parquet(source, schema, rows)
        if rows and (row_count := data.draw(st.sampled_from([0, *ROW_COUNTS]))):
            indexes = np.random.default_rng(0).zipf(1.2, row_count) % len(rows)
            table = pq.read_table(source).take(indexes)
            pq.write_table(table.set_column(0, "id", pa.array(np.arange(row_count))), source)
        store = build_encoded_store(schema, source, data.draw(st.sampled_from(list(ENCODINGS))))
        with contextlib.closing(Oracle(schema_text, source)) as oracle:
            check_kernels(store, oracle, requests)


@pytest.fixture(scope="module", params=list(ENCODINGS))
def site(request, tmp_path_factory):
    generator, row_count = np.random.default_rng(5), 3 * BLOCK_ROWS + 700

    def add_nulls(values):
        return pa.array(values, mask=generator.random(row_count) < 0.1)

    wide = generator.integers(-500, 500, row_count)
    wide[:2] = -(10**18), 10**18
    offsets = np.cumsum([0, *generator.integers(0, 5, row_count)])
    ids = (len(CODES) ** generator.random(offsets[-1])).astype(np.int32) - 1
    ids[-len(CODES) :] = np.arange(len(CODES))
    columns = {
        "id": np.arange(row_count),
        "small": add_nulls(generator.integers(-3, 12, row_count)),
        "medium": generator.integers(0, 251, row_count),
        "large": add_nulls((40_000 ** generator.random(row_count)).astype(np.int32)),
        "wide": add_nulls(wide),
        "codes": pa.ListArray.from_arrays(offsets, pa.array(CODES).take(ids)),
    }
    source = tmp_path_factory.mktemp("site") / "rows.parquet"
    pq.write_table(pa.table(columns), source)
    store = build_encoded_store(declare_spelling(parse_schema(SCHEMA_TEXT)), source, request.param)
    return store, Oracle(SCHEMA_TEXT, source)


def list_requests():
    return [shape | {"where": where, "rho": "1"} for where in FILTERS for shape in SHAPES]


def read_store_layout(store):
    return read_layout((store.directory / ROWS_NAME).read_bytes(), Layout)


def compile_requests(store):
    schema = store.manifest.schema
    statistics = [strategies.canonicalize_statistic(fields, schema) for fields in list_requests()]
    return Planner(schema, read_store_layout(store)).compile_program([statistics])


@pytest.mark.parametrize("max_part_count", [3, 10_000])
def test_cached_parts_give_the_program_of_a_new_planner(site, max_part_count, monkeypatch):
    monkeypatch.setattr("stickystats.store.scan.planner.MAX_CACHED_PART_COUNT", max_part_count)
    schema, layout = site[0].manifest.schema, read_store_layout(site[0])
    planner = Planner(schema, layout)
    for fields in list_requests():
        releases = [[strategies.canonicalize_statistic(fields, schema)]]
        expected = Planner(schema, layout).compile_program(releases)
        assert planner.compile_program(releases) == expected
    assert 0 < len(planner._selections) <= max_part_count
    assert 0 < len(planner._aggregations) <= max_part_count


def get_sizes(store):
    return read_store_layout(store).zones_offset, count_chunks(store.manifest.row_count)


def run_program(kernel_name, mapping, sizes, program):
    output = np.zeros(program.output_length, np.int64)
    operands = (*sizes, sizes[1], CHUNK_ROWS, program.register_count, program.instructions)
    return _scan.scan_rows(kernel_name, mapping, *operands, output, bytearray(8), 2**64 - 1)


@pytest.mark.parametrize("bound", [1, 6, 40, 250], ids=lambda bound: f"density {bound}/251")
def test_few_cells_match_the_oracle_at_each_density(site, bound):
    small, large = create_axis("small", -2, 9, 3), create_axis("large", 0, 900, 150)
    wide = create_axis("wide", -400, 401, 200)
    shapes = [
        *({"kind": "histogram", "by": by} for by in ([large], [wide], [large, small, wide])),
        {"kind": "mean", "column": "large", "lower": 3, "upper": 100, "by": [small]},
        {"kind": "mean", "column": "wide", "lower": -90, "upper": 300, "by": [large]},
        {"kind": "variance", "column": "large", "lower": 2, "upper": 60, "by": [wide]},
        {"kind": "variance", "column": "wide", "lower": -90, "upper": 300, "by": [wide]},
    ]
    filters = [f"medium < {bound}", f"medium < {bound} AND wide BETWEEN -99 AND 200"]
    requests = [shape | {"where": where, "rho": "1"} for where in filters for shape in shapes]
    check_kernels(*site, requests)


def has_code_bitmaps(store):
    """Read the directory of the first block. See CodesColumn."""
    column = read_store_layout(store).codes_columns["codes"]
    content = (store.directory / ROWS_NAME).read_bytes()
    offset = np.frombuffer(content, np.uint64, 1, column.block_offsets_offset).item()
    return np.frombuffer(content, np.uint32, 4 * (column.code_count // 32 + 1), offset)[2::4].any()


def test_long_lists_and_large_histograms_match_the_oracle(site, request):
    assert has_code_bitmaps(site[0]) == (request.node.callspec.params["site"] != "postings")
    check_kernels(*site, list_requests())


@pytest.mark.parametrize("window_offset", [1, CHUNK_ROWS])
def test_extreme_window_offsets_match_the_oracle(site, window_offset, monkeypatch):
    monkeypatch.setattr(snapshot, "sample_window_offset", lambda: window_offset)
    check_kernels(*site, list_requests()[: 2 * len(SHAPES)])


def test_calls_with_shared_and_nested_patterns_match_the_oracle(site):
    generator = np.random.default_rng(2)
    patterns = [code[:length] + "*" for code in CODES[::997] for length in (1, 2, 3, 4)]
    patterns += [pattern[:-1] for pattern in patterns]
    lists = [["*"], *(generator.choice(patterns, 1 + index % 7).tolist() for index in range(30))]
    wheres = [f"has_code(codes, {format_list(items)})" for items in lists]
    wheres += [f"medium > 200 AND NOT {wheres[5]}", f"small = 3 OR {wheres[5]}"]
    check_kernels(*site, [{"kind": "count", "where": where, "rho": "1"} for where in wheres])


def test_a_batch_of_overlapping_calls_equals_separate_scans(site):
    store, generator = site[0], np.random.default_rng(3)
    patterns = [code[:length] + "*" for code in CODES[::2999] for length in (1, 2, 3, 4)]
    for release_count in [*range(2, 10)] * 5:
        releases = []
        for _ in range(release_count):
            items = generator.choice(patterns, generator.integers(1, 4)).tolist()
            where = f"{generator.choice(['', 'NOT'])} has_code(codes, {format_list(items)})"
            releases.append([create_count(store, where)])
        expected = [store.evaluate(release)[0].tolist() for release in releases]
        actual = store.evaluate_batch(releases, hides_row_codes=False)
        assert [values.tolist() for (values,) in actual] == expected


def test_calls_with_the_same_patterns_share_one_lookup_without_copies(site):
    store, call = site[0], f"has_code(codes, '{CODES[0]}')"
    releases = [[create_count(store, f"medium > {bound} AND {call}")] for bound in range(5)]
    program = Planner(store.manifest.schema, read_store_layout(store)).compile_program(releases)
    opcodes = [instruction[0] for instruction in program.instructions]
    assert opcodes.count(_scan.SELECT_CODES) == 1
    assert opcodes.count(_scan.SELECT_REGISTER) == len(releases)


def create_count(store, where):
    fields = {"kind": "count", "where": where, "rho": "1"}
    return strategies.canonicalize_statistic(fields, store.manifest.schema)


@pytest.mark.parametrize("kernel_name", _scan.get_kernel_names())
def test_damaged_bytes_are_read_within_bounds(site, kernel_name):
    store, generator = site[0], np.random.default_rng(3)
    program, content = compile_requests(store), (store.directory / ROWS_NAME).read_bytes()
    results = set()
    for damaged_count in (0, 10, 100, 1000, 10_000, len(content)):
        mapping = mmap.mmap(-1, len(content))
        mapping.write(content)
        positions = generator.integers(0, len(content), damaged_count)
        np.frombuffer(mapping, np.uint8)[positions] = generator.integers(0, 256, damaged_count)
        results.add(run_program(kernel_name, mapping, get_sizes(store), program))
    assert results == {True, False}


def test_program_that_exceeds_the_mapping_or_output_is_refused(site):
    store, program = site[0], compile_requests(site[0])
    mapping = mmap.mmap(-1, (store.directory / ROWS_NAME).stat().st_size)
    sizes = offset, chunk_count = get_sizes(store)
    for arguments in [
        (mapping, (len(mapping), chunk_count), program),
        (mapping, (offset, 100 * chunk_count), program),
        (mapping, (-1, chunk_count), program),
        (mmap.mmap(-1, 4096), sizes, program),
        (mapping, sizes, replace(program, output_length=program.output_length - 1)),
        (mapping, sizes, replace(program, register_count=program.register_count - 1)),
        (mapping, sizes, replace(program, instructions=[(_scan.AGGREGATE, 0, 1)])),
    ]:
        with pytest.raises(ValueError, match="invalid scan program"):
            run_program("baseline", *arguments)


def test_truncation_during_a_scan_is_an_error_and_not_a_crash(site, monkeypatch):
    store, scan_rows, results = site[0], _scan.scan_rows, []
    path = store.directory / ROWS_NAME
    content = path.read_bytes()

    def truncate_and_scan(*arguments):
        os.truncate(path, 100)
        results.append(scan_rows(*arguments))
        return results[-1]

    statistic = strategies.canonicalize_statistic(list_requests()[-1], store.manifest.schema)
    expected = store.evaluate([statistic])[0].tolist()
    for _ in range(2):
        with monkeypatch.context() as patch, pytest.raises(DamagedStore, match=ROWS_NAME):
            patch.setattr(_scan, "scan_rows", truncate_and_scan)
            store.evaluate([statistic])
        path.write_bytes(content)
        assert store.evaluate([statistic])[0].tolist() == expected
    assert results == [True, True]  # The scan read the verified copy.


def test_variance_is_exact_for_a_narrow_clamp_of_large_values(tmp_path):
    lower, row_count = 1 << 52, 3 * 4096
    values = lower + np.arange(row_count) % 1001
    values[0] = 0
    columns = {"id": np.arange(row_count), "sorted": values, "unsorted": values[::-1]}
    schema_text = 'dataset = "test"\nkey = "id"\n[columns]\n' + "".join(
        f'{name} = {{ type = "integer", min = 0, max = {10**18} }}\n'
        for name in ("sorted", "unsorted")
    )
    pq.write_table(pa.table(columns), source := tmp_path / "rows.parquet")
    store = build_encoded_store(parse_schema(schema_text), source, "default")
    variance = {"kind": "variance", "lower": lower, "upper": lower + 1000, "rho": "1"}
    with contextlib.closing(Oracle(schema_text, source)) as oracle:
        for name in ("sorted", "unsorted"):
            check_kernels(store, oracle, [variance | {"column": name}])
