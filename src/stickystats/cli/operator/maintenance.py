"""`stickystats cluster`: the commands that repair and observe a running group."""

from pathlib import Path
from typing import Annotated

import typer

from stickystats.cli.common.confirmation import YesOption, confirm_action
from stickystats.cli.common.messages import escape_controls, print_warning
from stickystats.cli.common.options import ClusterDirectory, RemovedSitesOption
from stickystats.client.columns import format_value
from stickystats.client.configuration import CONFIG_VARIABLE

app = typer.Typer()

RequiredNodeOption = Annotated[str, typer.Option(metavar="NAME", help="The replica.")]
OperatorConfigOption = Annotated[
    Path | None,
    typer.Option(
        envvar=CONFIG_VARIABLE,
        help="The client.toml whose administrator's token stays active in the coordinator. "
        "Default: the one in or beside its directory.",
    ),
]

RESYNC_ADVICE = """\
Carry them over first, and run this again. `stickystats cluster reconcile --repair` at each site
returns releases and charges to the coordinator, and `stickystats site restore` returns charges to a
site. Repeat any other change yourself, and replace each listed token. If no majority agrees, resync
the replicas that lack these records instead."""

HISTORY_RISK = """\
{name} and {source} have different histories. This discards every change that {name} has
committed since they forked."""

ACCEPTANCE_RISK = """\
These replicas have consistent and equal rows: {names}.
That is no proof. If a disk returned a read error while version 0.4.0 or 0.5.0 rewrote the store,
and every copy descends from that rewrite, releases on this snapshot are WRONG."""

OVERRIDE_RISK = """\
This makes {name} vote as if its disk were complete. If it is not, entries that only the
absent replicas hold are LOST: charges and steward actions at a site; saved releases, quota use and
token revocations at the coordinator. If the absent replicas are in fact running, cut off from this
machine, the group can split. Starting every replica, even with an empty disk, needs no override."""
COORDINATOR_OVERRIDE_RISK = """\
Every token but your administrator's is suspended until `stickystats analyst confirm`, and unused
invitations are revoked. By confirming, you let every site connect that this disk lists. Name each
site that you have removed, or whose authority has leaked, with --removed-site."""


@app.command("restart")
def restart_replicas(
    directory: ClusterDirectory,
    node: Annotated[str | None, typer.Option(metavar="NAME", help="Only this replica.")] = None,
    allow_downtime: Annotated[
        bool,
        typer.Option("--allow-downtime", help="Proceed even if a group briefly loses its quorum."),
    ] = False,
) -> None:
    """Restart the replicas one at a time, to load new code, configuration or certificates.

    Replicas on this machine then run the code of this command's Python environment.
    """
    from stickystats.cluster import restart

    restart.restart_replicas(directory, node, allow_downtime, lambda line: print(line, flush=True))


@app.command("override-quorum")
def override_quorum(
    directory: ClusterDirectory,
    node: RequiredNodeOption,
    config: OperatorConfigOption = None,
    removed_sites: RemovedSitesOption = None,
    is_confirmed: YesOption = False,
) -> None:
    """Let a halted group resume, by trusting one recovering replica's disk. Can lose data."""
    from stickystats.cluster import override, restart
    from stickystats.cluster.monitoring.status import describe_recovery, list_members
    from stickystats.cluster.tokens import read_token_hash

    for status in restart.check_quorum_override(directory, node):
        last_index = status.details.get("last_index", "unknown")
        print(f"{status.name}: {status.state}, last log index {last_index}")
        if status.is_suspended:
            print(describe_recovery(status))
    print(OVERRIDE_RISK.format(name=node))
    (replica,) = (item for item in list_members(directory) if item.name == node)
    group_directory, token_hash = replica.config_path.parents[1], None
    if replica.config.role == "coordinator":
        print(COORDINATOR_OVERRIDE_RISK)
        if config := config or override.find_client_config(group_directory):
            token_hash = read_token_hash(config)
    confirm_action(f"Trust the disk of {node}?", is_confirmed)
    restart.override_quorum(directory, node)
    if replica.config.role == "coordinator":
        for problem in override.resume_coordinator(
            group_directory, token_hash, removed_sites or ()
        ):
            print_warning(format_value(problem))
    print(f"{node} is trusted. Once it has a leader, run `stickystats cluster reconcile --repair`.")


@app.command("resync")
def resync_replica(
    directory: ClusterDirectory, node: RequiredNodeOption, is_confirmed: YesOption = False
) -> None:
    """Replace a replica's state or history with a peer's. Its old files stay in damaged/."""
    from stickystats.cluster import resync

    def confirm_source(plan: resync.ResyncPlan) -> None:
        holders = f"{node} and another replica have"
        if plan.discards_history:
            holders = f"{node} has"
            print(HISTORY_RISK.format(name=node, source=plan.source.name))
        if plan.missing_commitments:
            heading = f"{holders}, and {plan.source.name} lacks:"
            print(heading, *map(escape_controls, plan.missing_commitments), sep="\n  ")
        confirm_action(f"Copy the state of {plan.source.name}?", is_confirmed)

    try:
        source = resync.resync_replica(directory, node, confirm_source).source
    except resync.OnlyCopyError as error:
        print(f"Only {node} has:", *map(escape_controls, error.commitments), sep="\n  ")
        print(RESYNC_ADVICE)
        raise
    print(f"{node} is copying the state of {source.name}. Resync any other replica that differs.")
    print("Then run `stickystats cluster reconcile`.")


@app.command("accept-store")
def accept_store(
    directory: Annotated[Path, typer.Argument(help="The site's directory.")],
    dataset: Annotated[str, typer.Option(metavar="NAME", help="The dataset.")],
    snapshot: Annotated[str, typer.Option(metavar="ID", help="The snapshot.")],
    is_confirmed: YesOption = False,
) -> None:
    """Use a store that versions 0.4.0 to 0.6.0 rewrote, if you cannot publish its source again."""
    from stickystats.cluster import store_acceptance

    def confirm_risk(holder_names: list[str]) -> None:
        print(ACCEPTANCE_RISK.format(names=", ".join(holder_names)))
        confirm_action("Use these rows for new releases?", is_confirmed)

    store_acceptance.accept_store(directory, dataset, snapshot, confirm_risk)
    print("The store is accepted.")


@app.command("replace")
def replace_replica(
    directory: ClusterDirectory,
    node: RequiredNodeOption,
    address: Annotated[
        str | None, typer.Option(metavar="HOST:PORT", help="Its new group port.")
    ] = None,
    site_address: Annotated[
        str | None,
        typer.Option(metavar="HOST:PORT", help="Coordinator: for sites. Default: the old port."),
    ] = None,
    api_address: Annotated[
        str | None,
        typer.Option(metavar="HOST:PORT", help="Coordinator: the API. Default: the old port."),
    ] = None,
) -> None:
    """Move a stopped or lost replica to a new address, and revoke its old certificate."""
    from stickystats.cluster.provisioning import replacement

    addresses = replacement.Addresses(address, site_address, api_address)
    result = replacement.replace_replica(directory, node, addresses)
    print_revocation_failures(result.revocation_failures)
    for replica, reason in result.config_failures.items():
        print_warning(f"{replica} did not save the new address: {reason}")
    print("Changed these files; copy them to the machines that use them:")
    print(*(f"  {path}" for path in result.changed_files), sep="\n")
    if result.node is not None:
        replica_directory, paths = (
            result.node.config_path.parent,
            result.node.config.list_credential_files(),
        )
        shared_paths = [path for path in paths if not path.is_relative_to(replica_directory)]
        print(f"Copy these to the new machine, in the same layout, and start {node} there:")
        print(*(f"  {path}" for path in (replica_directory, *shared_paths)), sep="\n")


@app.command("reset-token")
def reset_token(
    directory: Annotated[Path, typer.Argument(help="The coordinator's directory.")],
    name: Annotated[str, typer.Option(help="The analyst or administrator.")] = "admin",
    config: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="Write the token to this client.toml, not to stdout."),
    ] = None,
) -> None:
    """Replace a lost or leaked token, with the operator's certificate instead of a token."""
    from stickystats.cluster.tokens import reset_token

    token = reset_token(directory, name, config)
    print(token if config is None else f"The new token of {name} is in {config}.")


@app.command("metrics")
def export_metrics(
    directory: ClusterDirectory,
    listen: Annotated[
        str | None, typer.Option(metavar="HOST:PORT", help="Serve scrapes until stopped.")
    ] = None,
    certificate: Annotated[Path | None, typer.Option(help="For TLS, beyond loopback.")] = None,
    key: Annotated[Path | None, typer.Option(help="The key of --certificate.")] = None,
    client_authority: Annotated[
        Path | None, typer.Option(help="The issuer of the scraper's client certificate.")
    ] = None,
) -> None:
    """Print every replica's metrics in the Prometheus format, or serve them."""
    import signal

    from stickystats.cluster.monitoring import metrics, wsgi_server

    if listen is None:
        print(metrics.format_metrics(directory), end="")
        return
    credentials = None
    if certificate and key and client_authority:
        credentials = wsgi_server.ServerCredentials(certificate, key, client_authority)
    elif certificate or key or client_authority:
        raise ValueError("--certificate, --key and --client-authority are only valid together")
    metrics.start_exporter(directory, listen, credentials)
    print(f"Serving metrics on {listen}.", flush=True)
    signal.pause()


def print_revocation_failures(reasons: dict[str, str]) -> None:
    for replica, reason in reasons.items():
        print_warning(
            f"{replica} did not confirm the revocation, and gets it from the first "
            f"replica that it meets, if any has it: {reason}"
        )
