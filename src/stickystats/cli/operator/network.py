"""`stickystats network`: the operator's commands for sites, datasets and rosters."""

import sys
from contextlib import redirect_stdout
from datetime import timedelta
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from stickystats.cli.common.confirmation import YesOption, confirm_action
from stickystats.cli.common.default_margin import format_default_margin
from stickystats.cli.common.options import (
    BasePortOption,
    DatasetOption,
    HostsOption,
    JsonOption,
    RemovedSitesOption,
    TimeoutOption,
    parse_hosts,
)
from stickystats.cli.common.output import print_json, print_table
from stickystats.cli.operator import ledgers
from stickystats.cli.operator.vocabulary import VocabularyOption
from stickystats.cluster import network
from stickystats.cluster.certificates.site_keys import load_public_keys
from stickystats.cluster.network import DEFAULT_TIMEOUT_S, OperatorClient
from stickystats.coordinator.state.commands import UpdateSite
from stickystats.coordinator.state.registry.overview import DatasetOverview
from stickystats.privacy.amounts import format_amount, parse_amount
from stickystats.protocol.times import format_time
from stickystats.query.schema.model import load_schema
from stickystats.runtime.net.certificates import get_fingerprint

app = typer.Typer(
    help="Create a network, invite sites, and manage datasets and rosters.", no_args_is_help=True
)
app.add_typer(ledgers.network_app)

CoordinatorDirectory = Annotated[
    Path, typer.Argument(metavar="COORDINATOR_DIRECTORY", help="The coordinator's directory.")
]
SiteName = Annotated[str, typer.Argument(help="Lower-case letters, digits and hyphens.")]
SchemaFile = Annotated[Path, typer.Option("--schema", metavar="FILE", help="Names the dataset.")]


class BudgetUnit(StrEnum):
    rho = "rho"
    epsilon = "epsilon"


@app.command("init")
def create_network(
    directory: Annotated[Path, typer.Argument(help="A new or empty directory.")],
    replicas: Annotated[int, typer.Option(help="Replicas of the coordinator.")] = 3,
    hosts: HostsOption = None,
    base_port: BasePortOption = None,
    site_addresses: Annotated[
        str | None, typer.Option(metavar="HOST:PORT,...", help="Where sites reach each replica.")
    ] = None,
    api_addresses: Annotated[
        str | None, typer.Option(metavar="HOST:PORT,...", help="Where analysts reach each replica.")
    ] = None,
) -> None:
    """Create the coordinator of a network with no sites, and client.toml."""
    network.init_network(
        directory,
        replicas,
        base_port,
        parse_hosts(hosts),
        parse_hosts(site_addresses) or (),
        parse_hosts(api_addresses) or (),
    )
    print(f"Created the coordinator in {directory}.")
    print(f"The administrator's token is in {directory / network.CLIENT_CONFIG_NAME}.")
    if hosts is None:
        print("It listens on loopback; sites on other machines need a network made with --hosts.")
    print(f"Next: stickystats cluster up {directory}")


@app.command("create-dataset")
def create_dataset(
    directory: CoordinatorDirectory,
    schema_file: SchemaFile,
    unit: Annotated[BudgetUnit, typer.Option(help="Of every budget; final.")] = BudgetUnit.rho,
    vocabulary: VocabularyOption = None,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Create a dataset with an empty roster."""
    schema = load_schema(schema_file)
    client = OperatorClient(directory, timeout_s)
    client.create_dataset(schema, unit.value, vocabulary)
    print(f"Created dataset {schema.dataset}, with budgets in {unit}.")
    if default_margin := client.get_dataset(schema.dataset).default_margin:
        print(format_default_margin(default_margin, unit))
    print(f"Next: stickystats network roster {directory} --dataset {schema.dataset} --add SITE")


@app.command("extend-schema")
def extend_schema(
    directory: CoordinatorDirectory,
    schema_file: SchemaFile,
    vocabulary: VocabularyOption = None,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Offer a schema version that adds tables, columns or values, or sets codes or limits."""
    schema, client = load_schema(schema_file), OperatorClient(directory, timeout_s)
    client.extend_schema(schema, vocabulary)
    _print_dataset(client.get_dataset(schema.dataset))


@app.command("invite")
def invite_site(
    directory: CoordinatorDirectory,
    site: SiteName,
    output: Annotated[Path, typer.Option(metavar="FILE", help="A new file for the invitation.")],
    days: Annotated[
        float, typer.Option(min=0, max=network.MAX_INVITATION_LIFETIME.days, help="Its lifetime.")
    ] = network.DEFAULT_INVITATION_LIFETIME.days,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Issue a single-use invitation, which replaces the site's earlier one."""
    invitation = OperatorClient(directory, timeout_s).invite_site(site, output, timedelta(days))
    print(f"Wrote the invitation of {site} to {output}. It expires at {invitation.expires_at}.")
    print("It is a secret until it is used: send it to the steward over a confidential channel.")
    print(f"Coordinator fingerprint: {get_fingerprint(invitation.coordinator_authority.encode())}")


@app.command("roster")
def change_roster(
    directory: CoordinatorDirectory,
    dataset: DatasetOption,
    add: Annotated[list[str] | None, typer.Option(metavar="SITE", help="Repeatable.")] = None,
    drop: Annotated[list[str] | None, typer.Option(metavar="SITE", help="Repeatable.")] = None,
    discards_proposal: Annotated[
        bool, typer.Option("--withdraw", help="First withdraw the proposed roster.")
    ] = False,
    is_confirmed: YesOption = False,
    as_json: JsonOption = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Show a dataset's roster, or propose a change, which every remaining steward must approve."""
    client = OperatorClient(directory, timeout_s)
    if drop:
        _confirm_drop(client.get_dataset(dataset), drop, is_confirmed)
    if add or drop or discards_proposal:
        client.change_roster(dataset, add or (), drop or (), discards_proposal)
    (print_json if as_json else _print_dataset)(client.get_dataset(dataset))


def _confirm_drop(dataset: DatasetOverview, sites: list[str], is_confirmed: bool) -> None:
    releases = [item for item in dataset.decided_releases if set(item.waiting_for) & set(sites)]
    if not releases:
        return
    total = sum(parse_amount(release.cost) for release in releases)
    with redirect_stdout(sys.stderr):  # Standard output can be JSON.
        print("These decided releases wait for a site that the change drops:")
        rows = [[release.id, release.analyst, release.cost] for release in releases]
        print_table(["release", "analyst", dataset.unit], rows, text_count=2)
        print(
            f"They stay charged, up to {dataset.unit} {format_amount(total)} at each site, and get "
            "no document until that site connects. Asking the remaining sites again is free, "
            "except for pooled output."
        )
        confirm_action("Propose the drop?", is_confirmed)


@app.command("update-site")
def update_site(
    directory: CoordinatorDirectory,
    file: Annotated[Path, typer.Argument(help="From the steward's `site export-keys`.")],
    is_confirmed: YesOption = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Register a site's new keys or authority. Every steward must approve new keys."""
    keys, client = load_public_keys(file), OperatorClient(directory, timeout_s)
    print(keys.format_fingerprints())
    confirm_action("Has the steward confirmed these over another channel?", is_confirmed)
    client.submit_command(UpdateSite(keys.member, keys.authority.encode()))
    print(f"Updated {keys.member.name}.")
    for dataset in client.get_overview().datasets:
        if dataset.proposed_roster is not None:
            print()
            _print_dataset(dataset)


@app.command("remove")
def remove_site(
    directory: CoordinatorDirectory,
    site: SiteName,
    is_forced: Annotated[
        bool, typer.Option("--force", help="Even if a roster lists it; its releases then wait.")
    ] = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Disconnect a site, refuse its certificates from now on, and revoke its invitation."""
    OperatorClient(directory, timeout_s).remove_site(site, is_forced)
    print(f"Removed {site}.")


@app.command("confirm-sites")
def confirm_sites(
    directory: CoordinatorDirectory,
    removed_sites: RemovedSitesOption = None,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Let the sites connect again, if an interrupted quorum override has left them suspended.

    After a reboot of the coordinator, also accept changes without waiting for the absent sites.
    """
    OperatorClient(directory, timeout_s).confirm_sites(removed_sites or ())
    print("Every site that is not removed can connect, and nothing waits for a site's report.")


@app.command("status")
def show_status(
    directory: CoordinatorDirectory,
    as_json: JsonOption = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Show sites, invitations and datasets, and who has yet to approve or publish."""
    overview = OperatorClient(directory, timeout_s).get_overview()
    if as_json:
        return print_json(overview)
    rows = [
        [
            site.name,
            site.state,
            site.fingerprint,
            site.invitation_expires_ms and format_time(site.invitation_expires_ms),
        ]
        for site in overview.sites
    ]
    print_table(["site", "state", "key fingerprint", "invitation expires"], rows, text_count=4)
    for dataset in overview.datasets:
        print()
        _print_dataset(dataset)


def _print_dataset(dataset: DatasetOverview) -> None:
    print(f"Dataset {dataset.name}: {dataset.unit}, schema version {dataset.schema_version}")
    if dataset.roster_version:
        print(f"Active roster: version {dataset.roster_version}, {dataset.roster}")
    if dataset.proposed_roster is not None:
        print(f"Proposed roster: version {dataset.roster_version + 1}, {dataset.proposed_roster}")
    rows = [
        [
            site.name,
            site.membership,
            site.snapshot,
            ", ".join(site.pending_steps) or None,
            site.state,
        ]
        for site in dataset.sites
    ]
    print_table(["site", "membership", "snapshot", "has yet to", "state"], rows, text_count=5)
    if dataset.default_margin and dataset.default_margin.margin is not None:
        print(format_default_margin(dataset.default_margin, dataset.unit))
