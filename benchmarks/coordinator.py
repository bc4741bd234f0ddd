"""The coordinator's CPU time and bytes per release, by stage, for networks too large to build.

    python -m benchmarks coordinator [--sites 40 200]

A site's true values are those of one small synthetic store, scaled to the site's size with Poisson
variation. Noise, signatures and assembly are production code.
"""

import argparse
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from benchmarks.report import format_line
from benchmarks.traffic import DATASET, SHAPE_PERCENTAGES, Traffic
from stickystats.coordinator.server.canonicalization import canonicalize_body
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.demo.synthetic import SCHEMA_PATH, get_site_sizes, write_site
from stickystats.ingest.load import load_snapshot
from stickystats.privacy.noise import sample_noise
from stickystats.protocol import messages
from stickystats.protocol.document import assemble_document, expand_document
from stickystats.protocol.roster import Roster
from stickystats.query.request import Pooling, canonicalize_request, decode_request
from stickystats.query.schema.model import encode_schema, load_schema
from stickystats.store.options import LoadOptions
from stickystats.store.scan.snapshot import Store, open_store
from tests.simulation.direct import MemoryRecords
from tests.support.documents import create_assembly_job, create_roster

SAMPLE_ROW_COUNT = 200_000
REQUEST_COUNT = 100
ANALYST, BUDGET = "ada", "1000000"


def time_call(function, *arguments):
    """Return the result, and the CPU time in milliseconds."""
    start_s = time.process_time()
    return function(*arguments), 1000 * (time.process_time() - start_s)


def create_genesis(roster: Roster, schema: bytes) -> tuple[commands.Command, ...]:
    return (
        *(commands.RegisterSite(member, b"authority") for member in roster.members),
        commands.CreateDataset(roster.lineage, schema, "rho", tuple(roster.site_names)),
        commands.CreateAnalyst(ANALYST, bytes(32), True, quota={DATASET: BUDGET}),
    )


def create_site_event(roster: Roster) -> messages.SiteEvent:
    """Return the event of a site that has published one snapshot."""
    snapshots = {"s1": messages.SnapshotView(None, 1, bytes(32), False)}
    view = messages.DatasetView(roster.lineage, BUDGET, messages.Policy(), (), "s1", snapshots)
    return messages.SiteEvent(1, messages.Position(1, bytes(32), bytes(32)), {DATASET: view})


def create_machine(site_count: int, schema: bytes) -> CoordinatorMachine:
    """Return a state machine in memory, in which every site has published."""
    observer = SimpleNamespace(on_reserved=lambda request: None, on_closed=lambda request: None)
    machine, roster = CoordinatorMachine(MemoryRecords(), None, observer), create_roster(site_count)
    machine.apply(commands.Genesis(create_genesis(roster, schema)))
    for site in roster.site_names:
        machine.apply(commands.RecordSiteEvent(site, create_site_event(roster)))
    return machine


def report_admission(site_count: int) -> None:
    schema = encode_schema(load_schema(SCHEMA_PATH))
    machine, pooling = create_machine(site_count, schema), Pooling("rho", site_count)
    times_ms = []
    for request in Traffic(0, 1).generate_requests(10 * REQUEST_COUNT):
        parsed, parse_ms = time_call(canonicalize_body, request.body, schema, pooling)
        command = commands.Admit(
            ANALYST, DATASET, None, 1, parsed.definitions, parsed.costs, columns=parsed.columns
        )
        release_id, admit_ms = time_call(machine.admission.admit, command)
        attempt = machine.state.requests[release_id].attempt
        votes = ((release_id, attempt, b""),)
        entries = [
            commands.RecordVotes(b"", machine.state.log_sequence, 0, {}, votes),
            commands.Publish(release_id, attempt, {}, b""),
        ]
        publish_ms = sum(time_call(machine.apply, entry)[1] for entry in entries)
        assert not machine.state.requests
        times_ms.append((parse_ms, admit_ms, publish_ms))
    means_us = (1000 * np.mean(times_ms, axis=0)).tolist()
    fields = dict(zip(("parse_us", "admit_us", "publish_us"), means_us, strict=True))
    print(format_line(f"admission.{site_count}", fields))


def report_assembly(store: Store, site_count: int) -> None:
    schema, random = load_schema(SCHEMA_PATH), np.random.default_rng(0)
    scales = np.array(get_site_sizes(site_count, 2_000_000, 20_000_000, seed=0)) / SAMPLE_ROW_COUNT

    def draw_values(statistic, true_values: np.ndarray, scale: float) -> np.ndarray:
        keys = [random.bytes(32) for _ in range(3)]
        noise = sample_noise(*keys, statistic.cost, statistic.sensitivity, statistic.value_count)
        return random.poisson(scale * true_values.ravel()) + noise

    sizes = defaultdict(list)
    for request in Traffic(0, 1).generate_requests(REQUEST_COUNT):
        statistics = canonicalize_request(
            decode_request(request.body), schema, Pooling("rho", site_count)
        )
        results = list(zip(statistics, store.evaluate(statistics), strict=True))
        site_values = [
            np.concatenate([draw_values(*result, scale) for result in results]) for scale in scales
        ]
        stored, cpu_ms = time_call(assemble_document, create_assembly_job(statistics, site_values))
        for name in (request.shape, "all"):
            sizes[name].append((len(expand_document(stored)), len(stored), cpu_ms))
    for name in (*SHAPE_PERCENTAGES, "all"):
        json_bytes, stored_bytes, cpu_ms = np.mean(sizes[name], axis=0).tolist()
        fields = {
            "json_bytes": int(json_bytes),
            "stored_bytes": int(stored_bytes),
            "assembly_ms": cpu_ms,
        }
        print(format_line(f"{name}.{site_count}", fields))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, nargs="+", default=[40, 200])
    site_counts = parser.parse_args().sites
    with tempfile.TemporaryDirectory() as name:
        source_path, store_directory = Path(name) / "rows.parquet", Path(name) / "store"
        write_site(source_path, 0, SAMPLE_ROW_COUNT, 0)
        load_snapshot(load_schema(SCHEMA_PATH), [source_path], store_directory, LoadOptions())
        for count in site_counts:
            report_admission(count)
            report_assembly(open_store(store_directory), count)
