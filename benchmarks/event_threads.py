"""Measures an OMOP store's event scans by the number of threads, or by the memory limit.

    python -m benchmarks event_threads STORE --vocabulary FILE --library DIRECTORY

It ranks the PhenotypeLibrary's definitions by their time on one thread, and measures those at
`--percentiles`. Each delay is the median of 40 sites' longest. With `--copies`, the kernel scans
the store's blocks that many times, which stands for a larger site. Only that call is then timed.
"""

import argparse
import json
import time
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks.event_scan.measurement import bind_expression
from stickystats.atlas.cohort import import_cohort
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph
from stickystats.query.events.planning.vectors import list_domains
from stickystats.store.events import _events, evaluation
from stickystats.store.events.plan import plan_release
from stickystats.store.events.threads import ThreadAllocator
from stickystats.store.scan import snapshot
from stickystats.store.scan._scan import CHUNK_ROWS
from stickystats.store.table_cache import TableCache
from stickystats.store.vocabulary.reader import VocabularyFile

DELAY_RATIO = 312


class RepeatedBlocks:
    """Replaces `_events.run_program`, and records its duration."""

    def __init__(self, copy_count):
        self.wall_s = self.cpu_s = 0.0
        self._copy_count, self._run_program, self._indexes = copy_count, _events.run_program, {}

    def run_program(self, *arguments):
        arguments, block_count = list(arguments), arguments[4]
        domains, steps = arguments[5:7]
        arguments[4:7] = (
            block_count * self._copy_count,
            [(scan and self._repeat_scan(scan, block_count), *rest) for scan, *rest in domains],
            [(*step[:-1], self._repeat_planes(step, block_count)) for step in steps],
        )
        start_s, start_cpu_s = time.perf_counter(), time.process_time()
        size_bytes = self._run_program(*arguments)
        self.wall_s, self.cpu_s = time.perf_counter() - start_s, time.process_time() - start_cpu_s
        for step, repeated_step in zip(steps, arguments[6], strict=True):
            if step[0] == "write_planes":
                copies = repeated_step[-1].reshape(self._copy_count, -1)
                if (copies != copies[0]).any():
                    raise RuntimeError("the copies of a block have different outputs")
                step[-1][: copies.shape[1]] = copies[0]
        return size_bytes

    def _repeat_planes(self, step, block_count):
        if step[0] not in ("read_planes", "write_planes"):
            return step[-1]
        return np.tile(step[-1][: block_count * step[3][0] * CHUNK_ROWS // 8], self._copy_count)

    def _repeat_scan(self, scan, block_count):
        search, starts, runs, offsets, *rest = scan
        if id(runs) not in self._indexes:
            count = self._copy_count
            bounds = starts.astype(np.int64)
            positions = np.arange(len(runs)) + (count - 1) * bounds[runs["code"]]
            strides, copies = np.diff(bounds)[runs["code"]], np.empty(count * len(runs), runs.dtype)
            copy = runs.copy()
            for number in range(count):
                copies[positions + number * strides] = copy
                copy["block"] += block_count
            self._indexes[id(runs)] = (starts * count, copies, np.tile(offsets, count))
        return search, *self._indexes[id(runs)], *rest


def select_plans(store, arguments):
    """Return (name, plan, values) for each percentile."""
    schema, vocabulary, rows = store.manifest.schema, VocabularyFile(arguments.vocabulary), []
    for path in sorted((arguments.library / "inst/cohorts").glob("*.json")):
        fields = import_cohort(json.loads(path.read_bytes()))
        compiler = Compiler(Graph(schema, vocabulary), fields["code_sets"], fields["define"])
        plan = plan_release(bind_expression(compiler, "exists(cohort)"), schema)
        start_s = time.process_time()
        values = store.evaluate_plan(plan, False)[0].tolist()
        time_s = (time.process_time() - start_s) * arguments.copies
        rows.append((time_s + DELAY_RATIO * plan.patient_time_s, path.stem, plan, values))
    rows.sort(key=lambda row: row[:2])
    return [rows[round(percent / 100 * (len(rows) - 1))][1:] for percent in arguments.percentiles]


def check_values(store, plan, expected, is_delayed, thread_count=1):
    values = store.evaluate_plan(plan, is_delayed, threads=ThreadAllocator(thread_count))
    if values[0].tolist() != expected:
        raise RuntimeError(f"the values are {values[0].tolist()}, expected {expected}")


def measure_threads(store, plans, arguments):
    blocks, row_count = (
        RepeatedBlocks(arguments.copies),
        store.manifest.row_count * arguments.copies,
    )
    count_threads, get_padding = evaluation.sample_max_thread_count, evaluation.get_worker_padding
    print(f"{row_count:,} rows. Threads: wall and CPU seconds without the delay | with it")
    with (
        mock.patch.object(_events, "run_program", blocks.run_program),
        mock.patch.multiple(
            evaluation,
            sample_max_thread_count=lambda _, ranges: count_threads(row_count, ranges),
            get_worker_padding=lambda time_s, _, *rest: get_padding(time_s, row_count, *rest),
        ),
    ):
        for name, plan, expected in plans:
            print(f"Definition {name}, d = {1000 * plan.patient_time_s:.2f} ms")
            for thread_count in arguments.threads:
                texts = []
                for is_delayed in (False, True):
                    check_values(store, plan, expected, is_delayed, thread_count)
                    texts.append(f"{blocks.wall_s:.3f} {blocks.cpu_s:.3f}")
                print(f"{thread_count}: {' | '.join(texts)}", flush=True)


def read_resident_bytes(field):
    return int(Path("/proc/self/status").read_text().partition(field)[2].split()[0]) << 10


def measure_memory(plans, arguments):
    """The limit is the base and a share of the definition's tables."""
    print("Share: limit and peak MiB | wall and CPU seconds without the delay | wall with it")
    for name, plan, expected in plans:
        (file,) = snapshot.open_store(arguments.store).manifest.files.values()
        names = {domain.table for domain in list_domains(plan.program)}
        base_bytes = sum(part.stop - part.start for part in file.parts if not part.table)
        table_bytes = sum(part.stop - part.start for part in file.parts if part.table in names)
        print(f"Definition {name}, {table_bytes >> 20} MiB of tables")
        for share in arguments.memory_shares:
            limit_bytes = base_bytes + int(share * table_bytes)
            Path("/proc/self/clear_refs").write_text("5")  # Resets VmHWM.
            start_bytes = read_resident_bytes("VmRSS:")
            store = snapshot.open_store(arguments.store, TableCache(limit_bytes))
            times_s = []
            for is_delayed in (False, False, True):  # The first also loads the whole tables.
                start_s, start_cpu_s = time.perf_counter(), time.process_time()
                check_values(store, plan, expected, is_delayed)
                times_s += [time.perf_counter() - start_s, time.process_time() - start_cpu_s]
            peak_mib = read_resident_bytes("VmHWM:") - start_bytes >> 20
            figures = f"{times_s[2]:.3f} {times_s[3]:.3f} | {times_s[4]:.3f}"
            print(f"{share}: {limit_bytes >> 20} {peak_mib} | {figures}", flush=True)
            store.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("store", type=Path, help="a store's directory, with the OMOP schema")
    parser.add_argument("--vocabulary", type=Path, required=True)
    parser.add_argument("--library", type=Path, required=True, help="a PhenotypeLibrary checkout")
    parser.add_argument("--percentiles", type=float, nargs="+", default=[50, 90, 99])
    parser.add_argument("--copies", type=int, default=1)
    parser.add_argument("--threads", type=int, nargs="*", default=[1, 2, 4])
    parser.add_argument(
        "--memory-shares", type=float, nargs="*", default=[], help="of a definition's tables"
    )
    arguments = parser.parse_args()
    (store := snapshot.open_store(arguments.store)).load()
    plans = select_plans(store, arguments)
    with (
        mock.patch.object(snapshot, "sample_delay_s", lambda time_s: DELAY_RATIO * time_s),
        mock.patch.object(evaluation, "sample_delay_s", lambda time_s: DELAY_RATIO * time_s),
    ):
        if arguments.threads:
            measure_threads(store, plans, arguments)
        store.close()
        if arguments.memory_shares:
            measure_memory(plans, arguments)
