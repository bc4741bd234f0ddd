"""Stops a running event scan, at a time that does not depend on any row.

Each thread stops its work within one kernel call, and pads until the calling thread has used a
fixed CPU time since the request. So the stop shows only that the scan and its delay had not ended.
"""

import math
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

# A stop's duration exceeds any call of a linear kernel on the largest batch, and the time for one
# patient in any other. Half of it exceeds a synthetic batch, which took up to 6.1 patient times.
MIN_STOP_DURATION_S, _STOP_PATIENT_COUNT = 4.0, 16


class ScanStopped(Exception):
    pass


class ScanStopper:
    """For one evaluation. Any thread can call `request_stop`."""

    def __init__(self, patient_time_s: float) -> None:
        self.duration_s = MIN_STOP_DURATION_S + _STOP_PATIENT_COUNT * patient_time_s
        self.requested_at_ns = np.zeros(1, np.int64)  # The scan's CPU time. The kernels read it.
        self._lock = threading.Lock()
        self._is_requested = threading.Event()
        self._requested_at_s = 0.0  # By the monotonic clock.
        self._cpu_clock_id = self._limit_clock_id = time.CLOCK_THREAD_CPUTIME_ID
        self._min_time_s = math.inf  # By the latter.

    def request_stop(self) -> None:
        """This has no effect before the scan has run for `duration_s`, so call it periodically."""
        with self._lock:
            is_allowed = self._min_time_s < math.inf and not self.is_requested()
            if is_allowed and time.clock_gettime(self._limit_clock_id) >= self._min_time_s:
                self._requested_at_s = time.monotonic()
                self.requested_at_ns[0] = time.clock_gettime_ns(self._cpu_clock_id)
                self._is_requested.set()

    def is_requested(self) -> bool:
        return bool(self.requested_at_ns[0])

    def wait_for_request(self, timeout_s: float) -> None:
        self._is_requested.wait(timeout_s)

    @contextmanager
    def allow_stop(self, delay_s: float, reads_disk: bool = False) -> Iterator[None]:
        """Enclose the native call. Raises ScanStopped. No stop begins in the first `delay_s`.

        With `reads_disk`, the CPU time would show the scan's progress. So the monotonic clock
        decides when a stop can begin, and the stop lasts twice as long, which covers one read.
        """
        with self._lock:
            self._cpu_clock_id = time.pthread_getcpuclockid(threading.get_ident())
            self._limit_clock_id = time.CLOCK_MONOTONIC if reads_disk else self._cpu_clock_id
            # A stop then at most doubles the CPU time of a scan that would soon have ended.
            self._min_time_s = time.clock_gettime(self._limit_clock_id) + self.duration_s + delay_s
        try:
            yield
        finally:
            with self._lock:
                self._min_time_s = math.inf
            if self.is_requested():
                if reads_disk:
                    stop_s = self._requested_at_s + 2 * self.duration_s
                    time.sleep(max(0, stop_s - time.monotonic()))
                raise ScanStopped
