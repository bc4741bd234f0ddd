"""`site policy`, `site unwatch` and `site erasure`."""

import re
from typing import Annotated, Literal

import typer

from stickystats.cli.common.confirmation import YesOption, confirm_action
from stickystats.cli.common.messages import print_warning
from stickystats.cli.common.options import DatasetOption, JsonOption, SiteDirectory, TimeoutOption
from stickystats.cli.common.output import print_json, print_table
from stickystats.cli.steward.coordinator_timeout import tolerate_coordinator_timeout
from stickystats.privacy.amounts import format_amount, parse_cost
from stickystats.protocol.messages import Policy
from stickystats.protocol.policy import get_policy_fields
from stickystats.protocol.roster import MAX_MEMBERS
from stickystats.site.server.methods import DatasetStatus, GetDataset
from stickystats.site.state.commands import UnwatchSources, UpdatePolicy
from stickystats.steward.client import DEFAULT_TIMEOUT_S, StewardClient
from stickystats.steward.erasure import erase_retired_rows

app = typer.Typer()

CAP_METAVAR = "UNIT=AMOUNT|none"


@app.command("policy")
def show_policy(
    site_directory: SiteDirectory,
    dataset: DatasetOption,
    statistic_cap: Annotated[
        str | None, typer.Option(metavar=CAP_METAVAR, help="The highest cost of one statistic.")
    ] = None,
    period_cap: Annotated[
        str | None, typer.Option(metavar=CAP_METAVAR, help="The highest spending in any period.")
    ] = None,
    period_days: Annotated[
        int | None, typer.Option(metavar="DAYS", help="The sliding period, 1 to 366 UTC days.")
    ] = None,
    forbid: Annotated[
        list[str] | None, typer.Option(metavar="COLUMN", help="Refuse its use. Repeatable.")
    ] = None,
    allow: Annotated[
        list[str] | None, typer.Option(metavar="COLUMN", help="Undo --forbid. Repeatable.")
    ] = None,
    is_paused: Annotated[
        bool | None,
        typer.Option("--pause/--resume", help="Refuse every new release, or stop that."),
    ] = None,
    block: Annotated[
        list[str] | None,
        typer.Option(metavar="ANALYST", help="Refuse this analyst's new releases. Repeatable."),
    ] = None,
    unblock: Annotated[
        list[str] | None, typer.Option(metavar="ANALYST", help="Undo --block. Repeatable.")
    ] = None,
    requires_purpose: Annotated[
        bool | None,
        typer.Option(
            "--require-purpose/--no-require-purpose", help="Refuse a release with no purpose."
        ),
    ] = None,
    requires_source: Annotated[
        bool | None,
        typer.Option(
            "--require-source/--no-require-source",
            help="Make new releases wait while every machine with the source files is down.",
        ),
    ] = None,
    pooled_max_colluding: Annotated[
        str | None,
        typer.Option(
            metavar="T|none",
            help="Allow pooled output, trusting that at most T sites of the newest approved "
            "roster collude or omit their noise. Read docs/steward.md first.",
        ),
    ] = None,
    max_dropped_sites: Annotated[
        int | None,
        typer.Option(
            metavar="K",
            min=0,
            max=MAX_MEMBERS - 1,
            help="Approve in advance any roster that omits at most K sites of the one that you "
            "approved, and their return. Read docs/steward.md first.",
        ),
    ] = None,
    confirm_roster: Annotated[
        str | None,
        typer.Option(
            metavar="ID",
            help="The id of that roster, from another steward. Required after a restore of it.",
        ),
    ] = None,
    as_json: JsonOption = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Show the limits that this site enforces, or change some and keep the others."""
    with StewardClient(site_directory, timeout_s) as client:
        unit = client.call_leader(GetDataset(dataset)).budget["unit"]
        command = UpdatePolicy(
            dataset,
            is_paused,
            _parse_cap("--statistic-cap", statistic_cap, unit),
            _parse_cap("--period-cap", period_cap, unit),
            period_days,
            tuple(forbid or ()),
            tuple(allow or ()),
            tuple(block or ()),
            tuple(unblock or ()),
            requires_purpose,
            pooled_max_colluding=_parse_max_colluding(pooled_max_colluding),
            confirmed_roster_id=_parse_roster_id(confirm_roster),
            max_dropped_sites=max_dropped_sites,
            requires_source=requires_source,
        )
        if command != UpdatePolicy(dataset):
            with tolerate_coordinator_timeout():
                client.wait_for_coordinator(client.submit_command(command), "the new policy")
        _print_policy(client.call_leader(GetDataset(dataset)), as_json)


@app.command("unwatch")
def unwatch_sources(
    site_directory: SiteDirectory,
    dataset: DatasetOption,
    host: Annotated[
        str | None, typer.Option(help="Forget only this host's copy, which is gone for good.")
    ] = None,
    is_confirmed: YesOption = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Serve the current snapshot without checking its source files. Its rows are kept."""
    with StewardClient(site_directory, timeout_s) as client:
        status = client.call_leader(GetDataset(dataset))
        if (snapshot := status.current_snapshot) is None:
            raise ValueError(f"this site has published no snapshot of {dataset}")
        hosts = sorted({*client.hosts.values(), *status.source_hosts})
        if host not in (None, *hosts):
            raise ValueError(f"--host must be one of {', '.join(hosts)}; got {host!r}")
        subject = f"the source files of snapshot {snapshot} on {host or 'any host'}"
        if drifted_hosts := [other for other in status.drifted_hosts if host in (None, other)]:
            print_warning(f"this ends the drift that {', '.join(drifted_hosts)} reported")
        confirm_action(f"Serve releases without a check of {subject}?", is_confirmed)
        client.submit_command(UnwatchSources(dataset, snapshot, host))
    print(f"Releases no longer need a check of {subject}.")


@app.command("erasure")
def confirm_erasure(
    site_directory: SiteDirectory,
    erased_machine: Annotated[
        list[str] | None,
        typer.Option(
            metavar="HOSTNAME",
            help="State that no rows of an interrupted command remain there. Repeatable.",
        ),
    ] = None,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Ask every replica to confirm that it holds no retired rows. Fail unless all do."""
    with StewardClient(site_directory, timeout_s) as client:
        failures = erase_retired_rows(client, site_directory, erased_machine or ())
    rows = [
        [name, f"not confirmed: {failures[name]}" if name in failures else "erased"]
        for name in dict.fromkeys([*client.replica_names, *failures])
    ]
    print_table(["replica", "retired rows"], rows, text_count=2)
    if failures:
        raise typer.Exit(1)


def _parse_cap(option: str, text: str | None, unit: str) -> str | None:
    if text is None:
        return None
    if text == "none":
        return ""
    if not text.startswith(f"{unit}="):
        raise ValueError(f"{option} must be {unit}=AMOUNT, like the budget, or none; got {text!r}")
    return format_amount(parse_cost(text).amount)


def _parse_max_colluding(text: str | None) -> int | Literal["none"] | None:
    if text is None:
        return None
    if text == "none":
        return "none"
    if not (text.isdecimal() and len(text) <= 3):
        raise ValueError(f"--pooled-max-colluding must be 0 to 999, or none; got {text!r}")
    return int(text)


def _parse_roster_id(text: str | None) -> bytes | None:
    if text is None:
        return None
    if not re.fullmatch("[0-9a-fA-F]{64}", text):
        raise ValueError(f"--confirm-roster must be 64 hexadecimal digits; got {text!r}")
    return bytes.fromhex(text)


def _describe_pooled_setting(policy: Policy) -> str:
    if policy.pooled_roster_id is None:
        return "refused"
    return (
        f"allowed; at most {policy.pooled_max_colluding} sites of roster "
        f"{policy.pooled_roster_id.hex()[:12]} may collude"
    )


def _describe_standing_approval(policy: Policy) -> str:
    if not policy.max_dropped_sites or policy.approved_roster_id is None:
        return "none"
    return (
        f"at most {policy.max_dropped_sites} sites of roster "
        f"{policy.approved_roster_id.hex()[:12]} may be dropped"
    )


def _print_policy(status: DatasetStatus, as_json: bool) -> None:
    policy, unit = status.policy, status.budget["unit"]
    if as_json:
        settings = get_policy_fields(policy)
        return print_json({"unit": unit, **settings, "period_spending": status.period_spending})
    rows = [
        ["releases", "paused" if policy.is_paused else "allowed"],
        [f"cap per statistic ({unit})", policy.statistic_cap or "none"],
        [f"cap per {policy.period_days} days ({unit})", policy.period_cap or "none"],
        [f"spent in the last {policy.period_days} days", status.period_spending],
        ["forbidden columns", ", ".join(policy.forbidden_columns) or "none"],
        ["blocked analysts", ", ".join(policy.blocked_analysts) or "none"],
        ["purpose", "required" if policy.requires_purpose else "optional"],
        ["source check", "required" if policy.requires_source else "skipped while down"],
        ["pooled output", _describe_pooled_setting(policy)],
        ["standing approval", _describe_standing_approval(policy)],
    ]
    print_table(["setting", "value"], rows, text_count=2)
