"""Reads every record in the background, so that damage is repaired while peers have a copy."""

import threading
import time
from collections.abc import Callable

from stickystats.runtime.records import RecordDatabase

FIRST_PASS_DELAY_S = 1.0
PASS_INTERVAL_S = 24 * 3600.0
WORK_INTERVAL_S = 0.002
MAX_CORE_SHARE = 0.02


class Scrubber:
    """`on_error` is called on the scrubber's thread."""

    def __init__(self, database: RecordDatabase, on_error: Callable[[Exception], None]) -> None:
        self._database = database
        self._on_error = on_error
        self._is_closed = threading.Event()
        self._thread = threading.Thread(target=self._run_passes, name="scrub", daemon=True)
        self._thread.start()

    def close(self) -> None:
        self._is_closed.set()
        self._thread.join()

    def _run_passes(self) -> None:
        delay_s = FIRST_PASS_DELAY_S
        try:
            while not self._is_closed.wait(delay_s):
                self._run_pass()
                delay_s = PASS_INTERVAL_S
        except Exception as error:
            self._on_error(error)

    def _run_pass(self) -> None:
        start_s = time.thread_time()
        for _ in self._database.verify_records():
            if (work_s := time.thread_time() - start_s) >= WORK_INTERVAL_S:
                if self._is_closed.wait(work_s / MAX_CORE_SHARE):
                    return
                start_s = time.thread_time()
