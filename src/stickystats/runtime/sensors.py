"""Reads what the kernel knows about this replica's machine, for the choice of leader."""

import math
import os
import threading
import time
import zlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from stickystats.consensus.leadership.probes import Readings
from stickystats.runtime.net.connection import Connection, SegmentCounts

LOAD_WINDOW_S = 0.1
USUAL_LOAD_WINDOW_S = 2.0
MIN_CPU_SHARE = 0.05  # The waits of a process that runs less than this say little about its load.
AFFINITY_INTERVAL_S = 2.0
STEAL_INTERVAL_S = 1.0
STEAL_WINDOW_S = 3.0
TOLERATED_STEAL_SHARE = 0.1
LOAD_PER_STEAL_SHARE = 33  # 40% counts as 10 threads per core. See journal/site-balancing.md.
LOSS_WINDOW_S = 1.0
MAX_READING_SEGMENT_COUNT = 10
MIN_SEGMENT_COUNT = 40  # What a leader's keepalives alone send in one window.


class _History(NamedTuple):
    totals: SegmentCounts
    sent_count: float  # Decays with `LOSS_WINDOW_S`, as does `lost_count`.
    lost_count: float

    def add_reading(self, totals: SegmentCounts, decay: float) -> "_History":
        """Limit each reading's weight, since one large message can overflow a healthy queue."""
        sent_count = totals.sent_count - self.totals.sent_count
        weight = MAX_READING_SEGMENT_COUNT / max(sent_count, MAX_READING_SEGMENT_COUNT)
        # Negative once the receiver reports that a retransmission was needless.
        lost_count = min(max(weight * (totals.lost_count - self.totals.lost_count), -1), 1)
        return _History(
            totals,
            decay * self.sent_count + weight * max(sent_count, 0),
            decay * self.lost_count + lost_count,
        )


@dataclass(slots=True)
class _ThreadFile:
    descriptor: int
    content: bytes = b""
    run_ns: int = 0
    wait_ns: int = 0


class ThreadTimes:
    """For how long the threads of this process have run, and have waited for a core."""

    def __init__(self) -> None:
        self._files: dict[threading.Thread, _ThreadFile] = {}

    def take_durations_s(self) -> tuple[float, float]:
        """Return both sums since the previous call; zeros if the kernel does not record them."""
        threads = threading.enumerate()
        run_ns = wait_ns = 0
        for thread in threads:
            try:
                if (file := self._files.get(thread)) is None:
                    path = f"/proc/self/task/{thread.native_id}/schedstat"
                    file = self._files[thread] = _ThreadFile(os.open(path, os.O_RDONLY))
                content = os.pread(file.descriptor, 128, 0)
            except OSError:  # The thread has ended, or the next call counts its times.
                continue
            if content != file.content:  # Most threads have slept.
                total_run_ns, total_wait_ns, _ = map(int, content.split())
                run_ns += total_run_ns - file.run_ns
                wait_ns += total_wait_ns - file.wait_ns
                file.content, file.run_ns, file.wait_ns = content, total_run_ns, total_wait_ns
        if len(self._files) > len(threads):
            for thread in self._files.keys() - threads:
                os.close(self._files.pop(thread).descriptor)
        return run_ns / 1e9, wait_ns / 1e9

    def close(self) -> None:
        for file in self._files.values():
            os.close(file.descriptor)


class StealTime:
    """The share of the machine's time that its hypervisor withholds.

    It pauses a core for tens of milliseconds, in which the kernel sees few waiting threads.
    """

    def __init__(self, path: str = "/proc/stat") -> None:
        self._descriptor = os.open(path, os.O_RDONLY)
        self._tick_counts = self._read_tick_counts()
        self._share = 0.0

    def close(self) -> None:
        os.close(self._descriptor)

    def measure_load(self, elapsed_s: float) -> float:
        """Return the equivalent threads per core. `elapsed_s` is since the previous call."""
        previous_counts, self._tick_counts = self._tick_counts, self._read_tick_counts()
        counts = [new - old for old, new in zip(previous_counts, self._tick_counts, strict=True)]
        share = min(max(counts[-1] / max(sum(counts), 1), 0), 1)
        self._share = share + math.exp(-elapsed_s / STEAL_WINDOW_S) * (self._share - share)
        return LOAD_PER_STEAL_SHARE * max(self._share - TOLERATED_STEAL_SHARE, 0)

    def _read_tick_counts(self) -> list[int]:
        """Return the times of all cores by state, of which steal time is the last."""
        return list(map(int, os.pread(self._descriptor, 256, 0).split()[1:9]))


class Sensors:
    def __init__(self, get_connections: Callable[[], Iterable[Connection]]) -> None:
        """`get_connections` returns the connections to the other replicas of the group."""
        self._get_connections = get_connections
        self._core_count = os.cpu_count() or 1
        self._load_descriptor = os.open("/proc/loadavg", os.O_RDONLY)
        self._boot_id = Path("/proc/sys/kernel/random/boot_id").read_bytes()
        self._thread_times = ThreadTimes()
        self._steal_time = StealTime()
        self._wait_time_s = self._steal_load = 0.0
        # By window: the means of the machine's load, and of this process's run and wait shares.
        self._means = {LOAD_WINDOW_S: [0.0] * 3, USUAL_LOAD_WINDOW_S: [0.0] * 3}
        self._histories: dict[Connection, _History] = {}
        self._time_s = self._affinity_deadline_s = self._steal_time_s = time.monotonic()
        self._cpu_set_id = 0

    def close(self) -> None:
        os.close(self._load_descriptor)
        self._thread_times.close()
        self._steal_time.close()

    def read_sensors(self) -> Readings:
        previous_time_s, self._time_s = self._time_s, time.monotonic()
        elapsed_s = self._time_s - previous_time_s
        run_s, wait_s = self._thread_times.take_durations_s()
        self._wait_time_s += wait_s
        samples = (self._read_machine_load(), run_s / elapsed_s, wait_s / elapsed_s)
        loads = []
        for window_s, min_share in ((LOAD_WINDOW_S, MIN_CPU_SHARE), (USUAL_LOAD_WINDOW_S, 1e-9)):
            means, weight = self._means[window_s], 1 - math.exp(-elapsed_s / window_s)
            means[:] = [old + weight * (new - old) for old, new in zip(means, samples, strict=True)]
            # The ratio of waiting to running also reveals a CPU affinity or a quota.
            loads.append(max(means[0], means[2] / max(means[1], min_share)))
        busy_time_ms = (time.process_time() + self._wait_time_s) * 1000
        if self._time_s >= self._affinity_deadline_s:
            self._affinity_deadline_s = self._time_s + AFFINITY_INTERVAL_S
            self._cpu_set_id = zlib.crc32(self._boot_id + repr(os.sched_getaffinity(0)).encode())
        if (steal_age_s := self._time_s - self._steal_time_s) >= STEAL_INTERVAL_S:
            self._steal_time_s = self._time_s
            self._steal_load = self._steal_time.measure_load(steal_age_s)
        loads[0] += self._steal_load
        loss_rate = self._read_loss_rate(elapsed_s)
        has_loss = any(history.lost_count > 1 for history in self._histories.values())
        return Readings(loads[0], loads[1], busy_time_ms, loss_rate, self._cpu_set_id, has_loss)

    def _read_machine_load(self) -> float:
        """Count the whole machine's runnable threads, which a follower sees as a leader does."""
        field = os.pread(self._load_descriptor, 128, 0).split()[3]  # "runnable/all"
        return max(int(field.partition(b"/")[0]) - 1, 0) / self._core_count

    def _read_loss_rate(self, elapsed_s: float) -> float:
        decay = math.exp(-elapsed_s / LOSS_WINDOW_S)
        previous_histories, self._histories = self._histories, {}
        for connection in self._get_connections():
            if totals := connection.read_segment_counts():
                previous = previous_histories.get(connection) or _History(totals, 0, 0)
                self._histories[connection] = previous.add_reading(totals, decay)
        lost_counts = [history.lost_count for history in self._histories.values()]
        sent_count = sum([history.sent_count for history in self._histories.values()])
        # Loss on one connection alone may be the other end's fault, and one loss proves nothing.
        lost_count = min(sum(lost_counts), 2 * len(lost_counts) * min(lost_counts, default=0)) - 1
        return max(lost_count, 0) / max(sent_count, MIN_SEGMENT_COUNT)
