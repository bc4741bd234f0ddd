"""The analyst's commands that request releases."""

from dataclasses import dataclass, replace
from typing import Annotated, Literal

import typer

from stickystats.cli.analyst.cohort import DefinitionOptions, parse_named_list
from stickystats.cli.analyst.request_file import decode_request_file
from stickystats.cli.analyst.shared_options import Connection, Output, SitesOption
from stickystats.cli.common.client_options import EXIT_REFUSED, open_client
from stickystats.cli.common.output import print_estimate, print_json
from stickystats.cli.common.signatures import expand_option_groups
from stickystats.client.cohorts import EventOptions
from stickystats.client.statistics import (
    Axis,
    Cases,
    Codes,
    Count,
    Edges,
    Histogram,
    Mean,
    Statistic,
    StatisticOptions,
    Variance,
)

app = typer.Typer()

Dataset = Annotated[str, typer.Argument(help="The dataset's name.")]


@dataclass(frozen=True)
class _StatisticOptions:
    where: Annotated[str | None, typer.Option(help='A SQL condition, such as "age >= 65".')] = None
    epsilon: Annotated[str | None, typer.Option(help="The cost in epsilon (Laplace).")] = None
    rho: Annotated[str | None, typer.Option(help="The cost in rho (Gaussian).")] = None
    margin: Annotated[
        str | None, typer.Option(help="Instead of a cost: the pooled 95% half-width, such as 200.")
    ] = None

    def get_fields(self) -> StatisticOptions:
        return StatisticOptions(
            where=self.where, epsilon=self.epsilon, rho=self.rho, margin=self.margin
        )


@dataclass(frozen=True)
class _AxisOptions:
    by: Annotated[
        list[str] | None,
        typer.Option(metavar="COLUMN[=EDGE,...]", help="An axis, such as sex or age=0,18,65,121."),
    ] = None
    by_code: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME=CODE,...", help="An axis on a defined code, with its cells."),
    ] = None
    case: Annotated[
        list[str] | None,
        typer.Option(metavar="WHERE", help="One cell of a cases axis; repeatable."),
    ] = None

    def parse_axes(self) -> list[Axis] | None:
        axes: list[Axis] = []
        for text in self.by or ():
            column, separator, edges = text.partition("=")
            edge_list = [edge.strip() for edge in edges.split(",")]
            axes.append(Edges(column, edge_list) if separator else column)
        axes += [Codes(*parse_named_list("--by-code", text)) for text in self.by_code or ()]
        if self.case:
            axes.append(Cases(self.case))
        return axes or None


@dataclass(frozen=True)
class _RequestOptions:
    is_estimate: Annotated[
        bool, typer.Option("--estimate", help="Show the cost and margins, and charge nothing.")
    ] = False
    snapshot: Annotated[
        str | None, typer.Option(help="A network snapshot id; default: current.")
    ] = None
    purpose: Annotated[str | None, typer.Option(help="Free text for the sites' audit trails.")] = (
        None
    )
    output_kind: Annotated[
        Literal["sites", "pooled"] | None,
        typer.Option("--output", help="pooled: only totals, with far less noise. Default: sites."),
    ] = None
    include_sites: SitesOption = False


def _submit_request(
    dataset: str,
    statistics: list[Statistic],
    events: EventOptions,
    options: _RequestOptions,
    output: Output,
    connection: Connection,
) -> None:
    if options.is_estimate and (output.as_csv or output.plot_path):
        raise typer.BadParameter("--estimate excludes --csv and --plot")
    kind = options.output_kind
    if options.include_sites and kind == "pooled":
        raise typer.BadParameter("--sites excludes pooled output, which has no site's own values")
    with open_client(connection.config, connection.timeout_s) as client:
        if not options.is_estimate:
            client.view = output.select_view(options.include_sites)
            release = client.release(
                dataset,
                statistics,
                snapshot=options.snapshot,
                purpose=options.purpose,
                output=kind,
                **events,
            )
            output.write_release(release, options.include_sites)
            return
        client.purpose = options.purpose
        estimate = client.estimate(
            dataset, statistics, snapshot=options.snapshot, output=kind, **events
        )
    (print_json if output.as_json else print_estimate)(estimate)
    if estimate.refusals:
        raise typer.Exit(EXIT_REFUSED)


@app.command("count")
@expand_option_groups
def request_count(
    dataset: Dataset,
    statistic: _StatisticOptions,
    definitions: DefinitionOptions,
    options: _RequestOptions,
    output: Output,
    connection: Connection,
) -> None:
    """Count the rows that satisfy a condition."""
    _submit_request(
        dataset,
        [Count(**statistic.get_fields())],
        definitions.get_fields(),
        options,
        output,
        connection,
    )


@app.command("histogram")
@expand_option_groups
def request_histogram(
    dataset: Dataset,
    axis_options: _AxisOptions,
    statistic: _StatisticOptions,
    definitions: DefinitionOptions,
    options: _RequestOptions,
    output: Output,
    connection: Connection,
) -> None:
    """Count rows per cell of up to five axes."""
    axes = axis_options.parse_axes()
    if axes is None:
        raise typer.BadParameter("a histogram needs --by or --case")
    histogram = Histogram(axes, **statistic.get_fields())
    _submit_request(dataset, [histogram], definitions.get_fields(), options, output, connection)


@app.command("variance", help="Estimate the variance of a column.")
@app.command("mean", help="Estimate the mean of a column.")
@expand_option_groups
def request_moment(
    context: typer.Context,
    dataset: Dataset,
    column: Annotated[str, typer.Argument(help="A numeric column or defined value.")],
    *,
    lower: Annotated[
        str | None, typer.Option(help="The lower clamp; default: the schema's.")
    ] = None,
    upper: Annotated[
        str | None, typer.Option(help="The upper clamp; default: the schema's.")
    ] = None,
    axis_options: _AxisOptions,
    statistic: _StatisticOptions,
    definitions: DefinitionOptions,
    expected_count: Annotated[
        int | None, typer.Option(help="The rows per cell that --margin should assume.")
    ] = None,
    options: _RequestOptions,
    output: Output,
    connection: Connection,
) -> None:
    kind = Variance if context.command.name == "variance" else Mean
    fields: StatisticOptions = {**statistic.get_fields(), "expected_count": expected_count}
    moment = kind(column, lower, upper, axis_options.parse_axes(), **fields)
    _submit_request(dataset, [moment], definitions.get_fields(), options, output, connection)


@app.command("release")
@expand_option_groups
def request_release(
    request_file: Annotated[
        typer.FileBinaryRead, typer.Argument(help="A JSON request, or - for standard input.")
    ],
    options: _RequestOptions,
    output: Output,
    connection: Connection,
) -> None:
    """Request several statistics atomically, from a JSON file."""
    request = decode_request_file(request_file.read())
    options = replace(
        options,
        snapshot=request.snapshot if options.snapshot is None else options.snapshot,
        purpose=options.purpose or request.purpose,
        output_kind=options.output_kind or request.output,
    )
    _submit_request(
        request.dataset,
        list(request.statistics),
        request.event_options,
        options,
        output,
        connection,
    )
