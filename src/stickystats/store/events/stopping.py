"""Stops a running event scan, at a time that does not depend on any row.

The thread stops its work within one kernel call. It then pads until it has used a fixed CPU time
since the request. So the stop shows only that the scan and its delay had not ended by then.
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
        self._clock_id = time.CLOCK_THREAD_CPUTIME_ID
        self._min_time_s = math.inf

    def request_stop(self) -> None:
        """This has no effect before the scan has run for `duration_s`, so call it periodically."""
        with self._lock:
            if self._min_time_s < math.inf and not self.requested_at_ns[0]:
                time_ns = time.clock_gettime_ns(self._clock_id)
                if time_ns >= self._min_time_s * 1e9:
                    self.requested_at_ns[0] = time_ns

    @contextmanager
    def allow_stop(self, delay_s: float) -> Iterator[None]:
        """Enclose the native call. Raises ScanStopped. No stop begins in the first `delay_s`."""
        with self._lock:
            self._clock_id = time.pthread_getcpuclockid(threading.get_ident())
            # A stop then at most doubles the CPU time of a scan that would soon have ended.
            self._min_time_s = time.thread_time() + self.duration_s + delay_s
        try:
            yield
        finally:
            with self._lock:
                self._min_time_s = math.inf
            if self.requested_at_ns[0]:
                raise ScanStopped
