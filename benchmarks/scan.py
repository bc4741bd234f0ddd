"""CPU time of Store.evaluate_batch per request shape, on one site, with cold CPU caches.

    python -m benchmarks scan --directory DIR [--dataset claims] [--rows N]

The source and the store are built in DIR unless they are there. Before each release a buffer
larger than the caches is read, as other sites' scans would do on a shared host.
"""

import argparse
import json
import random
import shutil
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.traffic import Traffic
from stickystats.demo.synthetic import SCHEMA_PATH, write_site
from stickystats.ingest.load import load_snapshot
from stickystats.query.request import canonicalize_request, decode_request
from stickystats.query.schema.model import parse_schema
from stickystats.query.statistics.codec import decode_statistic, encode_statistic
from stickystats.site.server.methods import CHUNK_SIZE_BYTES
from stickystats.store.scan import snapshot, splitting
from tests.support.oracle import Oracle

EVICTION_BYTES = 96 << 20
TYPICAL_SITE_INDEX = 4  # With seed 1, its 8.4 codes per row are the mean of 40 sites.
FLAG_COUNT = 40
PROCEDURE_COUNT = 300_000
# Unlike the patients: a wide first column, a 40-bit column, many columns and a huge vocabulary.
CLAIMS_SCHEMA = f"""
dataset = "claims"
key = "id"
[columns]
provider = {{ type = "integer", min = 0, max = 49999 }}
amount = {{ type = "integer", min = 0, max = {10**12}, nullable = true }}
day = {{ type = "date", min = 1990-01-01, max = 2040-01-01 }}
region = {{ type = "category", values = {json.dumps([f"r{index}" for index in range(50)])} }}
stay = {{ type = "integer", min = 0, max = 365 }}
procedures = {{ type = "codes", pattern = "[0-9]+" }}
""" + "".join(f'flag{index} = {{ type = "boolean" }}\n' for index in range(FLAG_COUNT))


def write_claims(path: Path, row_count: int) -> None:
    generator = np.random.default_rng(1)
    codes = pa.array([f"{index:06d}" for index in generator.permutation(PROCEDURE_COUNT)])
    ranks = (PROCEDURE_COUNT ** generator.random(3 * row_count)).astype(np.int32) - 1
    amounts = np.minimum(generator.lognormal(10, 3, row_count), 1e12).astype(np.int64)
    columns = {
        "id": np.arange(row_count),
        "provider": generator.integers(0, 50_000, row_count),
        "amount": pa.array(amounts, mask=generator.random(row_count) < 0.1),
        "day": pa.array(generator.integers(16_000, 20_000, row_count, np.int32), pa.date32()),
        "region": pa.array([f"r{i}" for i in range(50)]).take(generator.integers(0, 50, row_count)),
        "stay": np.minimum(generator.geometric(0.1, row_count), 365),
        "procedures": pa.ListArray.from_arrays(np.arange(row_count + 1) * 3, codes.take(ranks)),
    } | {f"flag{i}": generator.random(row_count) < 0.6 / (1 + i % 8) for i in range(FLAG_COUNT)}
    pq.write_table(pa.table(columns), path)


def generate_claims_requests(count: int, seed: int = 1) -> list[tuple[str, bytes]]:
    source = random.Random(seed)

    def sample_where() -> str:
        criteria = [
            f"amount >= {source.randrange(10**6)}",
            f"day >= DATE '{source.randint(2014, 2023)}-{source.randint(10, 12)}-01'",
            f"region IN ('r{source.randrange(25)}', 'r{source.randrange(25, 50)}')",
            f"NOT flag{source.randrange(FLAG_COUNT)}",
            f"has_code(procedures, '{source.randrange(300):03d}*')",
            f"provider < {source.randrange(50_000)}",
        ]
        return " AND ".join(source.sample(criteria, 3))

    def sample_code_list() -> str:
        codes = (f"'{code:06d}'" for code in source.sample(range(PROCEDURE_COUNT), 2000))
        return f"has_code(procedures, {', '.join(codes)})"

    region = {"column": "region"}
    providers = {"column": "provider", "edges": list(range(0, 50_001, 125))}
    shapes = {
        "count": lambda: {"kind": "count"},
        "histogram": lambda: {"kind": "histogram", "by": [region, {"column": "flag39"}]},
        "mean": lambda: {"kind": "mean", "column": "amount", "lower": 0, "upper": 10**6},
        "variance": lambda: {"kind": "variance", "column": "stay", "by": [region]},
        "code_list": lambda: {"kind": "count", "where": sample_code_list()},
        "large_histogram": lambda: {
            "kind": "histogram",
            "by": [region, providers],
            "where": "TRUE",
        },
    }
    requests = []
    for shape in source.choices(list(shapes), [50, 20, 15, 9, 3, 3], k=count):
        statistic = {"where": sample_where(), "rho": "1"} | shapes[shape]()
        body = {"dataset": "claims", "statistics": [statistic]}
        requests.append((shape, json.dumps(body).encode()))
    return requests


def copy_store(source: Path, destination: Path) -> None:
    """Copy as a replica does: in chunks, whose size decides the page size of the mapping."""
    destination.mkdir()
    for path in source.iterdir():
        with path.open("rb") as file, (destination / path.name).open("wb") as copy:
            shutil.copyfileobj(file, copy, CHUNK_SIZE_BYTES)


def prepare_store(
    directory: Path, dataset: str, schema_text: str, row_count: int
) -> snapshot.Store:
    source, store_directory = directory / "source.parquet", directory / "store"
    directory.mkdir(parents=True, exist_ok=True)
    if not source.exists():
        if dataset == "claims":
            write_claims(source, row_count)
        else:
            write_site(source, TYPICAL_SITE_INDEX, row_count, seed=1)
    if not store_directory.exists():
        started_s, started_cpu_s = time.perf_counter(), time.process_time()
        load_snapshot(parse_schema(schema_text), [source], directory / "built")
        elapsed_s, cpu_s = time.perf_counter() - started_s, time.process_time() - started_cpu_s
        print(f"built in {elapsed_s:.1f} s ({cpu_s:.1f} CPU s)")
        copy_store(directory / "built", store_directory)
        shutil.rmtree(directory / "built")
    return snapshot.open_store(store_directory)


def print_times(times_ms: dict[str, list[float]]) -> None:
    print(f"{'CPU ms':16} {'n':>5} {'mean':>8} {'p50':>8} {'p99':>8}")
    overall = [time_ms for values in times_ms.values() for time_ms in values]
    for shape, values in [*sorted(times_ms.items()), ("all", overall)]:
        median, tail = np.percentile(values, [50, 99])
        print(f"{shape:16} {len(values):5} {np.mean(values):8.3f} {median:8.3f} {tail:8.3f}")
    print(f"mean {np.mean(overall):.3f} ms per release")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--dataset", choices=["patients", "claims"], default="patients")
    parser.add_argument("--rows", type=int, default=11_000_000)
    parser.add_argument("--releases", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=1, help="of the requests")
    parser.add_argument("--shapes", nargs="+", help="keep only these shapes of the traffic")
    parser.add_argument("--batch", type=int, default=1, help="releases per evaluation")
    parser.add_argument("--kernel", help="avx512, avx2 or baseline; default: the fastest")
    parser.add_argument("--check", type=int, default=1, help="releases per shape for the oracle")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    splitting.MAX_THREADS = 1  # The times are those of the calling thread.
    if arguments.kernel:
        snapshot.KERNEL_NAME = arguments.kernel
    if arguments.dataset == "claims":
        schema_text = CLAIMS_SCHEMA
        requests = generate_claims_requests(arguments.releases, arguments.seed)
    else:
        traffic = Traffic(arguments.seed, analyst_count=1).generate_requests(arguments.releases)
        schema_text, requests = SCHEMA_PATH.read_text(), [(r.shape, r.body) for r in traffic]
    requests = [entry for entry in requests if not arguments.shapes or entry[0] in arguments.shapes]
    store = prepare_store(arguments.directory, arguments.dataset, schema_text, arguments.rows)
    manifest = store.manifest
    releases = [canonicalize_request(decode_request(body), manifest.schema) for _, body in requests]
    size_bytes = sum(file.size_bytes for file in manifest.files.values())
    print(f"{manifest.row_count} rows, {size_bytes / manifest.row_count:.1f} bytes per row")
    print(f"kernel {snapshot.KERNEL_NAME}")
    store.load()

    eviction_buffer = np.ones(EVICTION_BYTES // 8, np.int64)
    times_ms: dict[str, list[float]] = defaultdict(list)
    values = []
    for start in range(0, len(releases), arguments.batch):
        batch = releases[start : start + arguments.batch]
        definitions = [list(map(encode_statistic, release)) for release in batch]
        eviction_buffer.max()
        decoded = [list(map(decode_statistic, release)) for release in definitions]  # As sites do.
        started_ns = time.thread_time_ns()
        values += store.evaluate_batch(decoded, manifest.schema, hides_row_codes=False)
        time_ms = (time.thread_time_ns() - started_ns) / 1e6 / len(batch)
        times_ms[requests[start][0] if arguments.batch == 1 else "batched"].append(time_ms)

    if arguments.check:
        oracle = Oracle(schema_text, arguments.directory / "source.parquet")
        checked_counts: dict[str, int] = defaultdict(int)
        for (shape, body), release_values in zip(requests, values, strict=True):
            actual = [x.tolist() for x in release_values]
            checked_counts[shape] += 1
            if checked_counts[shape] <= arguments.check:
                expected = [x.ravel().tolist() for x in oracle.evaluate_request(json.loads(body))]
                if actual != expected:
                    raise SystemExit(f"the scan differs from the oracle for {body!r}")
    print_times(times_ms)


if __name__ == "__main__":
    main()
