"""Archives a small stopped cluster, with the answers that every later version must give on it.

    python -m tests.compatibility.stored_cluster tests/compatibility/VERSION.tar.xz

Run this file in the release's checkout. Add one archive per release, and never regenerate an
old one. Its keys and token protect nothing.
"""

import json
import re
import shutil
import sys
import tarfile
import tempfile
from contextlib import closing, contextmanager
from pathlib import Path

from stickystats.cluster.provisioning.groups import create_witness_path
from stickystats.cluster.provisioning.ports import allocate_ports
from stickystats.demo import events, synthetic
from stickystats.steward import operations as steward
from stickystats.store.options import LoadOptions
from tests.support.network import Network, run_command, start_network, wait_until

SITE_COUNT = 2
ADDRESS_PATTERN = re.compile(r"127\.0\.0\.1:\d+")
WITNESS_PATTERN = re.compile(r'(?<=^witness_path = ")[^"]+', re.MULTILINE)
CHECKPOINTED_STATISTICS = [
    {"kind": "count", "where": "age >= 65 AND has_code(diagnoses, 'E11*')", "rho": "0.01"},
    {"kind": "mean", "column": "bmi", "by": [{"column": "sex"}], "epsilon": "0.1"},
]
LOGGED_STATISTICS = [
    {"kind": "histogram", "by": [{"cases": ["smoker", "hba1c > 6.5"]}], "rho": "0.02"},
    {"kind": "variance", "column": "age", "rho": "0.02"},
]
UNASKED_STATISTICS = [
    {
        "kind": "histogram",
        "where": "last_visit >= '2022-01-01' AND NOT has_code(medications, 'A10*')",
        "by": [{"column": "race"}, {"column": "age", "edges": [0, 18, 65, 121]}],
        "rho": "0.05",
    },
    CHECKPOINTED_STATISTICS[0],
]
EVENT_DATASET = "clinical"
STUDY = {
    "code_sets": {"nsaids": {"descendants": ["M01A"]}, "bleeding": {"codes": ["K92*"]}},
    "define": {
        "entry": "first(drugs[nsaids])",
        "drug": "entry.code",
        "bleeds": "conditions[bleeding] c WHERE c.start > entry.start",
        "days": "least(first(bleeds).start, entry.period_end) - entry.start",
    },
}
SAVED_EVENT_STATISTICS = [
    {"kind": "count", "where": "exists(bleeds)", "rho": "0.01"},
    {"kind": "mean", "column": "days", "lower": 0, "upper": 730, "rho": "0.01"},
]
PENDING_EVENT_REQUESTS = [
    [{"kind": "count", "where": "count(drugs[nsaids]) >= 2", "rho": "0.01"}],
    [{"kind": "histogram", "by": [{"column": "days", "edges": [0, 90, 9000]}], "margin": 50}],
]
UNASKED_EVENT_STATISTICS = [
    {"kind": "count", "where": "last(eras(drugs[nsaids], 30)).end > '2016-06-30'", "rho": "0.1"},
    {"kind": "histogram", "by": [{"column": "drug", "values": ["M01AH01"]}], "rho": "0.1"},
    SAVED_EVENT_STATISTICS[0],
]


def request_events(network, statistics, wait_s=60, **options):
    body = {"dataset": EVENT_DATASET, "statistics": statistics, **STUDY}
    response = network.call_api("POST", f"/v1/releases?wait={wait_s}", body, **options)
    assert response.status == (200 if wait_s else 202), response.body
    return response.body.decode()


def read_ledgers(network):
    return {
        site: {
            "budget": network.get_budget(site),
            "draws": run_command("site", "ledger", network.directory / site, "--json").stdout,
        }
        for site in network.sites
    }


def request_document(network, statistics, **options):
    response = network.request_release(statistics, **options)
    assert response.status == 200, response.body
    return response.body.decode()


@contextmanager
def open_stored_cluster(archive_path, directory):
    """Yield the archive's stopped network, on free ports, and its expected answers."""
    with tarfile.open(archive_path) as archive:
        archive.extraction_filter = getattr(tarfile, "tar_filter", None)  # Python 3.11.4 and later.
        archive.extractall(directory)
    texts = {path: path.read_text() for path in directory.rglob("*.toml")}
    addresses = sorted(set(ADDRESS_PATTERN.findall("".join(texts.values()))))
    ports = dict(zip(addresses, allocate_ports(len(addresses)), strict=True))
    for path, text in texts.items():
        # The archived witness paths are absolute, so concurrent runs would share those files.
        text = WITNESS_PATTERN.sub(str(create_witness_path(path.parent.name)), text)
        path.write_text(ADDRESS_PATTERN.sub(lambda match: f"127.0.0.1:{ports[match[0]]}", text))
    network = Network(directory / "cluster", SITE_COUNT, "patients")
    assert not any(node.config.witness_path.exists() for node in network.nodes.values())
    # The archive outlives its certificates.
    for group in ("coordinator", *network.sites):
        run_command("certificates", "renew", network.directory / group)
    with closing(network):
        yield network, json.loads((directory / "expected.json").read_text())


@contextmanager
def start_stored_cluster(archive_path, directory):
    with open_stored_cluster(archive_path, directory) as (network, expected):
        network.start_all()
        yield network, expected


def has_checkpoints(network):
    databases = [network.get_data_directory(name).glob("records.sqlite*") for name in network.nodes]
    return all(any(b"patients" in path.read_bytes() for path in paths) for paths in databases)


def publish_events(network):
    for index, site in enumerate(network.sites):
        source, paths = events.write_event_site(network.directory.parent / site, index, 500, 1)
        arguments = (network.directory / site, EVENT_DATASET, "first", [source])
        options = LoadOptions(event_paths=tuple(paths.items()))
        steward.publish_snapshot(*arguments, options=options, is_unwatched=True)


def create_archive(archive_path, directory):
    vocabulary_path = directory / "vocabulary"
    run_command("vocabulary", "build", events.CONCEPTS_PATH, "--output", vocabulary_path)
    schema_paths = [synthetic.SCHEMA_PATH, events.EVENT_SCHEMA_PATH]
    with start_network(
        directory, SITE_COUNT, schema_path=schema_paths, vocabulary_path=vocabulary_path
    ) as network:
        network.publish_all("first", row_count=500)
        publish_events(network)
        body = {"name": "ada", "quota": {"patients": "0.5"}}
        token = network.call_api("POST", "/v1/analysts", body).json()["token"]
        options = {"token": token, "headers": {"Idempotency-Key": "first"}}
        documents = [request_document(network, CHECKPOINTED_STATISTICS, **options)]
        documents.append(request_events(network, SAVED_EVENT_STATISTICS))
        wait_until(lambda: has_checkpoints(network))
        network.publish("site-01", "second", row_count=600, seed=2)
        steward.retire_snapshot(network.directory / "site-01", network.dataset, "first")
        documents.append(request_document(network, LOGGED_STATISTICS, token=token))
        network.kill_node(*network.get_names("site-02"))
        pending_ids = [
            json.loads(request_events(network, statistics, wait_s=0))["id"]
            for statistics in PENDING_EVENT_REQUESTS
        ]
        # Killed, not stopped: the latest entries are then only in the logs.
        network.kill_node(*network.nodes)
        ignored = shutil.ignore_patterns("node.log*", "node.lock")
        copy = shutil.copytree(network.directory, directory / "copy", ignore=ignored)
        network.start_all()
        documents += [network.get_release(item).body.decode() for item in pending_ids]
        assert all("statistics" in json.loads(document) for document in documents), documents
        expected = {"token": token, "documents": documents, "ledgers": read_ledgers(network)}
        expected["unasked_event_document"] = request_events(network, UNASKED_EVENT_STATISTICS)
        expected["unasked_document"] = request_document(network, UNASKED_STATISTICS)
    (directory / "expected.json").write_text(json.dumps(expected))
    with tarfile.open(archive_path, "w:xz") as archive:
        archive.add(copy, "cluster")
        archive.add(directory / "expected.json", "expected.json")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        create_archive(Path(sys.argv[1]), Path(temporary_directory))
