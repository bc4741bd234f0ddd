"""`stickystats site`: a steward's commands."""

from collections.abc import Mapping
from pathlib import Path
from typing import Annotated

import typer

from stickystats.cli.common.confirmation import YesOption, confirm_action
from stickystats.cli.common.messages import print_warning
from stickystats.cli.common.options import (
    DatasetOption,
    JsonLinesOption,
    JsonOption,
    SiteDirectory,
    TimeoutOption,
)
from stickystats.cli.common.output import print_json, print_table
from stickystats.cli.operator import ledgers
from stickystats.cli.steward import audit as site_audit
from stickystats.cli.steward import control as site_control
from stickystats.cli.steward import joining as site_joining
from stickystats.cli.steward.coordinator_timeout import tolerate_coordinator_timeout
from stickystats.cli.steward.load_options import SourcePaths, add_load_options, show_progress
from stickystats.cli.steward.load_report import (
    print_event_counts,
    print_load_warnings,
    print_validation_report,
)
from stickystats.privacy.amounts import format_amount, parse_cost
from stickystats.query.schema.model import load_schema
from stickystats.steward import operations as steward
from stickystats.steward.client import DEFAULT_TIMEOUT_S
from stickystats.steward.forecast import forecast_budget, get_remaining_budget
from stickystats.store.options import LoadOptions

app = typer.Typer(
    help="Join a network, load data, set limits and audit a site.", no_args_is_help=True
)
for module in (site_joining, site_control, site_audit):
    app.add_typer(module.app)
app.add_typer(ledgers.site_app)

SnapshotOption = Annotated[str, typer.Option(metavar="ID", help="A snapshot id, such as 2027-01.")]


@app.command("publish")
@add_load_options
def publish_snapshot(
    site_directory: SiteDirectory,
    dataset: DatasetOption,
    snapshot: SnapshotOption,
    options: LoadOptions,
    sources: SourcePaths = None,
    as_of: Annotated[
        str | None, typer.Option(metavar="YYYY-MM-DD", help="The date of the data; public.")
    ] = None,
    retire_previous: Annotated[
        bool,
        typer.Option("--retire-previous", help="Retire and erase every other snapshot, for good."),
    ] = False,
    makes_current: Annotated[
        bool,
        typer.Option(
            "--make-current", help="Return to an earlier snapshot, even if its rows were lost."
        ),
    ] = False,
    is_unwatched: Annotated[
        bool, typer.Option("--unwatched", help="Never check the source files for changes.")
    ] = False,
    is_confirmed: YesOption = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Validate the rows, store them on the replicas, and make them the current snapshot."""
    if retire_previous:
        ledgers.confirm_retirement(
            site_directory, dataset, snapshot.__ne__, is_confirmed, timeout_s
        )
    with show_progress() as progress:

        def confirm_refresh(reason: str) -> None:
            with progress.hide_bars():
                print_warning(reason)
                confirm_action("Publish it anyway?", is_confirmed)

        publication = steward.publish_snapshot(
            site_directory,
            dataset,
            snapshot,
            sources or [],
            as_of,
            options,
            retire_previous=retire_previous,
            is_unwatched=is_unwatched,
            makes_current=makes_current,
            confirm_refresh=confirm_refresh,
            timeout_s=timeout_s,
            on_load_progress=progress.update_load,
            on_upload_progress=progress.update_upload,
        )
    print_load_warnings(publication.report)
    for replica, reason in publication.replicas_without_store.items():
        print_warning(f"{replica} will fetch the store from a peer later: {reason}")
    if publication.requires_source and len(publication.source_hosts) == 1 < publication.host_count:
        print_warning(
            f"only host {publication.source_hosts[0]} has read the source files, and the policy "
            "requires its check, so new releases wait while it is down; copy them to the same "
            "paths on another replica's machine, or run `site policy --no-require-source`"
        )
    _warn_of_pending_erasures(publication.replicas_not_erased)
    verb = "Rebound" if publication.is_rebinding else "Published"
    print(f"{verb} snapshot {snapshot} of {dataset}: {publication.report.row_count:,} rows.")
    print_event_counts(publication.report)
    if publication.current_snapshot != snapshot:
        print(
            "It serves pinned requests only, and the current snapshot is unchanged: "
            f"{publication.current_snapshot or 'none'}. --make-current would replace that."
        )


@app.command("validate")
@add_load_options
def validate_sources(
    options: LoadOptions,
    paths: Annotated[
        list[Path] | None,
        typer.Argument(metavar="[SITE_DIRECTORY] PATH", help="Parquet or CSV files."),
    ] = None,
    dataset: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="Use this dataset's schema, from SITE_DIRECTORY."),
    ] = None,
    schema_file: Annotated[
        Path | None,
        typer.Option("--schema", metavar="FILE", help="Use this schema; needs no running site."),
    ] = None,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Run every check of `site publish`, list problems or profile each column; store nothing."""
    from stickystats.ingest import load as ingest

    with show_progress() as progress:
        if schema_file is not None and dataset is None:
            schema = load_schema(schema_file)
            report = ingest.validate_sources(schema, paths or [], options, progress.update_load)
        elif (
            schema_file is None
            and dataset is not None
            and paths
            and (paths[1:] or options.sql_file or options.omop_directory)
        ):
            report = steward.validate_snapshot(
                paths[0], dataset, paths[1:], options, timeout_s, progress.update_load
            )
        else:
            raise typer.BadParameter(
                "expected either `SITE_DIRECTORY --dataset NAME PATH...` or `--schema FILE PATH...`"
            )
    print_validation_report(report)


@app.command("retire")
def retire_snapshot(
    site_directory: SiteDirectory,
    dataset: DatasetOption,
    snapshot: SnapshotOption,
    is_confirmed: YesOption = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Refuse new releases on an old snapshot and erase its rows. Saved releases stay readable."""
    ledgers.confirm_retirement(site_directory, dataset, snapshot.__eq__, is_confirmed, timeout_s)
    with tolerate_coordinator_timeout():
        _warn_of_pending_erasures(
            steward.retire_snapshot(site_directory, dataset, snapshot, timeout_s)
        )
    print(f"Retired snapshot {snapshot} of {dataset}.")


@app.command("snapshots")
def list_snapshots(
    site_directory: SiteDirectory,
    dataset: DatasetOption,
    as_json: JsonOption = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """List the snapshots, and show whether the sources of the current one have drifted."""
    status = steward.get_dataset_status(site_directory, dataset, timeout_s)
    header = ["snapshot", "state", "as_of", "schema_version"]
    rows: list[list[str | int | None]] = []
    for name, snapshot in status.snapshots.items():
        state = "retired" if snapshot.is_retired else "previous"
        if name == status.current_snapshot:
            state = "drifted" if status.drifted_hosts else "current"
        rows.append([name, state, snapshot.as_of, snapshot.schema_version])
    if status.is_unwatched:
        print_warning(f"the source files of snapshot {status.current_snapshot} are not watched")
    if as_json:
        print_json({"snapshots": [dict(zip(header, row, strict=True)) for row in rows]})
    else:
        print_table(header, rows, text_count=3)


@app.command("budget")
def show_budget(
    site_directory: SiteDirectory,
    dataset: DatasetOption,
    total: Annotated[
        str | None,
        typer.Option("--set", metavar="UNIT=AMOUNT", help="The new total, such as epsilon=20."),
    ] = None,
    includes_forecast: Annotated[
        bool, typer.Option("--forecast", help="Add the rate of spending to the JSON too.")
    ] = False,
    as_json: JsonOption = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Show the budget from the site's own ledger and when it would end, or change its total."""
    if total is not None:
        with tolerate_coordinator_timeout():
            steward.set_budget(site_directory, dataset, parse_cost(total), timeout_s)
    status = steward.get_dataset_status(site_directory, dataset, timeout_s)
    budget, forecast = status.budget, forecast_budget(status)
    if as_json:
        print_json({**budget, "forecast": forecast} if includes_forecast else budget)
        return
    remaining = get_remaining_budget(budget)
    row = [dataset, *budget.values(), format_amount(remaining)]
    print_table(["dataset", *budget, "remaining"], [row], text_count=2)
    if forecast is None:
        return
    period = "today" if forecast.day_count == 1 else f"over the last {forecast.day_count} days"
    print(f"Rate of spending {period}: {budget['unit']} {forecast.daily_spending} a day.")
    if remaining <= 0:
        print("The budget is exhausted.")
    elif forecast.exhaustion_date is not None:
        print(f"At that rate, the budget ends on {forecast.exhaustion_date}.")


@app.command("ledger")
def show_ledger(
    site_directory: SiteDirectory,
    as_json: JsonLinesOption = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """List every draw with its cost and state."""
    entries = steward.read_ledger(site_directory, timeout_s)
    if as_json:
        for entry in entries:
            print_json(entry)
    else:
        rows = ([row.draw, row.dataset, row.snapshot, row.state, row.cost] for row in entries)
        print_table(["draw", "dataset", "snapshot", "state", "cost"], rows, text_count=4)


def _warn_of_pending_erasures(reasons: Mapping[str, str]) -> None:
    for replica, reason in reasons.items():
        print_warning(f"{replica} may hold the retired rows: {reason}")
    if reasons:
        print_warning("the erasure is not confirmed by every replica; check with `site erasure`")
