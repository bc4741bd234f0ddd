"""A replica's data directory: its lock, its files and the thread that writes checkpoints."""

import hashlib
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from queue import Empty, SimpleQueue
from typing import Any, Literal

from stickystats.consensus.errors import DamagedState
from stickystats.consensus.storage.disk import Disk, DiskJob
from stickystats.runtime.config import NodeConfig
from stickystats.runtime.disk_reserve import DiskReserve
from stickystats.runtime.files import lock_directory
from stickystats.runtime.memory import trim_heap
from stickystats.runtime.records.database import RecordDatabase
from stickystats.runtime.reinstatement import (
    DAMAGED_DIRECTORY_NAME,
    LOG_DIRECTORY_NAME,
    reinstate_files,
)
from stickystats.runtime.segment_files import SegmentFiles, create_directory
from stickystats.runtime.witness import WitnessFile

# Longer than the interval between checkpoints, so a replica under load keeps its heap.
TRIM_DELAY_S = 20.0


def open_disk(
    config: NodeConfig, resources: ExitStack, on_damage: Callable[[DamagedState], None]
) -> tuple[Disk, DiskReserve]:
    """Lock `config.data_directory` and open its files until `resources` is closed."""
    directory = config.data_directory.resolve()
    create_directory(directory)
    resources.enter_context(lock_directory(directory))
    reserve = DiskReserve(config)
    reserve.release_for_boot()

    # The genesis file tells clusters at one path apart and, unlike a certificate, never changes.
    identity = hashlib.sha256(bytes(directory) + b"\0" + config.genesis_file.read_bytes()).digest()
    witness = WitnessFile(config.witness_path, identity)
    resources.callback(witness.close)
    reinstate_files(directory)
    damaged_directory = directory / DAMAGED_DIRECTORY_NAME
    segments = SegmentFiles(directory / LOG_DIRECTORY_NAME, damaged_directory)
    resources.callback(segments.close)
    database = RecordDatabase(directory, damaged_directory, on_damage)
    resources.callback(database.close)
    return Disk(segments, database, witness, reserve.measure_level), reserve


class DiskThread:
    """Runs `DiskJob`s. The callbacks are called on this thread.

    While no job waits, `run_idle_step` is called until it returns False, and again after `wake`.
    """

    def __init__(
        self,
        run_idle_step: Callable[[], bool],
        on_result: Callable[[DiskJob, Any], None],
        on_error: Callable[[Exception], None],
    ) -> None:
        self._run_idle_step = run_idle_step
        self._on_result = on_result
        self._on_error = on_error
        # It holds at most one job.
        self._jobs: SimpleQueue[DiskJob | Literal["wake"] | None] = SimpleQueue()
        self._thread = threading.Thread(target=self._run_jobs, name="database", daemon=True)
        self._thread.start()

    def submit_job(self, job: DiskJob) -> None:
        self._jobs.put(job)

    def wake(self) -> None:
        self._jobs.put("wake")

    def close(self) -> None:
        self._jobs.put(None)
        self._thread.join()

    def _wait_for_job(self) -> DiskJob | None:
        trim_time_s: float | None = time.monotonic() + TRIM_DELAY_S
        while True:
            while self._jobs.empty() and self._run_idle_step():
                pass
            try:
                job = self._jobs.get(timeout=trim_time_s and max(0, trim_time_s - time.monotonic()))
            except Empty:
                trim_heap()
                trim_time_s = None
            else:
                if not isinstance(job, str):
                    return job

    def _run_jobs(self) -> None:
        try:
            while job := self._wait_for_job():
                self._on_result(job, job.run())
                del job  # an idle thread must not keep the rows of its last checkpoint alive
        except Exception as error:
            self._on_error(error)
