"""Measures the rate and peak memory of an event load: python -m benchmarks.event_load DIRECTORY"""

import argparse
import multiprocessing
import resource
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from stickystats.ingest.load import load_snapshot
from stickystats.query.schema.model import parse_schema
from stickystats.store.options import LoadOptions, Progress

SHARD_PATIENT_COUNT = 16_384
MEAN_EVENT_COUNT = 500
LOG_DEVIATION = 1.6  # Of the events per patient, which are log-normal.
CODE_COUNT = 60_000
SCHEMA = parse_schema("""
dataset = "events"
key = "id"
excess_events = "thin"
columns.age = { type = "integer", min = 0, max = 120 }
[events.facts]
start = { type = "date", min = 2000-01-01, max = 2030-12-31 }
code = { type = "code", pattern = "[0-9]+" }
value = { type = "decimal", scale = 1, min = 0, max = 10000, nullable = true }
""")


def write_shard(arguments: argparse.Namespace, first_id: int) -> None:
    generator = np.random.default_rng(first_id)
    ids = np.arange(first_id, min(first_id + SHARD_PATIENT_COUNT, arguments.patient_count))
    patients = pa.table({"id": ids, "age": ids % 100})
    pq.write_table(patients, arguments.directory / f"patients/part-{first_id}.parquet")
    counts = MEAN_EVENT_COUNT * generator.lognormal(
        -(LOG_DEVIATION**2) / 2, LOG_DEVIATION, len(ids)
    )
    keys = np.repeat(ids, counts.astype(np.int64))
    if arguments.shuffle:
        keys = generator.integers(arguments.patient_count, size=len(keys))
    weights = (np.arange(CODE_COUNT) + 30.0) ** -1.5
    codes = generator.choice(CODE_COUNT, len(keys), p=weights / weights.sum())
    days = generator.integers(11_000, 18_300, len(keys), np.int32)
    values = pa.array(generator.lognormal(3, 0.5, len(keys)).round(1), mask=codes % 3 == 0)
    table = pa.table(
        {"id": keys, "start": pa.array(days, pa.date32()), "code": codes, "value": values}
    )
    if arguments.shuffle:  # Files that share a patient's days need an id.
        table = table.append_column("fact_id", pa.array((first_id << 32) + np.arange(len(keys))))
    write_table = pyarrow.csv.write_csv if arguments.format == "csv" else pq.write_table
    write_table(table, arguments.directory / f"facts/part-{first_id}.{arguments.format}")


def measure_load(directory: Path, options: LoadOptions) -> None:
    end_times_s: dict[str, float] = {}

    def record_progress(progress: Progress) -> None:
        end_times_s[progress.stage] = time.perf_counter() - start_s

    with tempfile.TemporaryDirectory(dir=directory) as name:
        start_s, cpu_start_s = time.perf_counter(), time.process_time()
        paths = [directory / "patients"]
        _, report = load_snapshot(SCHEMA, paths, Path(name) / "store", options, record_progress)
        wall_s, cpu_s = time.perf_counter() - start_s, time.process_time() - cpu_start_s
    count = report.events["facts"].event_count + report.events["facts"].thinned_count
    peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    print("Stages ended at:", ", ".join(f"{name} {it:.1f} s" for name, it in end_times_s.items()))
    print(
        f"{count:,} events in {wall_s:.1f} s: {count / wall_s / 1e6:.2f} million per second, "
        f"{cpu_s / count * 1e9:.0f} ns of CPU time each, peak memory {peak_mib:,} MiB"
    )


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="An export that exists there is reused.")
    parser.add_argument("--patient-count", type=int, default=200_000)
    parser.add_argument("--format", choices=["parquet", "csv"], default="parquet")
    parser.add_argument("--shuffle", action="store_true", help="Give each event a random patient.")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--memory-limit", type=int, default=2048, metavar="MIB")
    arguments = parser.parse_args()
    directory = arguments.directory
    if not (directory / "facts").exists():
        for name in ("patients", "facts"):
            (directory / name).mkdir(parents=True)
        # Other processes generate the export, so that this one's peak memory is the load's.
        with ProcessPoolExecutor(arguments.threads, multiprocessing.get_context("spawn")) as pool:
            first_ids = range(0, arguments.patient_count, SHARD_PATIENT_COUNT)
            list(pool.map(partial(write_shard, arguments), first_ids))
    options = LoadOptions(
        event_paths=(("facts", directory / "facts"),),
        event_ids=("facts=fact_id",) if arguments.shuffle else (),
        threads=arguments.threads,
        memory_limit_bytes=arguments.memory_limit << 20,
    )
    measure_load(directory, options)


if __name__ == "__main__":
    run_benchmark()
