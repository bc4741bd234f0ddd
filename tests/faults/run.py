"""Records a network under load and faults, and checks the record against every promise.

    python -m tests.faults.run                        start a local network and inject faults
    python -m tests.faults.run --cluster DIR ...      use a running network; inject faults yourself
    python -m tests.faults.run --check RECORD         only check an earlier record

A network for `--cluster` is new, and has the schema src/stickystats/demo/patients.schema.toml
and a budget in rho. Faults must end before `--duration` does. Two more sites join it from this
machine, and `--faults` and drift apply to those. The exit status is 1 if a promise is violated.
"""

import argparse
import sys
import tempfile
from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from itertools import pairwise
from pathlib import Path

from benchmarks.traffic import DATASET
from stickystats.cluster import processes
from stickystats.demo.synthetic import SCHEMA_PATH
from stickystats.runtime.config import COORDINATOR_GROUP
from tests.faults.analysts import NAMED_COHORT_WEIGHTS, RESTORE_WEIGHTS
from tests.faults.backup_faults import BACKUP_FAULTS
from tests.faults.checker import check_record
from tests.faults.decision_faults import DECISION_FAULTS
from tests.faults.deployment_faults import DEPLOYMENT_FAULTS
from tests.faults.disks import inspect_disks
from tests.faults.events import write_schema
from tests.faults.history import is_charged
from tests.faults.injector import CONCURRENT_FAULT_COUNT, FAULTS, Injector
from tests.faults.machines import HOSTS, create_private_directory
from tests.faults.record import (
    EVENTS_NAME,
    Action,
    Call,
    Cancellation,
    Disk,
    Estimate,
    Fault,
    Record,
    Request,
    SiteSample,
    encode_events,
    read_record,
)
from tests.faults.recorder import ACTION_NAMES, SOURCES_NAME, Options, Recorder
from tests.faults.volumes import can_mount_tmpfs
from tests.support.network import Network, start_network
from tests.support.organisations import add_site

RECORD_NAME = "record"
LONG_FAULTS = BACKUP_FAULTS | DECISION_FAULTS | DEPLOYMENT_FAULTS
FILLING_FAULTS = {"fill_disk", "fill_group_disks"}
MAX_PRINTED_VIOLATIONS = 5
CALL_FAULT_RATE = 0.005
REPLICA_COUNT = 3
SOURCE_HOLDER = "site-02-r1"  # No other replica of its site can read the site's sources.
EXTRA_ROW_COUNT = 140_000  # Three blocks of a store, and 24 segments in its sort index.
REMOTE_FAULT_INTERVAL_S = 10.0  # Leaves time for the faults that are injected from outside.


def record_local_run(
    directory: Path,
    options: Options,
    faults: Sequence[str] = tuple(FAULTS),
    site_count: int = 3,
    fault_interval_s: float = 1.0,
) -> Path:
    """Run a network in `directory`, and return the directory of its record.

    The first sites have a host for each replica, and the site that joins has one host.
    """
    schema_path = write_schema(directory) if options.has_events else SCHEMA_PATH
    with (
        create_private_directory(directory / "private", SOURCE_HOLDER) as private_directory,
        start_network(
            directory, site_count, schema_path=schema_path, fault_rate=CALL_FAULT_RATE, hosts=HOSTS
        ) as network,
    ):
        options = replace(options, private_directories={SOURCE_HOLDER: private_directory})
        # Without the right to mount, these faults make writes fail, which ends a replica.
        network.check_exceptions = can_mount_tmpfs() or not FILLING_FAULTS & set(faults)
        groups = [*network.sites, *join_sites(network, 1), COORDINATOR_GROUP]
        record_run(network, groups, directory, options, faults, fault_interval_s)
    return directory / RECORD_NAME


def record_remote_run(
    cluster_directory: Path, directory: Path, options: Options, faults: Sequence[str]
) -> None:
    site_count = len(list(cluster_directory.glob("site-*/group.toml")))
    network = Network(cluster_directory, site_count, DATASET)
    options = replace(options, publishes_in_processes=True)
    try:
        groups = join_sites(network, CONCURRENT_FAULT_COUNT)
        record_run(network, groups, directory, options, faults, REMOTE_FAULT_INTERVAL_S)
    finally:
        for site in network.sites[site_count:]:
            processes.stop_cluster(cluster_directory / site)
            processes.remove_witnesses(cluster_directory / site)


def join_sites(network: Network, site_count: int) -> list[str]:
    """Invite and start more sites on this machine. The recorder adds them to the roster."""
    for _ in range(site_count):
        add_site(network, site := f"site-{len(network.sites) + 1:02d}", REPLICA_COUNT)
        network.sites.append(site)
    return network.sites[-site_count:]


def record_run(
    network: Network,
    local_groups: Sequence[str],
    directory: Path,
    options: Options,
    faults: Sequence[str],
    fault_interval_s: float,
) -> None:
    recorder = Recorder(network.directory, directory / RECORD_NAME, options)
    injector = Injector(network, local_groups, recorder.writer, recorder.operator, options.seed)
    injector.faults |= LONG_FAULTS

    def inject_faults() -> None:
        injector.inject_faults(faults, options.duration_s, fault_interval_s)
        injector.check_replicas()

    recorder.record_run(inject_faults if faults else None)
    record_disks(network, local_groups, directory)


def record_disks(network: Network, groups: Sequence[str], directory: Path) -> None:
    nodes = [network.nodes[name] for group in groups for name in network.get_names(group)]
    with (directory / RECORD_NAME / EVENTS_NAME).open("ab") as file:
        file.write(encode_events(inspect_disks(nodes)))


def summarize_record(record: Record) -> dict[str, Counter]:
    calls = [call for call in record.select_events(Call) if not call.is_final]
    pooled_numbers = {x.number for x in record.select_events(Request) if x.output == "pooled"}
    first_calls = {call.release_id: call for call in reversed(calls) if call.status == 200}
    times_s = sorted(call.end_s for call in first_calls.values())
    return {
        "calls": Counter(call.fields.get("code") or str(call.status) for call in calls),
        "cancellations": Counter(str(x.status) for x in record.select_events(Cancellation)),
        "actions": Counter(action.kind for action in record.select_events(Action)),
        "faults": Counter(fault.kind for fault in record.select_events(Fault)),
        "totals": Counter(
            calls=len(calls),
            documents=len(record.documents),
            pooled_posts=sum(x.status == 200 and x.request_number in pooled_numbers for x in calls),
            longest_gap_s=round(max((end - start for start, end in pairwise(times_s)), default=0)),
            charged_refusals=sum(map(is_charged, calls)),
            estimates=len(record.select_events(Estimate)),
            disks=len(record.select_events(Disk)),
            ledger_samples=len(record.select_events(SiteSample)),
            faults=len(record.select_events(Fault)),
        ),
    }


def report_record(directory: Path) -> bool:
    """Print a summary and the violations, and return whether every promise held."""
    record = read_record(directory)
    for name, counts in summarize_record(record).items():
        print(f"{name}: {', '.join(f'{key} {count}' for key, count in sorted(counts.items()))}")
    violations = check_record(record, directory / SOURCES_NAME)
    for name, messages in violations.items():
        print(
            f"VIOLATED {name}, {len(messages)} times",
            *messages[:MAX_PRINTED_VIOLATIONS],
            sep="\n  ",
        )
    print(f"{len(violations)} checks failed" if violations else "every promise held")
    return not violations


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("--cluster", type=Path, metavar="DIR")
    mode.add_argument("--check", type=Path, metavar="RECORD")
    parser.add_argument("--directory", type=Path, help="keep the record and the logs here")
    parser.add_argument("--seed", type=int, default=Options.seed)
    parser.add_argument("--duration", type=float, default=Options.duration_s, help="in seconds")
    parser.add_argument("--rate", type=float, default=Options.rate_per_s, help="sessions a second")
    parser.add_argument("--sites", type=int, default=3, help="one more joins during the run")
    parser.add_argument(
        "--extra-rows", type=int, default=EXTRA_ROW_COUNT, help="of sites 1, 21, 41 and so on"
    )
    parser.add_argument("--actions", nargs="*", choices=ACTION_NAMES, default=ACTION_NAMES)
    parser.add_argument(
        "--fixed-sites", nargs="*", default=(), help="whose sources tests.faults.remote changes"
    )
    parser.add_argument(
        "--no-check", action="store_true", help="only record, to add other machines' events first"
    )
    parser.add_argument("--events", action="store_true", help="add an event table, and query it")
    parser.add_argument("--named-cohorts", action="store_true", help="requires --events")
    parser.add_argument(
        "--margins", action="store_true", help="and drop only one site, under standing approvals"
    )
    parser.add_argument("--faults", nargs="*", choices=FAULTS | LONG_FAULTS, default=list(FAULTS))
    parser.add_argument(
        "--long-faults", action="store_true", help=f"add the faults {', '.join(LONG_FAULTS)}"
    )
    return parser.parse_args()


def main() -> bool:
    arguments = parse_arguments()
    if arguments.check:
        return report_record(arguments.check)
    extra_weights = dict(NAMED_COHORT_WEIGHTS if arguments.named_cohorts else {})
    if arguments.long_faults:
        arguments.faults += LONG_FAULTS
        extra_weights |= RESTORE_WEIGHTS
    options = Options(
        arguments.seed,
        arguments.duration,
        arguments.rate,
        actions=arguments.actions,
        extra_row_count=arguments.extra_rows,
        has_events=arguments.events,
        extra_weights=extra_weights,
        has_margins=arguments.margins,
        fixed_sites=arguments.fixed_sites,
    )
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = arguments.directory or Path(temporary_name)
        if arguments.cluster:
            record_remote_run(arguments.cluster, directory, options, arguments.faults)
        else:
            record_local_run(directory, options, arguments.faults, arguments.sites)
        return arguments.no_check or report_record(directory / RECORD_NAME)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
