"""The delay of an event scan, which runs its program for synthetic patients, and the row order."""

import random
import time
from itertools import cycle

import numpy as np
import pytest

from stickystats.store.events import _events, evaluation
from stickystats.store.scan import snapshot
from tests.store.events.test_evaluation import (
    VARIANTS,
    apply_variant,
    check_nodes,
    compile_texts,
    compile_windows,
)
from tests.support.events.generator import generate_patients, generate_schema
from tests.support.events.stores import PatientStore

SCHEMA = generate_schema(1)
NODES = compile_texts(SCHEMA, ["count(eras(union(points, spans[some]), 1)) + n"])


@pytest.mark.parametrize("row_count", [0, 60])
def test_synthetic_patients_change_no_result(row_count, tmp_path, monkeypatch):
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda _: 0.002)
    patients = generate_patients(SCHEMA, 1, row_count)
    store = PatientStore(SCHEMA, patients, tmp_path)
    for node, attributes in zip([*NODES, *compile_windows(SCHEMA)], cycle(VARIANTS)):
        with apply_variant(attributes):
            check_nodes(store, patients, [node])


def test_the_delay_counts_cpu_time(tmp_path, monkeypatch):
    """So competition for a core prolongs the delay as much as it does the scan."""
    store = PatientStore(SCHEMA, generate_patients(SCHEMA, 1, 10), tmp_path)
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda _: 0.05)
    for _ in range(10):
        start_s = time.thread_time()
        store.evaluate_nodes(NODES)
        assert time.thread_time() - start_s >= 0.05


def test_the_scan_starts_at_a_random_time_within_the_delay(tmp_path, monkeypatch):
    """Without the store's bytes, the call fails at its first real block."""
    store = PatientStore(SCHEMA, generate_patients(SCHEMA, 1, 10), tmp_path)
    run_program, delay_s, shares = _events.run_program, 0.05, []
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda _: delay_s)
    monkeypatch.setattr(evaluation, "_random", random.Random(0))

    def run_without_store(*arguments):
        start_s = time.thread_time()
        with pytest.raises(ValueError, match="out of range"):
            run_program(*arguments[:3], b"", *arguments[4:])
        shares.append((time.thread_time() - start_s) / delay_s)
        return 0

    monkeypatch.setattr(_events, "run_program", run_without_store)
    for _ in range(30):
        store.compute_planes(NODES)
    assert min(shares) < 0.3 and max(shares) > 0.7


def test_no_column_decides_the_order_of_rows_with_events(tmp_path):
    patients = generate_patients(SCHEMA, 1, 2000)
    orders = []
    for name in "ab":
        (tmp_path / name).mkdir()
        orders.append(PatientStore(SCHEMA, patients, tmp_path / name).positions)
    # For independent orders, the correlation has a standard deviation of 0.022.
    assert abs(np.corrcoef(orders)[0, 1]) < 0.2
