"""The analyst's commands for releases: show, cancel, search and verify. None costs budget."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from stickystats.cli.analyst.shared_options import (
    Connection,
    Output,
    ReleaseArgument,
    SitesOption,
)
from stickystats.cli.common.client_options import ConfigOption, open_client
from stickystats.cli.common.options import JsonOption
from stickystats.cli.common.output import print_json
from stickystats.cli.common.signatures import expand_option_groups
from stickystats.client.columns import format_value

app = typer.Typer()


@app.command("show")
@expand_option_groups
def show_release(
    id_or_path: ReleaseArgument,
    *,
    include_sites: SitesOption = False,
    output: Output,
    connection: Connection,
) -> None:
    """Print a saved release, or wait for a pending one."""
    release = connection.read_release(id_or_path, output.select_view(include_sites))
    output.write_release(release, include_sites)


@app.command("cancel")
def cancel_release(
    release_id: Annotated[str, typer.Argument(metavar="ID", help="The id of a pending release.")],
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Cancel your pending request. An administrator cancels every request for the release."""
    with open_client(config) as client:
        client.cancel_release(release_id)
    if as_json:
        print_json({"id": release_id, "status": "cancelled"})
    else:
        print(f"Cancelled the request for release {release_id}.")


@app.command("search")
def search_releases(
    words: Annotated[
        list[str] | None, typer.Argument(help="Text to find, such as a column or a code.")
    ] = None,
    dataset: Annotated[str | None, typer.Option(help="Search only this dataset.")] = None,
    limit: Annotated[int, typer.Option(min=1, help="The most releases to list.")] = 20,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Search the saved releases, newest first."""
    with open_client(config) as client:
        entries = client.search(" ".join(words or ()), dataset=dataset, limit=limit)
    if as_json:
        print_json({"releases": entries})
        return
    for entry in entries:
        print(format_value(f"{entry.id}  {entry.dataset}, snapshot {entry.snapshot[:12]}"))
        for statistic in entry.statistics:
            print(f"    {format_value(statistic.description)}")
    if not entries:
        print("No saved release matches.")


@app.command("verify")
@expand_option_groups
def verify_release(
    id_or_path: ReleaseArgument,
    *,
    roster_path: Annotated[
        Path | None,
        typer.Option("--roster", help="A saved roster; default: fetch it from the coordinator."),
    ] = None,
    roster_id: Annotated[
        str | None, typer.Option(help="The roster's id as a site's steward gave it to you.")
    ] = None,
    save_path: Annotated[
        Path | None, typer.Option("--save-roster", help="Save the roster for offline use.")
    ] = None,
    as_json: JsonOption = False,
    connection: Connection,
) -> None:
    """Check every site's signature and every derived value of a release."""
    release = connection.read_release(id_or_path)
    if roster_path is not None:
        roster = roster_path.read_bytes()
    else:
        with open_client(connection.config) as client:
            roster = msgspec.json.encode(client.get_roster(release.roster))
    verification = release.verify(roster, roster_id=roster_id)
    if save_path is not None:
        save_path.write_bytes(roster)
    (print_json if as_json else print)(verification)
