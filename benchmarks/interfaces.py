"""Times HTTP, the Python client and the command on small and large releases, and on events.

Run from the repository's root: python -m benchmarks interfaces

A first-time request differs from all earlier ones in its rho. Each client step starts from the
document's bytes, so it includes the decoding that it needs. CPU time is the caller's alone.
"""

import argparse
import copy
import io
import itertools
import json
import resource
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import matplotlib.pyplot
import numpy as np

from stickystats import Edges, Release
from tests.support.cohorts import start_clinical_network
from tests.support.network import run_command, start_network

LARGE_AXES = [
    {"column": "admissions", "edges": list(range(201))},
    {"column": "age", "edges": list(range(101))},
]
SHAPES = {
    "count": {"kind": "count", "where": "age >= 65"},
    "20,000 counts": {"kind": "histogram", "by": LARGE_AXES},
    "20,000 means": {"kind": "mean", "column": "bmi", "by": LARGE_AXES},
}
DESIGN = {"entry": {"table": "drugs", "code_set": {"descendants": ["M01A"]}, "prior_days": 365}}
DEFINITIONS = {"days": "last(drugs).start - first(drugs).start", "has_labs": "exists(labs)"}
_request_numbers = itertools.count(1)


def create_new_rho():
    return f"0.0001{next(_request_numbers):06d}"


def create_new_statistic(shape):
    return {**shape, "rho": create_new_rho()}


def render_plot(release):
    figure = release.statistics[0].get_totals(by=release.statistics[0].axis_names).plot()
    figure.savefig(io.BytesIO(), format="png")
    matplotlib.pyplot.close(figure)


def build_release_steps(network, client, totals_client, shape, directory):
    saved = create_new_statistic(shape)
    release = client.release("patients", [saved])
    document, roster_path = release.document, directory / "roster.json"
    release.save_roster(roster_path)
    print(f"  document: {len(document):,} bytes")

    def request_over_http(statistic):
        assert network.request_release([statistic]).status == 200

    def run_release_command(statistic, *options):
        run_analyst_command(
            "release", "-", *options, request={"dataset": "patients", "statistics": [statistic]}
        )

    def run_analyst_command(*arguments, request=None):
        command = [sys.executable, "-m", "stickystats", *arguments]
        command += ["--config", str(network.client_config_path)]
        body = json.dumps(request).encode()
        subprocess.run(command, input=body, stdout=subprocess.DEVNULL, check=True)

    return {
        "HTTP, first-time": lambda: request_over_http(create_new_statistic(shape)),
        "client, first-time": lambda: client.release("patients", [create_new_statistic(shape)]),
        "command, first-time": lambda: run_release_command(create_new_statistic(shape)),
        "HTTP, repeat": lambda: request_over_http(saved),
        "client, repeat": lambda: client.release("patients", [saved]),
        "client, repeat, totals": lambda: totals_client.release("patients", [saved]),
        "command, repeat": lambda: run_release_command(saved),
        "command, repeat, --json": lambda: run_release_command(saved, "--json"),
        "command, repeat, --csv": lambda: run_release_command(saved, "--csv"),
        "command, repeat, --sites": lambda: run_release_command(saved, "--sites"),
        "command, verify": lambda: run_analyst_command("verify", release.id),
        "to_pandas()": lambda: Release(document).to_pandas(),
        "to_pandas(per_site=True)": lambda: Release(document).to_pandas(per_site=True),
        "get_totals()": lambda: Release(document).statistics[0].get_totals(),
        "verify()": lambda: Release(document).verify(roster_path),
        "notebook view": lambda: Release(document)._repr_html_(),
        "plot of the counts, to PNG": lambda: render_plot(Release(document)),
    }


def build_operation_steps(network):
    site_directory = network.directory / network.sites[0]
    commands = {
        "--version": [],
        "cluster status": [network.directory],
        "site budget": [site_directory, "--dataset", network.dataset],
        "site ledger": [site_directory],
        "site audit": [site_directory],
        "site audit --verify": [site_directory],
    }
    return {name: partial(run_command, *name.split(), *rest) for name, rest in commands.items()}


def build_event_steps(client):
    save_cohort = partial(client.cohorts.save, "users", DESIGN, dataset="clinical", title="Users")
    save_cohort()
    count_cohort = partial(client.count, "clinical", saved_cohort="users")
    axes = [Edges("days", [*range(0, 3000, 15), 60_000]), Edges("birth_year", range(1950, 1981))]
    options = {"rho": "1", "define": DEFINITIONS}
    release = client.mean("clinical", "days", 0, 5000, [*axes, "has_labs"], **options)
    copy_result = lambda: copy.copy(release).statistics[0]  # noqa: E731
    return {
        "search_codes()": lambda: client.search_codes("clinical", "diclofenac"),
        "cohorts.save()": save_cohort,
        "saved cohort, first-time": lambda: count_cohort(rho=create_new_rho()),
        "saved cohort, repeat": lambda: count_cohort(rho="1"),
        "get_rates()": lambda: copy_result().get_rates("has_labs", True, by="birth_year"),
        "get_survival()": lambda: copy_result().get_survival("days", ("has_labs", True)),
    }


def read_clocks_ms():
    """Return the wall time, and the CPU time of this process and its finished children."""
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_s = time.process_time() + children.ru_utime + children.ru_stime
    return np.array([time.perf_counter(), cpu_s]) * 1000


def time_steps(steps, repeat_count):
    """The steps alternate, and the first round is a warm-up."""
    durations_ms = {name: [] for name in steps}
    for _, (name, step) in itertools.product(range(repeat_count + 1), steps.items()):
        start_ms = read_clocks_ms()
        step()
        durations_ms[name].append(read_clocks_ms() - start_ms)
    for name, (_, *samples) in durations_ms.items():
        (wall_ms, cpu_ms), max_ms = np.median(samples, axis=0), np.max(samples, axis=0)[0]
        print(f"  {name:28} median {wall_ms:7.1f} ms, max {max_ms:7.1f} ms, CPU {cpu_ms:7.1f} ms")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--rows", type=int, default=2000, help="rows per site")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    matplotlib.use("agg")
    with (
        tempfile.TemporaryDirectory() as directory,
        start_network(directory, arguments.sites, replica_count=1, coordinator_count=1) as network,
        network.create_client() as client,
        network.create_client(view="totals") as totals_client,
    ):
        with ThreadPoolExecutor(3) as executor:
            publish = lambda site: network.publish(site, row_count=arguments.rows)  # noqa: E731
            list(executor.map(publish, network.sites))
        for name, shape in SHAPES.items():
            print(f"{name}, {arguments.sites} sites", flush=True)
            steps = build_release_steps(network, client, totals_client, shape, Path(directory))
            time_steps(steps, arguments.repeats)
        print(f"stewards and operators, {arguments.sites} sites", flush=True)
        time_steps(build_operation_steps(network), arguments.repeats)
    with (
        tempfile.TemporaryDirectory() as directory,
        start_clinical_network(Path(directory)) as network,
        network.create_client() as client,
    ):
        print(f"events, {len(network.sites)} sites", flush=True)
        time_steps(build_event_steps(client), arguments.repeats)
