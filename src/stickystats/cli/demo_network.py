"""A small replicated network on synthetic data, and a tour of its guarantees."""

import shlex
import shutil
import signal
import sys
import tempfile
import time
import tomllib
from pathlib import Path

from stickystats.cli.common.output import print_release
from stickystats.client.client import CONFIG_VARIABLE, Client
from stickystats.client.statistics import Count, Edges, Histogram, Mean, Statistic
from stickystats.cluster.monitoring.status import get_cluster_status, list_nodes
from stickystats.cluster.network import CLIENT_CONFIG_NAME
from stickystats.cluster.processes import (
    ClusterError,
    remove_witnesses,
    signal_node,
    start_cluster,
    stop_cluster,
)
from stickystats.cluster.provisioning.layout import get_site_names, init_cluster
from stickystats.demo.events import CONCEPTS_PATH, EVENT_SCHEMA_PATH, write_event_site
from stickystats.demo.synthetic import SCHEMA_PATH, get_site_sizes, write_site
from stickystats.ingest.vocabulary.build import build_vocabulary
from stickystats.privacy.amounts import parse_cost
from stickystats.runtime.config import COORDINATOR_GROUP
from stickystats.steward.operations import get_budget, publish_snapshot
from stickystats.store.options import LoadOptions

DATASET = "patients"
EVENT_DATASET = "clinical"
SNAPSHOT = "2027-01"
BUDGET = "rho=1"
SEED = 1
COHORT = "age >= 65 AND has_code(diagnoses, 'E11*')"
REWORDED_COHORT = "NOT (age <= 64 OR NOT has_code(diagnoses, 'E11*', 'E11.9'))"


def run_demo(
    directory: Path, site_count: int, row_range: tuple[int, int], keep_running: bool
) -> None:
    """Run the tour in `directory`. If `keep_running`, serve until a signal raises an exception."""
    row_counts = get_site_sizes(site_count, *row_range, SEED)
    sites = get_site_names(site_count)
    with tempfile.TemporaryDirectory() as temporary_name:
        build_vocabulary(CONCEPTS_PATH, vocabulary_path := Path(temporary_name, "vocabulary"))
        init_cluster(
            directory,
            site_count,
            [SCHEMA_PATH, EVENT_SCHEMA_PATH],
            parse_cost(BUDGET),
            vocabulary_path=vocabulary_path,
            vocabulary_datasets=[EVENT_DATASET],
        )
    try:
        print(f"1. Starting {site_count} sites and a coordinator, each of 3 replica processes.")
        start_cluster(directory)
        print(f"2. Publishing {sum(row_counts):,} synthetic patients per dataset, with {BUDGET}.")
        _publish_sites(directory, sites, row_counts)
        with Client.from_config(directory / CLIENT_CONFIG_NAME, on_progress=None) as client:
            _show_sticky_release(directory, client, sites)
        _print_instructions(directory)
        if keep_running:
            print("\nThe network is running. Press Ctrl-C to stop it.")
            while True:
                signal.pause()
    finally:
        for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            signal.signal(signal_number, signal.SIG_IGN)  # An interrupted stop leaves replicas.
        stop_cluster(directory)
        remove_witnesses(directory)


def _publish_sites(directory: Path, sites: list[str], row_counts: list[int]) -> None:
    for index, (site, row_count) in enumerate(zip(sites, row_counts, strict=True)):
        source = directory / site / f"{DATASET}.parquet"
        write_site(source, index, row_count, SEED)
        publish_snapshot(directory / site, DATASET, SNAPSHOT, [source])
        source, events = write_event_site(directory / site / EVENT_DATASET, index, row_count, SEED)
        options = LoadOptions(event_paths=tuple(events.items()))
        publish_snapshot(directory / site, EVENT_DATASET, SNAPSHOT, [source], options=options)


def _create_statistics(where: str, rho: str) -> list[Statistic]:
    return [
        Count(where=where, rho=rho),
        Histogram([Edges("age", [65, 75, 85, 121]), "sex"], where=where, rho=rho),
        Mean("hba1c", 4, 14, where=where, rho=rho),
    ]


def _get_charges(directory: Path, sites: list[str]) -> list[str]:
    return [get_budget(directory / site, DATASET)["charged"] for site in sites]


def _kill_leaders(directory: Path, groups: set[str]) -> list[str]:
    names = [
        status.name
        for status in get_cluster_status(directory)
        if status.state == "leader" and status.group in groups
    ]
    for node in list_nodes(directory):
        if node.name in names:
            signal_node(node, signal.SIGKILL)
    return names


def _show_sticky_release(directory: Path, client: Client, sites: list[str]) -> None:
    print(f"3. Requesting a release for: {COHORT}\n")
    start_s = time.monotonic()
    release = client.release(DATASET, _create_statistics(COHORT, "0.01"))
    elapsed_s = time.monotonic() - start_s
    print_release(release)
    charges = _get_charges(directory, sites)
    print(f"It took {elapsed_s * 1000:.0f} ms. Each site has charged rho={charges[0]}.\n")

    start_cluster(directory)  # Returns once every group has a leader to kill.
    killed_names = _kill_leaders(directory, {COORDINATOR_GROUP, sites[0]})
    print(f"4. Killed the leaders {' and '.join(killed_names)} with SIGKILL.")
    print(f"   Retrying, reworded: {REWORDED_COHORT}")
    retry = client.release(DATASET, _create_statistics(REWORDED_COHORT, "0.010"))
    retry_charges = _get_charges(directory, sites)
    if retry.document != release.document or retry_charges != charges:
        raise ClusterError(
            f"the retry returned release {retry.id} with charges {retry_charges}; "
            f"expected the bytes of release {release.id} with charges {charges}"
        )
    print(f"   Same bytes: both documents are the same {len(retry.document):,} bytes.")
    print(f"   No second charge: each site's ledger still shows rho={retry_charges[0]}.")
    start_cluster(directory)
    print("   Restarted the killed replicas.\n")


def _print_instructions(directory: Path) -> None:
    command = "stickystats"
    executable = Path(sys.executable).with_name(command)
    if executable.exists() and shutil.which(command) != str(executable):
        command = shlex.quote(str(executable))
    print("5. While the demo runs, query it from another terminal:\n")
    for line in (
        f"export {CONFIG_VARIABLE}={shlex.quote(str(directory / CLIENT_CONFIG_NAME))}",
        f'{command} count {DATASET} --where "smoker AND bmi >= 30" --rho 0.001',
        f"{command} histogram {DATASET} --by sex --by age=0,18,65,121 --rho 0.001",
        f"{command} mean {DATASET} systolic_bp --by sex --rho 0.01",
        f"{command} codes bleeding --dataset {EVENT_DATASET}",
        f'{command} count {EVENT_DATASET} --where "count(drugs) > 3" --rho 0.001',
        f"{command} site budget {shlex.quote(str(directory / 'site-01'))} --dataset {DATASET}",
        f"{command} cluster status {shlex.quote(str(directory))}",
    ):
        print(f"   {line}")
    url = tomllib.loads((directory / CLIENT_CONFIG_NAME).read_text())["urls"][0]
    print(f"\n   # Or open the console at {url}, with the token in {CLIENT_CONFIG_NAME}.")
