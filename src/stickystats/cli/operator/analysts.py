"""`stickystats analyst`: analysts, quotas and tokens."""

import sys
from collections.abc import Sequence
from datetime import UTC, datetime
from decimal import Decimal
from typing import Annotated

import typer

from stickystats.cli.common.client_options import ConfigOption, open_client
from stickystats.cli.common.default_margin import format_default_margin
from stickystats.cli.common.messages import escape_controls
from stickystats.cli.common.options import JsonOption
from stickystats.cli.common.output import print_json, print_table
from stickystats.client.columns import Value
from stickystats.client.resources import Analyst, Credentials

app = typer.Typer(help="Manage analysts, their quotas and their tokens.", no_args_is_help=True)

Name = Annotated[str, typer.Argument(help="The analyst's name.")]
ExpiryOption = Annotated[
    datetime | None,
    typer.Option(
        "--expires",
        formats=["%Y-%m-%d", "%Y-%m-%dT%H:%M:%S%z"],
        help="When the token stops working. A date means its start in UTC. Default: never.",
    ),
]
AMOUNT_HELP = "AMOUNT is in the unit of the budget, `none` for no limit, or `default`."


def _assume_utc(time: datetime | None) -> datetime | None:
    return time if time is None or time.tzinfo else time.replace(tzinfo=UTC)


def _parse_total(text: str) -> str | None:
    return None if text == "none" else text


def _format_total(total: Decimal | None) -> str:
    return "unlimited" if total is None else f"{total:f}"


def _parse_quota(assignments: Sequence[str]) -> dict[str, str | None]:
    quota: dict[str, str | None] = {}
    for assignment in assignments:
        dataset, separator, amount = assignment.partition("=")
        if not separator:
            raise typer.BadParameter(f"expected DATASET=AMOUNT, got {assignment!r}")
        if dataset in quota:
            raise typer.BadParameter(f"dataset {dataset!r} has more than one quota")
        quota[dataset] = _parse_total(amount)
    return quota


def _print_credentials(credentials: Credentials, as_json: bool) -> None:
    if as_json:
        print_json(credentials)
    else:
        print(f"token of {credentials.name}; it is not shown again:")
        print(credentials.token)


def _print_analysts(analysts: Sequence[Analyst]) -> None:
    rows: list[list[Value]] = []
    for analyst in analysts:
        role = "administrator" if analyst.is_administrator else "analyst"
        token = analyst.token_state
        if token == "active" and analyst.token_expires_at is not None:
            token += f" until {analyst.token_expires_at:%Y-%m-%d %H:%M} UTC"
        identity = [analyst.name, role, token]
        for dataset, quota in analyst.quota.items():
            total = _format_total(quota.total) + (" (default)" if quota.is_default else "")
            rows.append([*identity, dataset, total, f"{quota.charged:f}", f"{quota.reserved:f}"])
    header = ["name", "role", "token", "dataset", "quota", "charged", "reserved"]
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
        typer.Option(
            metavar="DATASET=AMOUNT",
            help=f"{AMOUNT_HELP} An omitted dataset has the default quota.",
        ),
    ] = None,
    is_administrator: Annotated[
        bool, typer.Option("--administrator", help="May manage analysts; has no quota.")
    ] = False,
    expires_at: ExpiryOption = None,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Create an analyst and print the token."""
    amounts = _parse_quota(quota or ())
    with open_client(config) as client:
        credentials = client.create_analyst(
            name, amounts, is_administrator=is_administrator, expires_at=_assume_utc(expires_at)
        )
        _print_credentials(credentials, as_json)
        quotas = client.get_analyst(name).quota
    for dataset, account in quotas.items():
        if account.is_default:
            message = f"{name} has the default quota of {dataset}: {_format_total(account.total)}"
            print(escape_controls(message), file=sys.stderr)


@app.command("list")
def list_analysts(as_json: JsonOption = False, config: ConfigOption = None) -> None:
    """List all analysts, with their quotas."""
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
    """Show one analyst's quotas."""
    with open_client(config) as client:
        _print_analyst(client.get_analyst(name), as_json)


@app.command("quota")
def update_quota(
    name: Name,
    quota: Annotated[list[str], typer.Argument(metavar="DATASET=AMOUNT...", help=AMOUNT_HELP)],
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Change an analyst's quotas. Those of other datasets stay as they are."""
    changes = _parse_quota(quota)
    with open_client(config) as client:
        _print_analyst(client.update_quota(name, changes), as_json)


@app.command("default-quota")
def set_default_quota(
    dataset: Annotated[str, typer.Argument(help="The dataset's name.")],
    amount: Annotated[
        str | None,
        typer.Argument(help=f"{AMOUNT_HELP} The last is 1% of the smallest site budget."),
    ] = None,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Show or set the quota of every analyst who has none of their own."""
    with open_client(config) as client:
        if amount is None:
            quota = client.get_dataset(dataset).default_quota
        else:
            quota = client.set_default_quota(dataset, _parse_total(amount))
    assert quota is not None
    if as_json:
        print_json(quota)
    else:
        suffix = " (1% of the smallest site budget)" if quota.is_automatic else ""
        print(f"default quota of {dataset}: {_format_total(quota.total)}{suffix}")


@app.command("default-margin")
def set_default_margin(
    dataset: Annotated[str, typer.Argument(help="The dataset's name.")],
    margin: Annotated[
        str | None,
        typer.Argument(help="A whole number, or `default` for the finest that buys 100 counts."),
    ] = None,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Show or set the margin that the console proposes for a count."""
    if margin not in (None, "default") and not str(margin).isdecimal():
        raise typer.BadParameter(f"MARGIN must be a whole number or `default`, got {margin!r}")
    with open_client(config) as client:
        if margin is not None:
            client.set_default_margin(dataset, None if margin == "default" else int(margin))
        current = client.get_dataset(dataset)
    assert current.default_margin is not None
    if as_json:
        print_json(current.default_margin)
    else:
        unit = current.sites[0].budget.unit if current.sites else ""
        print(format_default_margin(current.default_margin, unit))


@app.command("confirm")
def confirm_tokens(
    names: Annotated[
        list[str] | None, typer.Argument(metavar="NAME...", help="The analysts' names.")
    ] = None,
    confirms_all: Annotated[
        bool, typer.Option("--all", help="Every analyst whose token is suspended.")
    ] = False,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Reactivate tokens after a restore. Confirm none that was revoked or replaced since."""
    if bool(names) == confirms_all:
        raise typer.BadParameter("pass either the analysts' names or --all")
    with open_client(config) as client:
        names = names or [
            analyst.name for analyst in client.list_analysts() if analyst.token_state == "suspended"
        ]
        analysts = [client.confirm_token(name) for name in names]
    if as_json:
        print_json({"analysts": analysts})
    else:
        _print_analysts(analysts)


@app.command("link")
def link_identity(
    name: Name,
    subject: Annotated[str, typer.Argument(help="The user's `sub` claim at the provider.")],
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Let a user of the identity provider sign in as this analyst, with its quota."""
    with open_client(config) as client:
        _print_analyst(client.link_identity(name, subject), as_json)


@app.command("token")
def replace_token(
    name: Name,
    expires_at: ExpiryOption = None,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Issue a new token to an analyst, which revokes the previous one."""
    with open_client(config) as client:
        _print_credentials(client.replace_token(name, expires_at=_assume_utc(expires_at)), as_json)


@app.command("revoke")
def revoke_token(name: Name, as_json: JsonOption = False, config: ConfigOption = None) -> None:
    """Revoke an analyst's token, sessions and single sign-on."""
    with open_client(config) as client:
        _print_analyst(client.revoke_token(name), as_json)
