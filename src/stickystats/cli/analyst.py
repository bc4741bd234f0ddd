"""The analyst's commands: request and read releases, and list datasets."""

import sys
from collections.abc import Callable
from typing import Annotated

import msgspec
import typer

from stickystats.cli.client_options import ConfigOption, JsonOption, open_client, print_json
from stickystats.cli.output import print_release, print_table
from stickystats.client.client import Client
from stickystats.client.errors import InvalidRequest
from stickystats.client.release import Release
from stickystats.client.statistics import Axis, Cases, Count, Edges, Histogram, Mean, Variance
from stickystats.client.tables import write_csv

app = typer.Typer()

Dataset = Annotated[str, typer.Argument(help="The dataset's name.")]
Column = Annotated[str, typer.Argument(help="An integer or decimal column.")]
Where = Annotated[str | None, typer.Option(help='A SQL condition, such as "age >= 65".')]
Epsilon = Annotated[str | None, typer.Option(help="The cost in epsilon (discrete Laplace).")]
Rho = Annotated[str | None, typer.Option(help="The cost in rho (discrete Gaussian).")]
By = Annotated[
    list[str] | None,
    typer.Option(metavar="COLUMN[=EDGE,...]", help="An axis, such as sex or age=0,18,65,121."),
]
Case = Annotated[
    list[str] | None, typer.Option(metavar="WHERE", help="One cell of a cases axis; repeatable.")
]
Lower = Annotated[str | None, typer.Option(help="The lower clamp; default: the schema's.")]
Upper = Annotated[str | None, typer.Option(help="The upper clamp; default: the schema's.")]
Snapshot = Annotated[str | None, typer.Option(help="A network snapshot id; default: current.")]
Purpose = Annotated[str | None, typer.Option(help="Free text for the sites' audit trails.")]
Timeout = Annotated[
    float | None, typer.Option("--timeout", min=0, help="Seconds to wait; default: no limit.")
]
Csv = Annotated[bool, typer.Option("--csv", help="Print CSV, with every site's values.")]
Sites = Annotated[bool, typer.Option("--sites", help="Add every site's values to the table.")]


class _RequestFile(msgspec.Struct, forbid_unknown_fields=True):
    dataset: str
    statistics: list[dict[str, object]]
    snapshot: str | None = None
    purpose: str | None = None


def _parse_axes(by: list[str] | None, cases: list[str] | None) -> list[Axis] | None:
    axes: list[Axis] = []
    for text in by or ():
        column, separator, edges = text.partition("=")
        edge_list = [edge.strip() for edge in edges.split(",")]
        axes.append(Edges(column, edge_list) if separator else column)
    if cases:
        axes.append(Cases(cases))
    return axes or None


def _select_printer(
    as_json: bool, as_csv: bool, include_sites: bool
) -> Callable[[Release], object]:
    """Called before the request, so that a usage error costs no budget."""
    if as_json and as_csv:
        raise typer.BadParameter("--json and --csv exclude each other")
    if as_json:
        return lambda release: sys.stdout.buffer.write(release.document)
    if as_csv:
        return lambda release: write_csv(release, sys.stdout)
    return lambda release: print_release(release, include_sites)


@app.command("count")
def request_count(
    dataset: Dataset,
    where: Where = None,
    epsilon: Epsilon = None,
    rho: Rho = None,
    snapshot: Snapshot = None,
    purpose: Purpose = None,
    timeout_s: Timeout = None,
    include_sites: Sites = False,
    as_json: JsonOption = False,
    as_csv: Csv = False,
    config: ConfigOption = None,
) -> None:
    """Count the rows that satisfy a condition."""
    printer = _select_printer(as_json, as_csv, include_sites)
    statistic = Count(where=where, epsilon=epsilon, rho=rho)
    with open_client(config, timeout_s) as client:
        printer(client.release(dataset, [statistic], snapshot=snapshot, purpose=purpose))


@app.command("histogram")
def request_histogram(
    dataset: Dataset,
    by: By = None,
    case: Case = None,
    where: Where = None,
    epsilon: Epsilon = None,
    rho: Rho = None,
    snapshot: Snapshot = None,
    purpose: Purpose = None,
    timeout_s: Timeout = None,
    include_sites: Sites = False,
    as_json: JsonOption = False,
    as_csv: Csv = False,
    config: ConfigOption = None,
) -> None:
    """Count rows per cell of up to three axes."""
    printer = _select_printer(as_json, as_csv, include_sites)
    axes = _parse_axes(by, case)
    if axes is None:
        raise typer.BadParameter("a histogram needs --by or --case")
    statistic = Histogram(axes, where=where, epsilon=epsilon, rho=rho)
    with open_client(config, timeout_s) as client:
        printer(client.release(dataset, [statistic], snapshot=snapshot, purpose=purpose))


@app.command("variance", help="Estimate the variance of a column.")
@app.command("mean", help="Estimate the mean of a column.")
def request_moment(
    context: typer.Context,
    dataset: Dataset,
    column: Column,
    lower: Lower = None,
    upper: Upper = None,
    by: By = None,
    case: Case = None,
    where: Where = None,
    epsilon: Epsilon = None,
    rho: Rho = None,
    snapshot: Snapshot = None,
    purpose: Purpose = None,
    timeout_s: Timeout = None,
    include_sites: Sites = False,
    as_json: JsonOption = False,
    as_csv: Csv = False,
    config: ConfigOption = None,
) -> None:
    printer = _select_printer(as_json, as_csv, include_sites)
    kind = Variance if context.command.name == "variance" else Mean
    axes = _parse_axes(by, case)
    statistic = kind(column, lower, upper, axes, where=where, epsilon=epsilon, rho=rho)
    with open_client(config, timeout_s) as client:
        printer(client.release(dataset, [statistic], snapshot=snapshot, purpose=purpose))


def _submit_request_file(client: Client, body: bytes) -> Release:
    try:
        # Decimals stay text, so that no float touches a cost.
        request = msgspec.json.Decoder(_RequestFile, float_hook=str).decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidRequest(f"the request file is invalid: {error}") from None
    return client.release(
        request.dataset, request.statistics, snapshot=request.snapshot, purpose=request.purpose
    )


@app.command("release")
def request_release(
    request_file: Annotated[
        typer.FileBinaryRead, typer.Argument(help="A JSON request, or - for standard input.")
    ],
    timeout_s: Timeout = None,
    include_sites: Sites = False,
    as_json: JsonOption = False,
    as_csv: Csv = False,
    config: ConfigOption = None,
) -> None:
    """Request several statistics atomically, from a JSON file."""
    printer = _select_printer(as_json, as_csv, include_sites)
    with open_client(config, timeout_s) as client:
        printer(_submit_request_file(client, request_file.read()))


@app.command("show")
def show_release(
    release_id: Annotated[str, typer.Argument(help="The release's id.")],
    timeout_s: Timeout = None,
    include_sites: Sites = False,
    as_json: JsonOption = False,
    as_csv: Csv = False,
    config: ConfigOption = None,
) -> None:
    """Print a saved release, or wait for a pending one."""
    printer = _select_printer(as_json, as_csv, include_sites)
    with open_client(config, timeout_s) as client:
        printer(client.get_release(release_id))


@app.command("datasets")
def list_datasets(as_json: JsonOption = False, config: ConfigOption = None) -> None:
    """List the datasets, with their columns and every site's snapshot and budget."""
    with open_client(config) as client:
        datasets = client.list_datasets()
    if as_json:
        print_json({"datasets": datasets})
        return
    for dataset in datasets:
        print(f"{dataset.name}: snapshot {dataset.snapshot or 'not published by every site'}")
        print(f"columns: {', '.join(dataset.schema['columns'])}")
        rows = [
            [site.name, site.snapshot, *map(str, msgspec.structs.astuple(site.budget))]
            for site in dataset.sites
        ]
        header = ["site", "snapshot", "unit", "total", "charged", "reserved"]
        print_table(header, rows, text_count=3)
        print()
