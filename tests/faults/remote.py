"""Commands for the other machines of a network that `tests.faults.run --cluster` records.

`drift` and `fault` print events with Unix times. Append them to `external-events.jsonl` in the
record before it is checked. The machines' clocks must agree within 0.1 s.
"""

import argparse
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

from stickystats.cluster.monitoring.status import Node, list_nodes
from stickystats.cluster.node import get_node_pid
from tests.faults.record import MAX_CLOCK_ERROR_S, Action, Fault, encode_events
from tests.faults.throttle import throttle_process_trees


def create_sources(source_directory: Path, sites: list[str]) -> None:
    from tests.faults import stewards  # Its imports would delay the other commands.

    for site in sites:
        source = stewards.select_source(site, publication_number=1, extra_row_count=0)
        path = source_directory / stewards.get_published_name(site, source)
        shutil.copyfile(source.ensure_file(source_directory), path)


def change_source(source_directory: Path, node: Node, duration_s: float) -> Iterator[Action]:
    """Yield nothing if this machine does not hold the source of the site of `node`."""
    for path in source_directory.glob(f"{node.config.group}-*"):
        with path.open("ab", buffering=0) as file:
            size_bytes = file.tell()
            file.write(b"drift")
            start_s = time.time() + MAX_CLOCK_ERROR_S
            time.sleep(duration_s)
            end_s = time.time() - MAX_CLOCK_ERROR_S
            file.truncate(size_bytes)
        yield Action("drift", node.config.group, node.name, start_s, end_s)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    sources, drift, fault, throttle = (
        commands.add_parser(name, help=description)
        for name, description in {
            "sources": "write the files of --fixed-sites, to copy to RECORD/sources on each host",
            "drift": "change this machine's copy of a site's source, and restore it",
            "fault": "report the interval in which a host was down, cut off or slow",
            "throttle": "stop this machine's replicas for 93%% of the time",
        }.items()
    )
    for command in (drift, fault, throttle):
        command.add_argument("directory", type=Path, help="of the cluster, or for drift of a site")
        command.add_argument("--host", required=True, help="as `cluster init` named it")
        command.add_argument("--duration", type=float, required=True, help="in seconds")
    for command in (sources, drift):
        command.add_argument("source_directory", type=Path)
    fault.add_argument("--start", type=float, required=True, help="as a Unix time")
    sources.add_argument("sites", nargs="+", help="sites without --extra-rows")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    if arguments.command == "sources":
        return create_sources(arguments.source_directory, arguments.sites)
    nodes = [node for node in list_nodes(arguments.directory) if node.host == arguments.host]
    if arguments.command == "throttle":
        pids = [pid for node in nodes if (pid := get_node_pid(node.config_path))]
        return throttle_process_trees(pids, arguments.duration)
    if arguments.command == "drift":
        events = list(change_source(arguments.source_directory, *nodes, arguments.duration))
    else:
        end_s, names = arguments.start + arguments.duration, [node.name for node in nodes]
        events = [Fault("external", names, arguments.start, end_s, has_own_hosts=True)]
    print(encode_events(events).decode(), end="")


if __name__ == "__main__":
    main()
