"""`site audit`: the history of requests and steward actions, and its verification."""

import csv
import sys
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime
from typing import TYPE_CHECKING, Annotated, Any

import typer

from stickystats.cli.common.messages import print_warning
from stickystats.cli.common.options import CsvOption, JsonLinesOption, SiteDirectory, TimeoutOption
from stickystats.cli.common.output import print_json, print_table
from stickystats.client.columns import format_value, shorten_text
from stickystats.client.tables import escape_formula
from stickystats.site.server.methods import GetDataset
from stickystats.steward.client import DEFAULT_TIMEOUT_S, StewardClient

if TYPE_CHECKING:
    from stickystats.steward.audit_report import AuditRecord

app = typer.Typer()

Row = dict[str, Any]

CSV_COLUMNS = (
    *("sequence", "time", "kind", "dataset", "snapshot", "analyst", "purpose", "cost"),
    *("statistics", "detail", "release", "chain_hash", "actor"),
)
MAX_TABLE_CELL_LENGTH = 72
KIND_HELP = "release, refusal, abort, pending, or steward for all other events. Repeatable."
TIME_HELP = "An ISO 8601 date or time; UTC by default."


@app.command("audit")
def show_audit(
    site_directory: SiteDirectory,
    dataset: Annotated[str | None, typer.Option(metavar="NAME", help="Only this dataset.")] = None,
    analyst: Annotated[str | None, typer.Option(metavar="NAME", help="Only this analyst.")] = None,
    kind: Annotated[list[str] | None, typer.Option(metavar="KIND", help=KIND_HELP)] = None,
    release: Annotated[str, typer.Option(metavar="ID", help="A release id, or a prefix.")] = "",
    since: Annotated[str | None, typer.Option(metavar="TIME", help=TIME_HELP)] = None,
    until: Annotated[str | None, typer.Option(metavar="TIME", help="Exclusive.")] = None,
    last: Annotated[int | None, typer.Option(metavar="N", min=1, help="The last N only.")] = None,
    has_values: Annotated[
        bool, typer.Option("--values", help="Include the noisy values that left the site.")
    ] = False,
    as_json: JsonLinesOption = False,
    as_csv: CsvOption = False,
    is_verifying: Annotated[
        bool, typer.Option("--verify", help="Verify the whole chain on every replica instead.")
    ] = False,
    head: Annotated[
        list[str] | None,
        typer.Option(metavar="SEQUENCE:HASH", help="With --verify: a head that it printed before."),
    ] = None,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Show who asked what, when, why and at what cost, with the steward's own actions."""
    from stickystats.steward.audit_report import AuditFilter, read_last_records, read_records

    selection = AuditFilter(
        dataset, analyst, tuple(kind or ()), release.lower(), _parse_time(since), _parse_time(until)
    )
    if as_json and as_csv:
        raise typer.BadParameter("--json and --csv exclude each other")
    if head and not is_verifying:
        raise typer.BadParameter("--head requires --verify")
    if is_verifying and (selection != AuditFilter() or last or has_values or as_json or as_csv):
        raise typer.BadParameter("--verify covers the whole chain, and takes no filter or format")
    with StewardClient(site_directory, timeout_s) as client:
        if is_verifying:
            return _verify_chain(client, head or [])
        if dataset is not None:
            client.call_leader(GetDataset(dataset))  # A misspelt name must not read as no requests.
        records = (
            read_last_records(client, selection, last)
            if last
            else filter(selection.matches, read_records(client))
        )
        rows = _describe_records(client, records, has_values)
        if as_json:
            for row in rows:
                print_json(row)
        else:
            (_print_csv if as_csv else _print_audit_table)(rows, has_values)


def _parse_time(text: str | None) -> int | None:
    if text is None:
        return None
    try:
        parsed = datetime.fromisoformat(text)
    except ValueError:
        raise ValueError(f"expected YYYY-MM-DD or YYYY-MM-DDTHH:MM:SS, got {text!r}") from None
    return int(1000 * parsed.replace(tzinfo=parsed.tzinfo or UTC).timestamp())


def _describe_records(
    client: StewardClient, records: Iterable["AuditRecord"], has_values: bool
) -> Iterator[Row]:
    from stickystats.steward.audit_report import describe_record, read_released_values

    for record in records:
        row = describe_record(record)
        if has_values:
            row["values"] = read_released_values(client, record)
        yield row


def _print_csv(rows: Iterable[Row], has_values: bool) -> None:
    columns = [*CSV_COLUMNS, "values"] if has_values else CSV_COLUMNS
    writer = csv.writer(sys.stdout)
    writer.writerow(columns)
    for row in rows:
        row["statistics"] = "; ".join(row["statistics"])
        writer.writerow(escape_formula(format_value(str(row[name]))) for name in columns)


def _print_audit_table(rows: Iterable[Row], has_values: bool) -> None:
    """Print one line per statistic. Long text is cut; JSON and CSV have all of it."""
    header = ["time", "kind", "dataset", "actor", "purpose", "cost", "release", "what"]
    lines = []
    for row in rows:
        texts = []
        for index, statistic in enumerate(row["statistics"]):
            texts.append(statistic)
            if has_values and row["values"]:
                texts.append(f"  values {row['values'][index]}")
        if row["detail"]:
            texts.append(row["detail"])
        cells = [row[name] for name in header[:-1]]
        cells[-2:] = [
            row["cost"] if row["release"] or row["cost"] != "0" else "",
            row["release"][:12],
        ]
        for text in texts or [""]:
            lines.append([*map(_format_cell, cells), _format_cell(text, 2)])
            cells = [""] * len(cells)
    print_table(header, lines, text_count=len(header))


def _format_cell(text: str, scale: int = 1) -> str:
    return shorten_text(format_value(text), scale * MAX_TABLE_CELL_LENGTH)


def _verify_chain(client: StewardClient, heads: list[str]) -> None:
    from stickystats.steward.audit_check import InvalidChain, parse_anchor, verify_site

    result = verify_site(client, [parse_anchor(text) for text in heads])
    for name, reason in result.unreachable_replicas.items():
        print_warning(f"{name} was not verified: {reason}")
    if result.errors or result.head is None:
        reasons = map(format_value, result.errors or ["no replica answered"])
        raise InvalidChain("\n  ".join(["the audit trail failed verification:", *reasons]))
    if not result.has_coordinator_anchor:
        print_warning("the coordinator has reported no position, so none was compared")
    print(f"The chain is intact on {', '.join(result.verified_replicas)}.")
    for dataset, charged in result.head.charged.items():
        print(format_value(f"Its charges to {dataset} equal the ledger's: {charged}."))
    print(f"Head: {result.head.sequence}:{result.head.chain_hash.hex()}")
    if names := ", ".join(result.unreachable_replicas):
        raise ValueError(f"the verification is incomplete; repeat it once {names} can answer")
