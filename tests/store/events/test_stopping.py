"""A stopped event scan skips its remaining work, and ends a fixed CPU time after the request."""

import ctypes
import threading
import time

import pytest

from stickystats.query.request import ReleaseRequest, canonicalize_request
from stickystats.query.statistics.binding import bind_statistics
from stickystats.store.events import _events, evaluation, stopping
from stickystats.store.events.plan import plan_release
from stickystats.store.events.stopping import ScanStopped, ScanStopper
from stickystats.store.scan import snapshot
from tests.support.events.generator import generate_patients, generate_schema
from tests.support.events.stores import PatientStore

SCHEMA = generate_schema(1)
PATIENTS = generate_patients(SCHEMA, 1, 50)
_STATISTIC = {"kind": "count", "where": "count(eras(spans, 1)) > 0", "rho": "1"}
_REQUEST = canonicalize_request(ReleaseRequest(dataset="test", statistics=[_STATISTIC]), SCHEMA)
PLAN = plan_release(bind_statistics(_REQUEST, SCHEMA, None), SCHEMA)
EXPECTED_COUNT = sum(bool(patient["spans"]) for patient in PATIENTS)


@pytest.fixture(params=[(1 << 30, 1 << 30), (0, 0)], ids=["kept", "streamed"])
def store(request, tmp_path, monkeypatch):
    monkeypatch.setattr(evaluation, "OUTPUT_BYTES_RANGE", request.param)
    monkeypatch.setattr(stopping, "MIN_STOP_DURATION_S", 0.05)
    return PatientStore(SCHEMA, PATIENTS, tmp_path).store


@pytest.fixture
def stopper(store):
    """Another thread keeps requesting its stop."""
    stopper, is_finished = ScanStopper(PLAN.patient_time_s), threading.Event()

    def request_stops():
        while not is_finished.wait(0.001):
            stopper.request_stop()

    thread = threading.Thread(target=request_stops)
    thread.start()
    yield stopper
    is_finished.set()
    thread.join()


def get_arena_size_bytes(capsule):
    """Read the second field of the `Arena` struct in `capsule`."""
    prototype = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.py_object, ctypes.c_char_p)
    get_pointer = prototype(("PyCapsule_GetPointer", ctypes.pythonapi))
    address = get_pointer(capsule, b"stickystats.store.events.arena")
    return (ctypes.c_size_t * 2).from_address(address)[1]


def test_a_stop_ends_the_delay_after_the_stops_duration(store, stopper, monkeypatch):
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda _: 100)
    start_s = time.thread_time()
    with pytest.raises(ScanStopped):
        store.evaluate_plan(PLAN, stopper=stopper)
    requested_at_s = stopper.requested_at_ns[0] / 1e9
    assert requested_at_s >= start_s + stopper.duration_s
    assert requested_at_s + stopper.duration_s <= time.thread_time() < start_s + 50
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda _: 0)
    assert store.evaluate_plan(PLAN, False)[0].tolist() == [EXPECTED_COUNT]


def test_a_stop_skips_the_real_blocks_and_takes_as_long(store, monkeypatch):
    run_program, stopper, outputs = _events.run_program, ScanStopper(PLAN.patient_time_s), []

    def run_stopped_program(*arguments):
        outputs.extend(step[-1] for step in arguments[6] if step[0] == "write_planes")
        stopper.requested_at_ns[0] = time.thread_time_ns()
        return run_program(*arguments)

    monkeypatch.setattr(_events, "run_program", run_stopped_program)
    with pytest.raises(ScanStopped):
        store.evaluate_plan(PLAN, False, stopper)
    assert time.thread_time() >= stopper.requested_at_ns[0] / 1e9 + stopper.duration_s
    assert [output.any() for output in outputs] == [False]


def test_a_stop_frees_the_arena_within_the_native_call(store, monkeypatch):
    run_program, stopper, sizes_bytes = _events.run_program, ScanStopper(PLAN.patient_time_s), []

    def run_stopped_program(*arguments):
        stopper.requested_at_ns[0] = time.thread_time_ns()
        try:
            return run_program(*arguments)
        finally:
            sizes_bytes.append(get_arena_size_bytes(arguments[0]))

    monkeypatch.setattr(_events, "run_program", run_stopped_program)
    with pytest.raises(ScanStopped):
        store.evaluate_plan(PLAN, False, stopper)
    assert sizes_bytes == [0]


def test_a_short_scan_ends_by_itself(store, stopper):
    stopper.duration_s = 100
    assert store.evaluate_plan(PLAN, stopper=stopper)[0].tolist() == [EXPECTED_COUNT]
    stopper.request_stop()
    assert not stopper.requested_at_ns[0]
