"""`stickystats cluster`: create, start, stop and inspect a cluster."""

from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from stickystats.cli.common.messages import escape_controls
from stickystats.cli.common.options import (
    BasePortOption,
    ClusterDirectory,
    HostsOption,
    JsonOption,
    parse_hosts,
)
from stickystats.cli.operator import ledgers, maintenance
from stickystats.cli.operator.vocabulary import VocabularyOption
from stickystats.protocol.times import format_date

if TYPE_CHECKING:
    from stickystats.cluster.monitoring.status import NodeStatus

_WAITING_FOR_PEERS = "waiting for a leader; start the other replicas of its group"
_ROSTER_HEADINGS = {
    "awaited_sites": "The proposed roster of {} waits for an approval or a snapshot of",
    "excluded_sites": "Able to serve {}, but in no roster (see `network roster --add`)",
}

app = typer.Typer(help="Create, start, stop and inspect a cluster.", no_args_is_help=True)
app.add_typer(ledgers.cluster_app)
app.add_typer(maintenance.app)

NodeOption = Annotated[str | None, typer.Option(help="Only the replica with this name.")]
HostOption = Annotated[str | None, typer.Option(help="Only the replicas on this host.")]


@app.command("init")
def create_cluster(
    directory: Annotated[Path, typer.Argument(help="A directory that holds no cluster yet.")],
    sites: Annotated[int, typer.Option(help="The number of sites.")],
    schema: Annotated[list[Path], typer.Option(help="A schema file; repeat for more datasets.")],
    budget: Annotated[str, typer.Option(help="Per site and dataset: rho=1 or epsilon=10.")],
    replicas: Annotated[int, typer.Option(help="Replicas per site.")] = 3,
    coordinators: Annotated[int, typer.Option(help="Replicas of the coordinator.")] = 3,
    base_port: BasePortOption = None,
    hosts: HostsOption = None,
    fault_rate: Annotated[
        float, typer.Option(help="For tests: the probability that a call to a site fails.")
    ] = 0.0,
    vocabulary: VocabularyOption = None,
) -> None:
    """Create the keys, certificates and configuration of a cluster, and client.toml."""
    from stickystats.cli.common.default_margin import format_default_margin
    from stickystats.cluster.network import CLIENT_CONFIG_NAME
    from stickystats.cluster.provisioning.layout import init_cluster
    from stickystats.coordinator.state.registry.default_margin import compute_default_margin
    from stickystats.privacy.amounts import parse_cost
    from stickystats.privacy.default_margin import get_automatic_quota

    total = parse_cost(budget)
    init_cluster(
        directory,
        sites,
        schema,
        total,
        replica_count=replicas,
        coordinator_count=coordinators,
        base_port=base_port,
        hosts=parse_hosts(hosts),
        fault_rate=fault_rate,
        vocabulary_path=vocabulary,
    )
    print(f"Created {sites * replicas + coordinators} replicas in {directory}.")
    quota = get_automatic_quota(total.amount)
    default_margin = compute_default_margin(None, total.unit, sites, total.amount, quota)
    print(format_default_margin(default_margin, total.unit))
    print(f"The administrator's token is in {directory / CLIENT_CONFIG_NAME}.")
    print(f"Next: stickystats cluster up {directory}")


@app.command("up")
def start_replicas(
    directory: ClusterDirectory,
    node: NodeOption = None,
    host: HostOption = None,
    timeout: Annotated[float | None, typer.Option(help="Seconds to wait for readiness.")] = None,
) -> None:
    """Start the replicas that are not running, detached.

    Without --node or --host, wait until every group has a leader, every replica has caught up and
    every site is connected.
    """
    from stickystats.cluster.processes import start_cluster, wait_for_recovery

    print(f"Replicas started: {len(start_cluster(directory, node, host, timeout))}")
    statuses, led_groups = wait_for_recovery(directory, node, host)
    waiting_names = [status.name for status in statuses if status.group not in led_groups]
    if waiting_names:
        print(escape_controls(f"{', '.join(waiting_names)}: {_WAITING_FOR_PEERS}"))
    _print_problems([status for status in statuses if status.group in led_groups], led_groups)


@app.command("down")
def stop_replicas(
    directory: ClusterDirectory, node: NodeOption = None, host: HostOption = None
) -> None:
    """Stop the replicas that run on this machine."""
    from stickystats.cluster.processes import stop_cluster

    print(f"Replicas stopped: {len(stop_cluster(directory, node, host))}")


@app.command("status")
def show_status(
    directory: ClusterDirectory,
    as_json: JsonOption = False,
) -> None:
    """Show the state of every replica. Without --json, exit with 1 if a group has no leader."""
    from stickystats.cli.common.output import print_json
    from stickystats.cluster.monitoring.status import get_cluster_status

    statuses = get_cluster_status(directory, requires_admin=False)
    if as_json:
        return print_json({"nodes": statuses})
    led_groups = {status.group for status in statuses if status.state == "leader"}
    _print_status_table(statuses, led_groups)
    if any(status.group not in led_groups for status in statuses):
        raise typer.Exit(1)


def _print_status_table(statuses: Sequence["NodeStatus"], led_groups: set[str]) -> None:
    from stickystats.cli.common.output import print_table

    rows = [
        (
            status.name,
            "down (unresponsive)" if status.state == "down" and status.pid else status.state,
            status.address,
            status.version,
            status.details.get("protocol_version"),
            str(status.pid or "-"),
            status.details.get("term"),
            status.details.get("commit_index"),
            _format_free_space(status.details.get("disk_free_bytes")),
            _format_expiry(status.details.get("certificate_expiry_s")),
        )
        for status in statuses
    ]
    header = (
        "replica",
        "state",
        "address",
        "version",
        "protocol",
        "pid",
        "term",
        "commit index",
        "free space",
        "certified until",
    )
    print_table(header, rows, text_count=4)
    groups = dict.fromkeys(status.group for status in statuses)
    up_count = sum(status.state != "down" for status in statuses)
    print(f"\nReplicas up: {up_count} of {len(statuses)}.", end=" ")
    print(f"Groups with a leader: {len(led_groups)} of {len(groups)}.")
    if leaderless := [group for group in groups if group not in led_groups]:
        print(f"No leader: {', '.join(leaderless)}")
    _print_problems(statuses, led_groups)
    for status in statuses:
        for dataset, states in status.details.get("site_states", {}).items():
            for state in sorted(set(states.values()) - {"serving"}):
                sites = ", ".join(site for site in states if states[site] == state)
                print(escape_controls(f"Not serving {dataset} ({state}): {sites}"))
        for field, heading in _ROSTER_HEADINGS.items():
            for dataset, names in status.details.get(field, {}).items():
                if names:
                    print(escape_controls(f"{heading.format(dataset)}: {', '.join(names)}"))


def _print_problems(statuses: Sequence["NodeStatus"], led_groups: set[str]) -> None:
    replicas_by_problem: dict[str, list[str]] = {}
    led_groups = led_groups | {status.group for status in statuses if status.is_disputed_leader}
    conflicting_groups = {status.group for status in statuses if status.history_conflict}
    for status in statuses:
        group = status.group
        for problem in _list_problems(status, group in led_groups, group in conflicting_groups):
            replicas_by_problem.setdefault(problem, []).append(status.name)
    for problem, names in replicas_by_problem.items():
        print(escape_controls(f"{', '.join(names)}: {problem}"))


def _list_problems(status: "NodeStatus", has_leader: bool, has_conflict: bool) -> list[str]:
    if status.state == "down" and status.pid:
        return [status.details["error"]]
    if status.history_conflict:
        return [status.history_conflict]
    if status.state == "recovering" and not status.is_trusted and not status.is_suspended:
        if has_leader:
            return ["not caught up yet; replace no other disk of its group until it is a follower"]
        if has_conflict:  # An override could discard the only copy of confirmed changes.
            return ["its disk is not trusted"]
        if status.details.get("term") == 0:
            return [_WAITING_FOR_PEERS]
        return ["its disk is not trusted; start every replica, or see `cluster override-quorum`"]
    return list(status.details.get("problems", ()))


def _format_free_space(size_bytes: int | None) -> str:
    return "-" if size_bytes is None else f"{size_bytes / 2**30:,.2f} GiB"


def _format_expiry(time_s: float | None) -> str:
    return "-" if time_s is None else format_date(time_s)
