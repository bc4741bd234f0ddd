"""Builds a network, drives analyst traffic against it open-loop, and checks every answer.

    python -m benchmarks network
    python -m benchmarks network --sites 40 --rows 2000000:20000000 --directory DIR

Progress goes to standard error and the report to standard output. The exit status is 1 if any
check fails. See benchmarks/README.md.
"""

import argparse
import importlib
import pkgutil
import shutil
import signal
import sys
import tempfile
from collections.abc import Callable
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path
from types import ModuleType
from typing import Any

import msgspec

from benchmarks import build, scenarios
from benchmarks.checks.answers import check_answers
from benchmarks.checks.ledgers import check_ledgers, wait_for_settled_budgets
from benchmarks.deployment import Deployment
from benchmarks.report import Report, format_line, log
from benchmarks.round_trips import add_round_trips
from benchmarks.session import Session
from benchmarks.traffic import SHAPE_PERCENTAGES
from benchmarks.workers import CORE_COUNT
from stickystats.cluster.processes import remove_witnesses

DEFAULT_PHASES = ["peak", "drain", "capacity", "repeats", "baseline"]
_MAX_PRINTED_FAILURE_COUNT = 10
# (summary field, report line, key in that line, ratio field, key in the baseline's line)
_SUMMARY_FIELDS = [
    ("p50_ms", "peak", "p50_ms", "p50_speedup", "p50_ms"),
    ("p99_ms", "peak", "p99_ms", "p99_speedup", "p99_ms"),
    ("drain_per_s", "drain", "rate_per_s", "drain_speedup", "rate_per_s"),
    ("max_rate_per_s", "capacity", "max_rate_per_s", "rate_speedup", "rate_per_s"),
]


def load_scenarios() -> dict[str, ModuleType]:
    return {
        module.name: importlib.import_module(f"{scenarios.__name__}.{module.name}")
        for module in pkgutil.iter_modules(scenarios.__path__)
    }


class _HelpFormatter(argparse.RawDescriptionHelpFormatter, argparse.ArgumentDefaultsHelpFormatter):
    def _get_help_string(self, action: argparse.Action) -> str | None:
        return super()._get_help_string(action) if action.default else action.help


def parse_options(arguments: list[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=_HelpFormatter)
    add = parser.add_argument_group("network").add_argument
    for name, default in build.NETWORK_DEFAULTS.items():
        add(f"--{name.replace('_', '-')}", type=type(default), help=f"(default: {default})")
    add("--directory", type=Path, help="keep the network and the oracle's files here, for reuse")
    add("--keep-running", action="store_true", help="with --directory: do not stop the replicas")
    add("--round-trips-ms", type=float, nargs="+", default=[], help="of the sites, in rotation")
    add("--client-config", type=Path, help="use the running network of this client.toml")
    add("--publish", action="store_true", help="with --client-config: publish the sites first")
    add("--publish-jobs", type=int, default=max(CORE_COUNT // 3, 1), help="concurrent publishes")
    add("--executable", default=str(Path(sys.executable).with_name("stickystats")), help="command")

    modules = load_scenarios()
    add = parser.add_argument_group("traffic and checks").add_argument
    add("--phases", nargs="*", choices=modules, default=DEFAULT_PHASES, help="run in this order")
    add("--seed", type=int, help="seed of the traffic (default: the lowest unused in --directory)")
    add("--shapes", nargs="+", choices=SHAPE_PERCENTAGES, default=list(SHAPE_PERCENTAGES))
    add("--analysts", type=int, default=300, help="number of analysts")
    add("--warmup-requests", type=int, default=10, help="untimed requests before the first phase")
    add("--timeout-seconds", type=float, default=120, help="wait after a phase's last arrival")
    add("--check-sites", type=int, help="sites to check per release (default: 4 minutes of work)")
    add("--export-values", type=Path, help="write the values to this new directory, unchecked")
    add("--sample-releases", type=int, default=12, help="releases to check with DuckDB as well")
    add("--sample-all-sites", action="store_true", help="regenerate deleted sources for the sample")
    add("--workers", type=int, default=CORE_COUNT, help="processes for the checks")
    add("--json", type=Path, help="write the report and every request's outcome to this file")
    for name, module in modules.items():
        module.add_arguments(parser.add_argument_group(f"phase {name}", module.__doc__))
    options = parser.parse_args(arguments)
    if options.keep_running and not options.directory:
        parser.error("--keep-running requires --directory")
    if options.round_trips_ms and (options.keep_running or options.client_config):
        parser.error("--round-trips-ms excludes --keep-running and --client-config")
    if options.export_values and options.export_values.exists():
        parser.error(f"--export-values {options.export_values} already exists")
    return options


def run_uninterrupted(function: Callable[..., object], *arguments: object) -> None:
    """Ignore SIGINT and SIGTERM during a cleanup step, in its child processes too."""
    with ExitStack() as handlers:
        for number in (signal.SIGINT, signal.SIGTERM):
            handlers.callback(signal.signal, number, signal.signal(number, signal.SIG_IGN))
        function(*arguments)


def open_session(options: argparse.Namespace, cleanup: ExitStack) -> Session:
    if options.directory is None:
        options.directory = Path(tempfile.mkdtemp(prefix="stickystats-benchmark-"))
        cleanup.callback(run_uninterrupted, shutil.rmtree, options.directory)
    options.directory = options.directory.resolve()
    options.directory.mkdir(parents=True, exist_ok=True)
    state = build.State.load(options.directory)
    build.resolve_network_options(options, state)
    if options.seed is None:
        options.seed = min(set(range(len(state.used_seeds) + 1)) - set(state.used_seeds))
    if options.seed in state.used_seeds:
        raise ValueError(f"--seed {options.seed} was already used in {options.directory}")
    state.save(options.directory)

    is_local = options.client_config is None
    config_path = options.client_config or options.directory / "cluster" / "client.toml"
    deployment = Deployment(options.executable, config_path.resolve(), is_local)
    if is_local:
        log(f"starting {options.sites} sites in {options.directory}")
        build.initialize_network(deployment, options)
        add_round_trips(deployment.cluster_directory, options.round_trips_ms, cleanup)
        if not options.keep_running:
            cleanup.callback(run_uninterrupted, remove_witnesses, deployment.cluster_directory)
            cleanup.callback(run_uninterrupted, deployment.run_cluster_command, "down")
        deployment.run_cluster_command("up")
    if is_local or options.publish:
        build.publish_sites(deployment, options, state)
    build.create_analysts(deployment, options.analysts, state)
    state.used_seeds.append(options.seed)
    state.save(options.directory)
    return Session(deployment, options, state)


def run_phases(session: Session) -> None:
    options, deployment = session.options, session.deployment
    sources = deployment.get_sources().values()
    session.report.add_line(
        "network",
        sites=len(sources),
        rows=sum(source.row_count for source in sources),
        replicas=options.replicas if deployment.is_local else None,
        fault_rate=str(options.fault_rate) if deployment.is_local else None,
        cores=CORE_COUNT,
        seed=options.seed,
    )
    initial_budgets = wait_for_settled_budgets(deployment)
    if options.warmup_requests:
        requests = session.generate_requests(options.warmup_requests)
        session.run_load("warmup", requests, [0.0] * len(requests), max_in_flight=4)
    modules = load_scenarios()
    term_totals = [deployment.read_term_total()]
    for phase in options.phases:
        modules[phase].run_scenario(session)
        term_totals.append(deployment.read_term_total())
    if any(term_totals):
        counts = [after - before for before, after in pairwise(term_totals)]
        session.report.add_line("elections", **dict(zip(options.phases, counts, strict=True)))
    check_ledgers(session, initial_budgets, check_answers(session))


def summarize_report(report: Report) -> dict[str, Any]:
    """Return the main figures, and their ratios to the baseline (above 1 is better)."""
    fields = {}
    for name, line, key, ratio_name, baseline_key in _SUMMARY_FIELDS:
        if line in report.lines:
            value = fields[name] = report.get_field(line, key)
            if value and (baseline := report.get_field("baseline", baseline_key)):
                fields[ratio_name] = baseline / value if key.endswith("_ms") else value / baseline
    return fields


def write_json(session: Session, path: Path) -> None:
    """Write everything that was measured. An infinite latency is null."""
    loads = {
        name: [
            {
                "shape": request.shape,
                "analyst": request.analyst_index,
                "due_s": due_s,
                "status": outcome.status,
                "elapsed_s": outcome.elapsed_s,
                "send_lag_s": outcome.send_lag_s,
                "reconnects": outcome.reconnect_count,
                "detail": outcome.detail,
            }
            for request, due_s, outcome in zip(
                load.requests, load.due_times_s, load.outcomes, strict=True
            )
        ]
        for name, load in session.loads.items()
    }
    result = {
        "format": 1,
        "options": vars(session.options),
        "report": session.report.lines,
        "failures": session.failures,
        "loads": loads,
    }
    path.write_bytes(msgspec.json.encode(result, enc_hook=str))


def main(arguments: list[str] | None = None) -> int:
    options = parse_options(arguments)
    with ExitStack() as cleanup:
        session = open_session(options, cleanup)
        run_phases(session)
    report = session.report
    report.lines["summary"] = summarize_report(report) | {"check_failures": len(session.failures)}
    if options.json:
        write_json(session, options.json)
    for failure in session.failures[:_MAX_PRINTED_FAILURE_COUNT]:
        print(f"FAILED: {failure}")
    for name, fields in report.lines.items():
        print(format_line(name, fields))
    return 1 if session.failures else 0
