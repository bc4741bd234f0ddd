"""Compares networks that differ only in their number of saved releases.

    python -m benchmarks history DIR --releases 100000 1000000

Each size is a network under DIR, which later runs reuse. See benchmarks/README.md.
"""

import argparse
import json
import os
import pickle
import shutil
import signal
import sqlite3
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any

from benchmarks import network
from benchmarks.checks.answers import check_answers
from benchmarks.checks.ledgers import check_ledgers, wait_for_settled_budgets
from benchmarks.driver import PUBLISHED
from benchmarks.history_fill import COSTS, fill_history
from benchmarks.report import format_line, log, summarize_outcomes
from benchmarks.session import Session
from benchmarks.traffic import SHAPE_PERCENTAGES, Request
from benchmarks.usage import read_memory_mb
from stickystats.cluster.monitoring.status import get_cluster_status, list_nodes
from stickystats.cluster.processes import remove_witnesses
from stickystats.coordinator.api.indexing import BATCH_SIZE
from stickystats.coordinator.server.search_index import INDEX_NAME, list_segments
from stickystats.runtime.records.database import DATABASE_NAME
from stickystats.runtime.records.record_blocks import decode_row

SAMPLE_COUNT = 20_000
POLL_INTERVAL_S = 0.05
LOAD_STEP_S = 10
TIMEOUT_S = 900


def parse_options(arguments: list[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("directory", type=Path)
    add("--releases", type=int, nargs="+", default=[100_000, 1_000_000], help="sizes to compare")
    add("--phases", nargs="*", choices=PHASES, default=list(PHASES))
    add("--rounds", type=int, default=3, help="alternations of the phase `latency`")
    add("--sites", default="1")
    add("--replicas", default="3")
    add("--rows", default="20000:20000")
    add("--round-trips-ms", nargs="+", default=["0"], help="of the sites, in rotation")
    add("--fill-shapes", nargs="+", choices=SHAPE_PERCENTAGES, default=["count"])
    add("--fill-costs", type=int, default=len(COSTS), help="releases per cohort")
    add("--workers", type=int, default=6, help="processes that compute releases, or check them")
    add("--rate", type=float, default=50, help="first-time releases a second")
    add("--repeat-rate", type=float, default=500, help="repeats of old releases a second")
    add("--seconds", type=float, default=20, help="duration of the first-time load")
    return parser.parse_args(arguments)


def wait_until(condition: Callable[[], object]) -> float:
    """Return the seconds until `condition` is true."""
    start_s = time.monotonic()
    while not condition():
        if time.monotonic() - start_s > TIMEOUT_S:
            raise RuntimeError(f"{condition} is still false after {TIMEOUT_S} s")
        time.sleep(POLL_INTERVAL_S)
    return time.monotonic() - start_s


@contextmanager
def open_network(options: argparse.Namespace, release_count: int) -> Iterator[Session]:
    arguments = ["--directory", str(options.directory / str(release_count))]
    for name in ("sites", "replicas", "rows", "workers"):
        arguments += [f"--{name}", str(getattr(options, name))]
    if options.round_trips_ms != ["0"]:
        arguments += ["--round-trips-ms", *options.round_trips_ms]
    with ExitStack() as cleanup:
        yield network.open_session(network.parse_options(arguments), cleanup)


def fill_network(options: argparse.Namespace, release_count: int) -> None:
    """Create and fill the network, unless it exists. Keep an evenly spaced sample of releases."""
    samples_path = options.directory / str(release_count) / "samples.pickle"
    if samples_path.exists():
        return
    with open_network(options, release_count) as session:
        directory = session.deployment.cluster_directory
        wait_until(
            lambda: all(
                status.details["checkpoint_index"] == status.details["last_index"]
                for status in get_cluster_status(directory)
            )
        )
    start_s, step = time.monotonic(), max(release_count // SAMPLE_COUNT, 1)
    releases = fill_history(
        directory, release_count, options.fill_shapes, options.fill_costs, options.workers
    )
    samples = [sample for index, sample in enumerate(releases) if index % step == 0]
    samples_path.write_bytes(pickle.dumps(samples))
    log(f"filled {release_count} releases in {time.monotonic() - start_s:.0f} s")


def select_nodes(session: Session, state: str) -> dict[str, dict[str, Any]]:
    """Return a replica in `state` of the coordinator and of one site, by role."""
    nodes = [node for node in session.deployment.get_local_nodes() if node["state"] == state]
    return {"coordinator" if node["group"] == "coordinator" else "site": node for node in nodes}


def wait_for_search_index(session: Session) -> None:
    """A network that grew release by release would have built its index on the way."""
    (newest,) = session.deployment.call_api("/v1/releases?limit=1")["releases"]
    nodes = [
        node for node in session.deployment.get_local_nodes() if node["group"] == "coordinator"
    ]
    paths = [os.path.join(node["data_directory"], INDEX_NAME) for node in nodes]
    duration_s = wait_until(
        lambda: all(
            max(dict(list_segments(path)), default=0) + BATCH_SIZE > newest["number"]
            for path in paths
        )
    )
    log(f"the search index is complete after {duration_s:.0f} s")


def measure_sizes(session: Session, _: argparse.Namespace) -> None:
    """Report the bytes per release of a database, and the values' share by key prefix."""
    release_count = session.deployment.call_api("/v1/releases?limit=1")["releases"][0]["number"] + 1
    for role, node in select_nodes(session, "leader").items():
        directory = Path(node["data_directory"])
        path = directory / DATABASE_NAME
        with closing(sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True)) as database:
            sizes: Counter[bytes] = Counter()
            for stored in database.execute("SELECT * FROM contents"):
                for row in decode_row(*stored).rows:
                    sizes[row.key[:1]] += len(row.value)
            (state_bytes,) = database.execute("SELECT length(body) FROM checkpoint").fetchone()
        session.report.add_line(
            f"size.{role}",
            releases=release_count,
            bytes_per_release=path.stat().st_size / release_count,
            **{
                f"prefix_{key.decode()}": size / release_count
                for key, size in sorted(sizes.items())
            },
            state_kb=state_bytes / 1000,
            wal_mb=path.with_name(f"{path.name}-wal").stat().st_size / 1e6,
            log_mb=sum(item.stat().st_size for item in directory.glob("log/*")) / 1e6,
        )


def measure_latency(session: Session, options: argparse.Namespace) -> None:
    """Time first-time releases, repeats of old releases that no cache holds, and restarts."""
    leaders = select_nodes(session, "leader")
    session.run_poisson_load("warmup", options.rate, 2)
    load = session.run_poisson_load("first_time", options.rate, options.seconds)
    session.report.add_line("first_time", **load.summarize(), **load.get_cpu_fields())
    _repeat_old_releases(session, options.repeat_rate)
    memory = {f"{role}_mb": read_memory_mb(node["pid"]) for role, node in leaders.items()}
    session.report.add_line("memory", **memory)
    followers = select_nodes(session, "follower")
    restarts = {f"{role}_s": _restart_node(session, node) for role, node in followers.items()}
    session.report.add_line("restart", **restarts)


def _repeat_old_releases(session: Session, rate_per_s: float) -> None:
    samples = pickle.loads((session.options.directory / "samples.pickle").read_bytes())
    samples = session.traffic.random.sample(samples, min(len(samples), int(4 * rate_per_s)))
    requests = [Request("count", session.traffic.sample_analyst_index(), s.body) for s in samples]
    due_times_s = session.sample_arrival_times(rate_per_s, len(requests))
    load = session.time_requests("old_repeats", requests, due_times_s, keep_documents=False)
    session.failures += [
        f"the old release {sample.body!r} ended as {outcome.status}, or returned other bytes"
        for sample, outcome in zip(samples, load.outcomes, strict=True)
        if outcome.status != PUBLISHED or outcome.digest != sample.digest
    ]
    session.report.add_line("old_repeats", **load.summarize())


def _restart_node(session: Session, node: dict[str, Any], wipes_disk: bool = False) -> float:
    """Kill the replica, and return the seconds from `cluster up` until it is trusted."""
    group_directory = session.deployment.cluster_directory / node["group"]

    def get_status() -> Any:
        return next(s for s in get_cluster_status(group_directory) if s.name == node["name"])

    os.kill(node["pid"], signal.SIGKILL)
    wait_until(lambda: get_status().pid is None)
    if wipes_disk:
        shutil.rmtree(node["data_directory"])
    start_s = time.monotonic()
    session.deployment.run_cluster_command("up", "--node", node["name"])
    wait_until(lambda: get_status().state in ("follower", "leader"))
    return time.monotonic() - start_s


def measure_catch_up(session: Session, options: argparse.Namespace) -> None:
    """Empty a follower's disk, and send load until it is trusted again."""
    session.run_poisson_load("warmup", options.rate, 2)
    load = session.run_poisson_load("catch_up.before", options.rate, LOAD_STEP_S)
    session.report.add_line("catch_up.before", **load.summarize())
    for role in ("site", "coordinator"):
        _run_catch_up(session, options, role)


def _run_catch_up(session: Session, options: argparse.Namespace, role: str) -> None:
    node, outcomes = select_nodes(session, "follower")[role], []
    all_urls = session.deployment.client_config["urls"]
    names = [n["name"] for n in session.deployment.get_local_nodes() if n["group"] == "coordinator"]
    # A recovering coordinator answers 503, which a client follows by trying another.
    session.urls = [url for url, name in zip(all_urls, names, strict=True) if name != node["name"]]
    with ThreadPoolExecutor(1) as executor:
        duration_s = executor.submit(_restart_node, session, node, True)
        while not duration_s.done():
            load = session.run_poisson_load(f"catch_up.{role}", options.rate, LOAD_STEP_S)
            log(format_line(f"catch_up.{role}", load.summarize()))
            outcomes += load.outcomes
    session.urls = all_urls
    node = next(n for n in session.deployment.get_local_nodes() if n["name"] == node["name"])
    session.report.add_line(
        f"catch_up.{role}",
        trusted_s=duration_s.result(),
        memory_mb=read_memory_mb(node["pid"]),
        **summarize_outcomes(outcomes),
    )


def _roll_back_group(session: Session, options: argparse.Namespace, group: str) -> int:
    """Restart `group` with its disks from before a load. Return that load's release count."""
    deployment = session.deployment
    directory = deployment.cluster_directory / group
    paths = [node.config.data_directory for node in list_nodes(directory)]
    session.run_poisson_load("warmup", options.rate, 2)  # The fill logs no position.
    deployment.run_command("cluster", "down", directory)
    for path in paths:
        shutil.copytree(path, path.with_suffix(".old"))
    deployment.run_command("cluster", "up", directory)
    initial_count = len(session.releases)
    session.run_poisson_load("lost", options.rate, options.seconds)
    deployment.run_command("cluster", "down", directory)
    for path in paths:
        shutil.rmtree(path)
        path.with_suffix(".old").rename(path)
    remove_witnesses(directory)
    deployment.run_command("cluster", "up", directory)
    return len(session.releases) - initial_count


def measure_restore(session: Session, options: argparse.Namespace) -> None:
    """Roll a site back over a load, and time `site restore` and the next release."""
    site = min(session.deployment.get_sites())
    lost_count = _roll_back_group(session, options, site)
    start_s = time.monotonic()
    output = session.deployment.run_site_command("restore", site, "--yes")
    restore_s = time.monotonic() - start_s
    load = session.run_load("first_after_restore", session.generate_requests(1), [0.0])
    if f"add {lost_count:,} releases to the audit trail" not in output:
        session.failures.append(f"the restore of {lost_count} releases printed {output!r}")
    session.report.add_line(
        "restore",
        lost_releases=lost_count,
        restore_s=restore_s,
        next_release_s=load.get_last_finish_s(),
    )


def measure_repair(session: Session, options: argparse.Namespace) -> None:
    """Roll the coordinator back over a load, and time its repair and a reconcile of every site."""
    lost_count = _roll_back_group(session, options, "coordinator")
    last_path = f"/v1/releases/{json.loads(session.releases[-1].document)['id']}"
    requests = session.generate_requests(1)

    def is_published() -> bool:
        (outcome,) = session.time_requests("first_after_repair", requests, [0.0]).outcomes
        return outcome.status == PUBLISHED

    closed_s = wait_until(is_published)
    log(f"a new release is answered after {closed_s:.1f} s")

    def has_last_document() -> bool:
        with suppress(RuntimeError):  # It gets 503 until then.
            return bool(session.deployment.call_api(last_path))
        return False

    documents_s = closed_s + wait_until(has_last_document)
    log(f"the last lost document is readable after {documents_s:.1f} s")
    session.run_load("first_after_repair", requests, [0.0])  # For the checks.
    start_s = time.monotonic()
    session.deployment.run_cluster_command("reconcile")
    session.report.add_line(
        "repair",
        lost_releases=lost_count,
        closed_s=closed_s,
        documents_s=documents_s,
        reconcile_s=time.monotonic() - start_s,
    )


def measure_tools(session: Session, options: argparse.Namespace) -> None:
    """Time the commands that read the whole history."""
    deployment = session.deployment
    site = deployment.cluster_directory / min(deployment.get_sites())
    commands = {
        "search_absent": ["search", "absent-term", "--config", deployment.client_config_path],
        "audit_last": ["site", "audit", site, "--last", 20],
        "audit_verify": ["site", "audit", site, "--verify"],
        "ledger": ["site", "ledger", site, "--json"],
        "reconcile": ["cluster", "reconcile", site],
    }
    for name, arguments in commands.items():
        start_s = time.monotonic()
        command = [deployment.executable, *map(str, arguments)]
        if status := subprocess.run(command, stdout=subprocess.DEVNULL).returncode:
            session.failures.append(f"{' '.join(command)} exited with {status}")
        session.report.add_line(f"tool.{name}", duration_s=time.monotonic() - start_s)


PHASES = {
    "sizes": measure_sizes,
    "latency": measure_latency,
    "tools": measure_tools,
    "catch_up": measure_catch_up,
    "restore": measure_restore,
    "repair": measure_repair,
}


def run_phase(options: argparse.Namespace, release_count: int, phase: str) -> list[str]:
    """Run `phase` on a freshly started network, print its report, and return the failed checks."""
    with open_network(options, release_count) as session:
        initial_budgets = wait_for_settled_budgets(session.deployment)
        if phase in ("latency", "tools"):
            wait_for_search_index(session)
        PHASES[phase](session, options)
        if session.releases:
            # Listing a whole ledger takes long, so only the phase that replaces disks does it.
            documents = check_answers(session)
            check_ledgers(session, initial_budgets, documents, reads_sites=phase == "catch_up")
    for name, fields in session.report.lines.items():
        if not name.startswith("check."):
            print(format_line(f"{release_count} {name}", fields), flush=True)
    return session.failures


def main(arguments: list[str] | None = None) -> int:
    options = parse_options(arguments)
    options.directory = options.directory.resolve()
    for release_count in options.releases:
        fill_network(options, release_count)
    failures = [
        failure
        for phase in options.phases
        for _ in range(options.rounds if phase == "latency" else 1)
        for release_count in options.releases
        for failure in run_phase(options, release_count, phase)
    ]
    print(*(f"FAILED: {failure}" for failure in failures[:10]), sep="\n")
    print(f"check_failures={len(failures)}")
    return 1 if failures else 0
