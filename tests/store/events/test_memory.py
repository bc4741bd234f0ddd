"""The memory of an event release does not grow with the number of rows."""

import os
import random
import subprocess
import sys
import time
import tracemalloc
from pathlib import Path

import pytest

from stickystats.query.events.planning import domains
from stickystats.query.request import ReleaseRequest, canonicalize_request
from stickystats.query.schema.model import parse_schema
from stickystats.query.statistics.binding import bind_statistics
from stickystats.query.statistics.work import get_plane_count
from stickystats.store.events import evaluation
from stickystats.store.events.plan import plan_release
from stickystats.store.manifest import DamagedStore
from stickystats.store.scan import _scan, snapshot
from tests.support.events.stores import PatientStore

SCHEMA = parse_schema("""
dataset = "clinical"
key = "patient_id"
max_events = 2

[columns]
age = { type = "integer", min = 0, max = 100 }

[events.labs]
start = { type = "date", min = 1970-01-01, max = 1970-12-31 }
code = { type = "code", pattern = "[0-9]+" }
""")
ROW_COUNT = 4 * _scan.BLOCK_ROWS + 5000
CODES = [f"{index:04}" for index in range(2000)]
STREAMING_RANGE = (0, 0)


@pytest.fixture(scope="module")
def patients():
    generator = random.Random(0)
    return [
        {
            "age": generator.randrange(100),
            "labs": [{"start": generator.randrange(300), "code": generator.choice(CODES)}],
        }
        for _ in range(ROW_COUNT)
    ]


@pytest.fixture(scope="module")
def store(patients, tmp_path_factory):
    return PatientStore(SCHEMA, patients, tmp_path_factory.mktemp("store"), 4096).store


def plan_request(statistics, **fields):
    statistics = [statistic | {"rho": "1"} for statistic in statistics]
    request = ReleaseRequest(dataset="clinical", statistics=statistics, **fields)
    release = bind_statistics(canonicalize_request(request, SCHEMA), SCHEMA, None)
    return plan_release(release, SCHEMA)


def plan_wide_columns(count):
    """Each column has about 50 planes."""
    return plan_request(
        [
            {
                "kind": "histogram",
                "by": [{"column": f"d{index}", "edges": [5 * 10**14, 2 * 10**15]}],
            }
            for index in range(count)
        ],
        define={f"d{index}": f"age * age * {10**11 + index}" for index in range(count)},
    )


def test_streamed_outputs_give_the_same_values(store, patients, monkeypatch):
    plan = plan_request(
        [
            {"kind": "count", "where": "age > 30 AND exists(labs[low])"},
            {"kind": "histogram", "by": [{"column": "score", "edges": [0, 50, 200]}]},
            {"kind": "histogram", "by": [{"cases": ["exists(labs[low])", "score > 70"]}]},
        ],
        define={"score": "age + count(labs[low]) * 40"},
        code_sets={"low": {"codes": ["00*"]}},
    )
    expected = [item.tolist() for item in store.evaluate_plan(plan, False)]
    count = sum(row["age"] > 30 and row["labs"][0]["code"] < "01" for row in patients)
    assert expected[0] == [count]
    monkeypatch.setattr(evaluation, "OUTPUT_BYTES_RANGE", STREAMING_RANGE)
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda _: 0.05)
    for batch_bytes in (0, 3000, 1 << 24):  # This also sets the number of runs that are listed.
        monkeypatch.setattr(evaluation, "BATCH_BYTES_RANGE", (batch_bytes, batch_bytes))
        start_s = time.thread_time()
        assert [item.tolist() for item in store.evaluate_plan(plan)] == expected
        assert time.thread_time() - start_s >= 0.05


def test_wide_outputs_have_one_block_in_memory(store, patients):
    plan = plan_wide_columns(50)
    assert sum(map(get_plane_count, plan.columns)) * ROW_COUNT // 8 > 75 << 20
    tracemalloc.start()
    try:
        values = store.evaluate_plan(plan, False)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert {int(item[0]) for item in values} == {sum(row["age"] > 70 for row in patients)}
    assert peak_bytes < 32 << 20


def test_scan_thread_does_not_sort_the_code_sets(store, monkeypatch):
    """It would hold the GIL for seconds, so the worker process that plans does that."""
    code_sets = {f"s{index}": {"codes": CODES[index:9]} for index in range(6)}
    where = " OR ".join(f"exists(labs[{name}])" for name in code_sets)
    plan = plan_request([{"kind": "count", "where": where}], code_sets=code_sets)
    monkeypatch.setattr(domains, "_sweep_codes", None)
    assert store.evaluate_plan(plan, False)[0][0] > 0


def test_streamed_scan_of_a_damaged_store_fails(store, monkeypatch):
    plan, run_program = (
        plan_request([{"kind": "count", "where": "exists(labs)"}]),
        evaluation._events.run_program,
    )
    monkeypatch.setattr(evaluation, "OUTPUT_BYTES_RANGE", STREAMING_RANGE)
    monkeypatch.setattr(
        evaluation._events, "run_program", lambda *it: run_program(*it[:3], b"", *it[4:])
    )
    with pytest.raises(DamagedStore):
        store.evaluate_plan(plan, False)


def read_peak_kib():
    return int(Path("/proc/self/status").read_text().partition("VmHWM:")[2].split()[0])


def print_overlap_memory(directory):
    """Runs in a new process, whose peak memory is that of this evaluation."""
    store = PatientStore.open(directory).store
    code_sets = {
        f"s{index}": {"codes": ["0*", "1*"], "exclude": {"codes": [code]}}
        for index, code in enumerate(CODES[:400])
    }
    where = " AND ".join(f"exists(labs[{name}])" for name in code_sets)
    plan = plan_request([{"kind": "count", "where": where}], code_sets=code_sets)
    start_kib = read_peak_kib()
    ((count,),) = store.evaluate_plan(plan, False)
    print(count, (read_peak_kib() - start_kib) >> 10)


@pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")
@pytest.mark.skipif("asan" in os.getenv("LD_PRELOAD", ""), reason="ASan keeps freed memory")
def test_overlapping_sets_list_the_runs_of_few_blocks(store, patients):
    code = (
        f"import pathlib, {__name__} as module; "
        f"module.print_overlap_memory(pathlib.Path({str(store.directory)!r}))"
    )
    count, added_mib = map(int, subprocess.check_output([sys.executable, "-c", code]).split())
    assert count == sum(row["labs"][0]["code"] >= CODES[400] for row in patients)
    assert added_mib < 170  # The indexes of all runs alone have 174 MiB.
