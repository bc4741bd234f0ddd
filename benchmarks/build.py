"""Creates a network, publishes synthetic sites in parallel, and keeps the state for reuse."""

import json
import secrets
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import asdict, dataclass, field
from pathlib import Path

from benchmarks.deployment import Deployment
from benchmarks.report import log
from benchmarks.sources import Source, select_sample_sources
from benchmarks.workers import create_pool
from stickystats.demo.synthetic import SCHEMA_PATH, get_site_sizes

STATE_FORMAT = 1
BUDGET = "rho=1000000000"
# Options that are fixed once a network is built, with their defaults.
NETWORK_DEFAULTS = {
    "sites": 6,
    "rows": "100000:1000000",
    "replicas": 3,
    "coordinators": 3,
    "fault_rate": 0.005,
}


@dataclass
class State:
    """What later runs in the same directory need to know. It contains analysts' tokens."""

    format: int = STATE_FORMAT
    network: dict[str, object] = field(default_factory=dict)
    published_sites: list[str] = field(default_factory=list)
    analyst_tokens: list[str] = field(default_factory=list)
    used_seeds: list[int] = field(default_factory=list)
    used_cohorts: list[str] = field(default_factory=list)

    @classmethod
    def load(cls, directory: Path) -> "State":
        path = directory / "benchmark.json"
        fields = json.loads(path.read_text()) if path.exists() else {}
        if fields.get("format", STATE_FORMAT) != STATE_FORMAT:
            raise ValueError(f"{path} has format {fields['format']}, expected {STATE_FORMAT}")
        return cls(**fields)

    def save(self, directory: Path) -> None:
        partial_path = directory / "benchmark.partial"
        partial_path.touch(mode=0o600)
        partial_path.write_text(json.dumps(asdict(self)))
        partial_path.rename(directory / "benchmark.json")


def resolve_network_options(options: Namespace, state: State) -> None:
    """Fill in unset network options, and refuse any that differ from the built network's."""
    for name, default in NETWORK_DEFAULTS.items():
        value = getattr(options, name)
        if value is None:
            value = state.network.get(name, default)
        if state.network.setdefault(name, value) != value:
            raise ValueError(
                f"the network in {options.directory} was built with "
                f"{name}={state.network[name]}, not {value}"
            )
        setattr(options, name, value)


def initialize_network(deployment: Deployment, options: Namespace) -> None:
    if not deployment.client_config_path.exists():
        deployment.run_cluster_command(
            "init",
            *("--sites", options.sites, "--schema", SCHEMA_PATH, "--budget", BUDGET),
            *("--replicas", options.replicas, "--coordinators", options.coordinators),
            *("--fault-rate", options.fault_rate),
        )


def get_site_sources(deployment: Deployment, row_range: str) -> dict[str, Source]:
    """Return each site's source, by name. `row_range` is "MINIMUM:MAXIMUM"."""
    names = sorted(path.name for path in deployment.cluster_directory.glob("site-*/"))
    minimum, maximum = map(int, row_range.split(":"))
    sizes = get_site_sizes(len(names), minimum, maximum, seed=0)
    return {name: Source(sizes[index], index, seed=0) for index, name in enumerate(names)}


def publish_sites(deployment: Deployment, options: Namespace, state: State) -> None:
    """Generate and publish the sites that `state` lacks, with --publish-jobs at a time."""
    names = {source: name for name, source in get_site_sources(deployment, options.rows).items()}
    sources = list(names)
    kept_sources = select_sample_sources(sources)
    with create_pool(options.publish_jobs) as pool:
        futures = {
            pool.submit(
                publish_site,
                *(deployment, name, source, options.directory / "sources", source in kept_sources),
            ): (name, source)
            for source, name in sorted(names.items(), reverse=True)
            if name not in state.published_sites
        }
        try:
            for future in as_completed(futures):
                name, source = futures[future]
                log(f"published {name}: {source.row_count} rows in {future.result():.1f} s")
                state.published_sites.append(name)
                state.save(options.directory)
        finally:
            pool.shutdown(cancel_futures=True)


def publish_site(
    deployment: Deployment, name: str, source: Source, directory: Path, keep_source: bool
) -> float:
    """Return the seconds that `site publish` took."""
    path = source.ensure_file(directory)
    start_time_s = time.monotonic()
    deployment.publish_source(name, source, path)
    if not keep_source:
        path.unlink()
    return time.monotonic() - start_time_s


def create_analysts(deployment: Deployment, analyst_count: int, state: State) -> None:
    prefix = f"benchmark-{secrets.token_hex(3)}"
    names = [f"{prefix}-{index}" for index in range(len(state.analyst_tokens), analyst_count)]
    # Above any budget, and accepted by every version that the benchmark compares.
    bodies = [{"name": name, "quota": {"patients": "1000000000"}} for name in names]
    with ThreadPoolExecutor(8) as pool:
        analysts = pool.map(lambda body: deployment.call_api("/v1/analysts", body), bodies)
        state.analyst_tokens += [analyst["token"] for analyst in analysts]
