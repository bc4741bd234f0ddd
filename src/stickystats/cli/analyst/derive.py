"""`stickystats derive`: tables that follow from a saved release at no cost."""

from dataclasses import dataclass
from typing import Annotated

import typer

from stickystats.cli.analyst.shared_options import Connection, Output, ReleaseArgument
from stickystats.cli.common.signatures import expand_option_groups
from stickystats.client.axes import Grouping
from stickystats.client.result import MAX_FOLLOW_UP_DAYS, QUARTILES, Result

app = typer.Typer(no_args_is_help=True, help="Derive tables from a saved release, at no cost.")

AxisArgument = Annotated[str, typer.Argument(help="An axis: its column's name, or `case`.")]
SamplingError = Annotated[
    bool, typer.Option("--sampling-error", help="Include sampling error in the intervals.")
]
FirstGroup = Annotated[list[str], typer.Option(help="A label of the first group; repeatable.")]
SecondGroup = Annotated[list[str], typer.Option(help="A label of the reference group; repeatable.")]
ProportionCells = Annotated[
    list[str] | None,
    typer.Option(metavar="AXIS=LABEL", help="Compare the share of this cell; repeatable."),
]
EventCells = Annotated[
    list[str], typer.Option(metavar="AXIS=LABEL", help="A cell with the event; repeatable.")
]


@dataclass(frozen=True)
class _Source:
    id_or_path: ReleaseArgument
    statistic_index: Annotated[
        int | None,
        typer.Option("--statistic", min=0, help="The statistic's index, if there are several."),
    ] = None
    by: Annotated[
        list[str] | None, typer.Option(metavar="AXIS", help="An axis to keep; others are summed.")
    ] = None
    only: Annotated[
        list[str] | None,
        typer.Option(metavar="AXIS=LABEL", help="Use only this cell of an axis; repeatable."),
    ] = None
    per_site: Annotated[bool, typer.Option("--per-site", help="One row per site.")] = False

    def read_result(self, connection: Connection) -> Result:
        results = connection.read_release(self.id_or_path).statistics
        if self.statistic_index is None and len(results) == 1:
            return results[0]
        if self.statistic_index is None or self.statistic_index >= len(results):
            raise typer.BadParameter(f"--statistic must be from 0 to {len(results) - 1}")
        return results[self.statistic_index]

    def get_grouping(self) -> Grouping:
        only = _parse_cells("--only", self.only)
        return Grouping(by=self.by or (), only=only, per_site=self.per_site)


def _parse_cells(option_name: str, texts: list[str] | None) -> dict[str, list[str]]:
    """Return the labels by axis."""
    cells: dict[str, list[str]] = {}
    for text in texts or ():
        axis, separator, label = text.partition("=")
        if not separator:
            raise typer.BadParameter(f"{option_name} must be AXIS=LABEL, got {text!r}")
        cells.setdefault(axis, []).append(label)
    return cells


def _parse_axis_cells(option_name: str, texts: list[str]) -> tuple[str, list[str]]:
    selection, *others = _parse_cells(option_name, texts).items()
    if others:
        raise typer.BadParameter(f"every {option_name} must name the same axis")
    return selection


@app.command("totals")
@expand_option_groups
def derive_totals(source: _Source, output: Output, connection: Connection) -> None:
    """Sum the counts over the axes that --by does not name."""
    output.write_table(source.read_result(connection).get_totals(**source.get_grouping()))


@app.command("attrition")
@expand_option_groups
def derive_attrition(
    source: _Source,
    *,
    axis: Annotated[str | None, typer.Option(help="The cases axis, if there are several.")] = None,
    output: Output,
    connection: Connection,
) -> None:
    """Read a cases axis as exclusion criteria, and count the rows that remain after each."""
    result = source.read_result(connection)
    output.write_table(result.get_attrition(axis=axis, **source.get_grouping()))


@app.command("proportions")
@expand_option_groups
def derive_proportions(
    source: _Source,
    axis: AxisArgument,
    *,
    cell: Annotated[
        list[str] | None,
        typer.Option(help="A label (or a case's index) in the numerator; default: each in turn."),
    ] = None,
    sampling_error: SamplingError = False,
    output: Output,
    connection: Connection,
) -> None:
    """Divide the cells of an axis by their total, within each --by group."""
    table = source.read_result(connection).get_proportions(
        axis, cell or (), sampling_error=sampling_error, **source.get_grouping()
    )
    output.write_table(table)


@app.command("quantiles")
@expand_option_groups
def derive_quantiles(
    source: _Source,
    axis: AxisArgument,
    *,
    probability: Annotated[
        list[float] | None, typer.Option(help="Repeatable; default: the quartiles.")
    ] = None,
    sampling_error: SamplingError = False,
    output: Output,
    connection: Connection,
) -> None:
    """Estimate quantiles from an axis with edges."""
    table = source.read_result(connection).get_quantiles(
        axis, probability or QUARTILES, sampling_error=sampling_error, **source.get_grouping()
    )
    output.write_table(table)


@app.command("standard-deviations", help="Estimate standard deviations from a variance.")
@app.command("means", help="Estimate means from a mean or a variance.")
@expand_option_groups
def derive_moments(
    context: typer.Context,
    source: _Source,
    *,
    sampling_error: SamplingError = False,
    output: Output,
    connection: Connection,
) -> None:
    result = source.read_result(connection)
    derive = result.get_means if context.command.name == "means" else result.get_standard_deviations
    output.write_table(derive(sampling_error=sampling_error, **source.get_grouping()))


@app.command("sums")
@expand_option_groups
def derive_sums(source: _Source, output: Output, connection: Connection) -> None:
    """Sum the clamped values of a mean or a variance."""
    output.write_table(source.read_result(connection).get_sums(**source.get_grouping()))


@app.command("rates")
@expand_option_groups
def derive_rates(
    source: _Source,
    *,
    event: EventCells,
    per: Annotated[float, typer.Option(help="Units of time; 365250 days are 1,000 years.")] = 1,
    sampling_error: SamplingError = False,
    output: Output,
    connection: Connection,
) -> None:
    """Estimate incidence rates from a mean of the time at risk, by outcome."""
    table = source.read_result(connection).get_rates(
        *_parse_axis_cells("--event", event),
        per=per,
        sampling_error=sampling_error,
        **source.get_grouping(),
    )
    output.write_table(table)


@app.command("survival")
@expand_option_groups
def derive_survival(
    source: _Source,
    axis: AxisArgument,
    *,
    event: EventCells,
    min_time: Annotated[
        float,
        typer.Option(help="The shortest possible time, which the first edge must not exceed."),
    ] = 0,
    max_time: Annotated[
        float, typer.Option(help="The longest possible time, which the last edge must exceed.")
    ] = MAX_FOLLOW_UP_DAYS,
    sampling_error: SamplingError = False,
    output: Output,
    connection: Connection,
) -> None:
    """Estimate a survival curve from a histogram of the time at risk, by outcome."""
    table = source.read_result(connection).get_survival(
        axis,
        _parse_axis_cells("--event", event),
        min_time=min_time,
        max_time=max_time,
        sampling_error=sampling_error,
        **source.get_grouping(),
    )
    output.write_table(table)


@app.command("difference")
@expand_option_groups
def derive_difference(
    source: _Source,
    axis: AxisArgument,
    *,
    first: FirstGroup,
    second: SecondGroup,
    proportion: ProportionCells = None,
    sampling_error: SamplingError = False,
    output: Output,
    connection: Connection,
) -> None:
    """Subtract one group's count, mean or proportion from another's."""
    table = source.read_result(connection).get_difference(
        axis,
        first,
        second,
        proportion=_parse_axis_cells("--proportion", proportion) if proportion else None,
        sampling_error=sampling_error,
        **source.get_grouping(),
    )
    output.write_table(table)


@app.command("ratio")
@expand_option_groups
def derive_ratio(
    source: _Source,
    axis: AxisArgument,
    *,
    first: FirstGroup,
    second: SecondGroup,
    proportion: ProportionCells = None,
    rate: Annotated[
        list[str] | None,
        typer.Option(metavar="AXIS=LABEL", help="Compare the rate of this cell; repeatable."),
    ] = None,
    strata: Annotated[
        list[str] | None,
        typer.Option(metavar="AXIS", help="Adjust for an axis or `site` (Mantel-Haenszel)."),
    ] = None,
    standardized: Annotated[
        bool, typer.Option("--standardized", help="Divide observed by expected events instead.")
    ] = False,
    sampling_error: SamplingError = False,
    output: Output,
    connection: Connection,
) -> None:
    """Divide one group's count, mean, proportion or rate by another's."""
    table = source.read_result(connection).get_ratio(
        axis,
        first,
        second,
        proportion=_parse_axis_cells("--proportion", proportion) if proportion else None,
        rate=_parse_axis_cells("--rate", rate) if rate else None,
        strata=strata or None,
        standardized=standardized,
        sampling_error=sampling_error,
        **source.get_grouping(),
    )
    output.write_table(table)
