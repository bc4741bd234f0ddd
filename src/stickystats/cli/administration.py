"""`stickystats analyst`: analysts, quotas and tokens."""

from collections.abc import Sequence
from typing import Annotated

import typer

from stickystats.cli.client_options import ConfigOption, JsonOption, open_client, print_json
from stickystats.cli.output import print_table
from stickystats.client.resources import Analyst, Credentials
from stickystats.client.tables import Value

app = typer.Typer(help="Manage analysts, their quotas and their tokens.", no_args_is_help=True)

Name = Annotated[str, typer.Argument(help="The analyst's name.")]


def _parse_quota(assignments: Sequence[str]) -> dict[str, str]:
    quota = {}
    for assignment in assignments:
        dataset, separator, amount = assignment.partition("=")
        if not separator:
            raise typer.BadParameter(f"expected DATASET=AMOUNT, got {assignment!r}")
        quota[dataset] = amount
    return quota


def _print_credentials(credentials: Credentials, as_json: bool) -> None:
    if as_json:
        print_json(credentials)
    else:
        print(f"token {credentials.token_id} of {credentials.name}; it is not shown again:")
        print(credentials.token)


def _print_analysts(analysts: Sequence[Analyst]) -> None:
    rows: list[list[Value]] = []
    for analyst in analysts:
        role = "administrator" if analyst.is_administrator else "analyst"
        identity = [analyst.name, role, ",".join(analyst.tokens) or "revoked"]
        for dataset, quota in analyst.quota.items():
            total = "none" if quota.total is None else f"{quota.total:f}"
            rows.append([*identity, dataset, total, f"{quota.charged:f}", f"{quota.reserved:f}"])
    header = ["name", "role", "tokens", "dataset", "quota", "charged", "reserved"]
    print_table(header, rows, text_count=4)


def _print_analyst(analyst: Analyst, as_json: bool) -> None:
    if as_json:
        print_json(analyst)
    else:
        _print_analysts([analyst])


@app.command("create")
def create_analyst(
    name: Name,
    quota: Annotated[
        list[str] | None,
        typer.Option(metavar="DATASET=AMOUNT", help="A quota, in the unit of the budget."),
    ] = None,
    is_administrator: Annotated[
        bool, typer.Option("--administrator", help="May manage analysts; has no quota.")
    ] = False,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Create an analyst and print the first token."""
    amounts = _parse_quota(quota or ())
    with open_client(config) as client:
        credentials = client.create_analyst(name, amounts, is_administrator=is_administrator)
    _print_credentials(credentials, as_json)


@app.command("list")
def list_analysts(as_json: JsonOption = False, config: ConfigOption = None) -> None:
    """List all analysts, with their quotas and token ids."""
    with open_client(config) as client:
        analysts = client.list_analysts()
    if as_json:
        print_json({"analysts": analysts})
    else:
        _print_analysts(analysts)


@app.command("show")
def show_analyst(
    name: Annotated[str | None, typer.Argument(help="Default: the caller.")] = None,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Show one analyst's quotas and token ids."""
    with open_client(config) as client:
        _print_analyst(client.get_analyst(name), as_json)


@app.command("quota")
def set_quota(
    name: Name,
    quota: Annotated[
        list[str], typer.Argument(metavar="DATASET=AMOUNT...", help="AMOUNT none removes a limit.")
    ],
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Set an analyst's quotas."""
    amounts = {key: None if text == "none" else text for key, text in _parse_quota(quota).items()}
    with open_client(config) as client:
        _print_analyst(client.set_quota(name, amounts), as_json)


@app.command("token")
def create_token(name: Name, as_json: JsonOption = False, config: ConfigOption = None) -> None:
    """Issue one more token to an analyst."""
    with open_client(config) as client:
        _print_credentials(client.create_token(name), as_json)


@app.command("revoke")
def revoke_tokens(
    name: Name,
    token_id: Annotated[str | None, typer.Option(help="Default: all of the tokens.")] = None,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Revoke one or all of an analyst's tokens."""
    with open_client(config) as client:
        if token_id is None:
            _print_analyst(client.revoke_analyst(name), as_json)
        else:
            _print_analyst(client.revoke_token(name, token_id), as_json)
