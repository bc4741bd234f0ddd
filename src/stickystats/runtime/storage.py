"""A replica's data directory: its lock, its files and the thread that writes checkpoints."""

import hashlib
import threading
from collections.abc import Callable
from contextlib import ExitStack
from queue import Empty, SimpleQueue
from typing import Any

from stickystats.consensus.errors import DamagedState
from stickystats.consensus.storage.disk import Disk, DiskJob
from stickystats.runtime.config import NodeConfig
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
) -> Disk:
    """Lock `config.data_directory` and open its files until `resources` is closed."""
    directory = config.data_directory.resolve()
    create_directory(directory)
    resources.enter_context(lock_directory(directory))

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
    return Disk(segments, database, witness)


class DiskThread:
    """Runs `DiskJob`s. The callbacks are called on this thread."""

    def __init__(
        self, on_result: Callable[[DiskJob, Any], None], on_error: Callable[[Exception], None]
    ) -> None:
        self._on_result = on_result
        self._on_error = on_error
        self._jobs: SimpleQueue[DiskJob | None] = SimpleQueue()  # holds at most one job
        self._thread = threading.Thread(target=self._run_jobs, name="database", daemon=True)
        self._thread.start()

    def submit_job(self, job: DiskJob) -> None:
        self._jobs.put(job)

    def close(self) -> None:
        self._jobs.put(None)
        self._thread.join()

    def _wait_for_job(self) -> DiskJob | None:
        try:
            return self._jobs.get(timeout=TRIM_DELAY_S)
        except Empty:
            trim_heap()
            return self._jobs.get()

    def _run_jobs(self) -> None:
        try:
            while job := self._wait_for_job():
                self._on_result(job, job.run())
                del job  # an idle thread must not keep the rows of its last checkpoint alive
        except Exception as error:
            self._on_error(error)
