"""Event requests under the simulator's faults."""

from tests.simulation.runner import run_seeds


def test_event_requests_keep_every_promise():
    counters, failures = run_seeds(range(20), "events")
    assert not failures and counters["event form bound"]


def test_draw_job_refuses_a_table_that_an_older_snapshot_lacks():
    counters, failures = run_seeds(range(20), "event_schemas")
    assert not failures and counters["event form refused"] and counters["draw restricted"]
