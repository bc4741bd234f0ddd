"""Measures one replica's record database alone, after a restart, at a fixed release rate.

    python -m benchmarks.history_records DIR --role coordinator --releases 1000000

The records have the keys and sizes of the traffic mix at 40 sites; the fill omits the large values.
The main thread stands for the event loop, and releases the GIL as often as a busy one.
"""

import argparse
import os
import time
from pathlib import Path
from queue import SimpleQueue
from random import Random

from benchmarks.report import format_line, get_percentile
from stickystats.consensus.messages import Checkpoint
from stickystats.consensus.settings import Settings
from stickystats.consensus.storage.disk import DiskJob
from stickystats.consensus.storage.overlay import Overlay
from stickystats.runtime.memory import enlarge_young_generation
from stickystats.runtime.records.database import RecordDatabase
from stickystats.runtime.storage import DiskThread

# The record types of one release: those whose key is a digest, and the others with their sizes.
DIGEST_TYPES = {"coordinator": b"ilaksss", "site": b"ddd"}
NUMBERED_TYPES = {
    "coordinator": [(b"P", 25), (b"c", 512), (b"D", 32), (b"O", 58), (b"d", 15_000)],
    "site": [(b"a", 600), (b"a", 150), (b"v", 84), (b"v", 84), (b"v", 84)],
}
SYSTEM_CALLS_PER_RELEASE = 8
INTERVAL_S = 15


class _Replica:
    def __init__(self, directory: Path, role: str) -> None:
        self._role, self._random = role, Random()
        self.database = RecordDatabase(directory, directory / "damaged", lambda _: None)
        checkpoint = self.database.open()
        self.index = checkpoint.index if checkpoint else 0
        self.overlay = Overlay(self.database)

    def add_release(self, is_fill: bool) -> None:
        self.index += 1
        overlay, random = self.overlay, self._random
        overlay.begin_entry(self.index)
        for record_type in DIGEST_TYPES[self._role]:
            key = bytes([record_type]) + random.randbytes(32)
            assert is_fill or overlay.get(key) is None
            overlay.put(key, key[:8] if is_fill else key)
        for ordinal, (prefix, size_bytes) in enumerate(NUMBERED_TYPES[self._role]):
            key = prefix + (8 * self.index + ordinal).to_bytes(8)
            overlay.put(key, b"" if is_fill else random.randbytes(size_bytes))
        overlay.end_entry()

    def create_checkpoint_job(self) -> DiskJob:
        checkpoint, rows = Checkpoint(self.index, 1, b"", {}, []), self.overlay.freeze_rows()

        def write_checkpoint() -> float:
            start_s = time.monotonic()
            self.database.write_checkpoint(checkpoint, rows)
            return time.monotonic() - start_s

        return DiskJob(write_checkpoint, lambda _: self.overlay.release_frozen_rows())


def fill_database(directory: Path, role: str, release_count: int) -> None:
    replica = _Replica(directory, role)
    while replica.index < release_count:
        for _ in range(min(50_000, release_count - replica.index)):
            replica.add_release(is_fill=True)
        job = replica.create_checkpoint_job()
        job.complete(job.run())
    replica.database.close()


def read_io_bytes() -> tuple[int, int]:
    fields = dict(line.split(": ") for line in Path("/proc/self/io").read_text().splitlines())
    return int(fields["read_bytes"]), int(fields["write_bytes"])


def run_load(directory: Path, role: str, rate_per_s: float, duration_s: float) -> None:
    """Print one line per `INTERVAL_S`. A release's delay is from its due time to its end."""
    replica = _Replica(directory, role)
    results: SimpleQueue[tuple[DiskJob, float] | Exception] = SimpleQueue()
    thread = DiskThread(replica.database.run_idle_step, lambda *it: results.put(it), results.put)
    is_job_running, due_s = False, time.monotonic()
    for interval in range(round(duration_s / INTERVAL_S)):
        delays_s, job_times_s, max_overlay_bytes = [], [], 0
        io_bytes, loop_s, process_s = read_io_bytes(), time.thread_time(), time.process_time()
        for _ in range(release_count := round(rate_per_s * INTERVAL_S)):
            due_s += 1 / rate_per_s
            time.sleep(max(0, due_s - time.monotonic()))
            replica.add_release(is_fill=False)
            for _ in range(SYSTEM_CALLS_PER_RELEASE):
                os.stat(directory)
            if not results.empty():
                if isinstance(result := results.get(), Exception):
                    raise result
                result[0].complete(None)
                job_times_s.append(result[1])
                is_job_running = False
            max_overlay_bytes = max(max_overlay_bytes, replica.overlay.size_bytes)
            if not is_job_running and replica.overlay.size_bytes >= Settings().checkpoint_bytes:
                thread.submit_job(replica.create_checkpoint_job())
                is_job_running = True
            delays_s.append(time.monotonic() - due_s)
        loop_s, process_s = time.thread_time() - loop_s, time.process_time() - process_s
        fields = {
            "delay_p90_ms": 1000 * get_percentile(delays_s, 90),
            "delay_p99_ms": 1000 * get_percentile(delays_s, 99),
            "loop_us": 1e6 * loop_s / release_count,
            "disk_thread_us": 1e6 * (process_s - loop_s) / release_count,
            "checkpoint_share": sum(job_times_s) / INTERVAL_S,
            "max_overlay_mb": max_overlay_bytes / 1e6,
            "read_kb": (read_io_bytes()[0] - io_bytes[0]) / 1000 / release_count,
            "written_kb": (read_io_bytes()[1] - io_bytes[1]) / 1000 / release_count,
        }
        print(format_line(f"{role} from_{interval * INTERVAL_S}_s", fields), flush=True)
    thread.close()
    replica.database.close()


def main(arguments: list[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a later run reuses it")
    parser.add_argument("--role", choices=DIGEST_TYPES, default="coordinator")
    parser.add_argument("--releases", type=int, default=1_000_000)
    parser.add_argument("--rate", type=float, default=500, help="releases a second")
    parser.add_argument("--seconds", type=float, default=300)
    options = parser.parse_args(arguments)
    enlarge_young_generation()
    options.directory.mkdir(parents=True, exist_ok=True)
    fill_database(options.directory, options.role, options.releases)
    run_load(options.directory, options.role, options.rate, options.seconds)


if __name__ == "__main__":
    main()
