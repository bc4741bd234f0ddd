from queue import Queue

from stickystats.consensus.storage.disk import DiskJob
from stickystats.runtime.storage import DiskThread

TIMEOUT_S = 60


def test_job_and_close_interrupt_endless_idle_steps():
    results = Queue()
    thread = DiskThread(lambda: True, lambda _, result: results.put(result), results.put)
    thread.submit_job(DiskJob(lambda: "written", lambda _: None))
    assert results.get(timeout=TIMEOUT_S) == "written"
    thread.close()


def test_wake_runs_an_idle_step_and_its_error_is_reported():
    events, error = Queue(), OSError()
    errors = []

    def run_idle_step():
        if errors:
            raise errors[0]
        events.put("idle")
        return False

    thread = DiskThread(run_idle_step, lambda *_: None, events.put)
    assert events.get(timeout=TIMEOUT_S) == "idle"
    errors.append(error)
    thread.wake()
    assert events.get(timeout=TIMEOUT_S) is error
    thread.close()
