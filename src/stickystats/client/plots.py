"""Figures of tables: bars, steps or a heat map for pooled counts, curves, and forest plots."""

import datetime
import textwrap
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from stickystats.client.columns import TableData, Value, format_label, format_value, shorten_text
from stickystats.client.errors import import_optional
from stickystats.privacy.intervals import Estimates

if TYPE_CHECKING:
    from matplotlib.axes import Axes
    from matplotlib.axis import Axis
    from matplotlib.figure import Figure

MAX_FOREST_ROWS = 1000
MAX_BARS = 60
MAX_SERIES = 10
MAX_TICKS = 12
DATE_TICK_COUNT = 5
MAX_LABEL_LENGTH = 48
MAX_TITLE_LENGTH = 90
MAX_LEGEND_LINES = 40
WIDTH_INCHES = 8.0
ROW_HEIGHT_INCHES = 0.24
MARGIN_HEIGHT_INCHES = 1.5
CHART_HEIGHT_INCHES = 4.0
POOLED_LABEL = "all sites"

_LEGEND_OPTIONS: dict[str, Any] = {"loc": "upper left", "bbox_to_anchor": (1, 1), "frameon": False}


class _Panel(NamedTuple):
    draw: Callable[["Axes", TableData], None]
    height_inches: float


def plot_tables(tables: Sequence[TableData]) -> "Figure":
    """Return a pyplot figure with one panel per table."""
    pyplot = import_optional("matplotlib.pyplot")
    tables = [table.add_code_names() for table in tables]
    panels = list(map(_select_panel, tables))
    legends = list(map(_format_legend, tables))
    heights = [
        panel.height_inches + ROW_HEIGHT_INCHES * len(legend)
        for panel, legend in zip(panels, legends, strict=True)
    ]
    figure: Figure = pyplot.figure(figsize=(WIDTH_INCHES, sum(heights)), layout="constrained")
    grid = figure.add_gridspec(len(tables), 1, height_ratios=heights)
    for index, (table, panel) in enumerate(zip(tables, panels, strict=True)):
        subfigure = figure.add_subfigure(grid[index])
        axes = subfigure.subplots()
        axes.spines[["top", "right"]].set_visible(False)
        axes.set_axisbelow(True)
        panel.draw(axes, table)
        lines = [_escape_text(line, MAX_TITLE_LENGTH) for line in table.get_heading()]
        if panel.draw is not _draw_heat_map:
            lines.append(table.interval_note)
        subfigure.suptitle("\n".join(lines), fontsize="medium", x=0.01, ha="left")
        if legend := legends[index]:
            subfigure.supxlabel("\n".join(legend), fontsize="small", x=0.01, ha="left")
    return figure


def _format_legend(table: TableData) -> list[str]:
    """The last lines define the names that the plot shows, so a long legend keeps those."""
    lines = [
        _escape_text(line, MAX_TITLE_LENGTH)
        for text in table.legend[-MAX_LEGEND_LINES:]
        for line in textwrap.wrap(text, MAX_TITLE_LENGTH, max_lines=3)
    ]
    is_complete = max(len(lines), len(table.legend)) <= MAX_LEGEND_LINES
    return lines if is_complete else ["...", *lines[-MAX_LEGEND_LINES:]]


def _select_panel(table: TableData) -> _Panel:
    if table.time_label_index is not None and len(_get_curve_rows(table)) <= MAX_SERIES:
        return _Panel(_draw_curves, CHART_HEIGHT_INCHES)
    row_count = len(table) + (len(table.pooled) if table.pooled else 0)
    rows_height = MARGIN_HEIGHT_INCHES + ROW_HEIGHT_INCHES * row_count
    if not table.is_additive or table.pooled or not table.labels:
        if row_count > MAX_FOREST_ROWS:
            raise ValueError(
                f"a forest plot has at most {MAX_FOREST_ROWS} rows, and {table.title!r} has "
                f"{row_count}; select fewer with `by` or `only`"
            )
        return _Panel(_draw_forest, rows_height)
    if len(table) <= MAX_BARS:
        return _Panel(_draw_bars, rows_height)
    is_narrow = min(_get_grid(table).estimates.estimate.shape) <= MAX_SERIES
    return _Panel(_draw_steps if is_narrow else _draw_heat_map, CHART_HEIGHT_INCHES)


class _Grid(NamedTuple):
    """A table as a matrix: the last label column across, and all others down."""

    row_name: str
    row_labels: list[str]
    column_name: str
    column_labels: list[str]
    estimates: Estimates

    def transpose(self) -> "_Grid":
        estimates = Estimates(*(array.T for array in self.estimates))
        return _Grid(
            self.column_name, self.column_labels, self.row_name, self.row_labels, estimates
        )


def _get_grid(table: TableData) -> _Grid:
    """A table with one label column is a matrix with one column."""
    outer = table.labels[:-1] or table.labels
    keys = list(zip(*(column.values for column in outer), strict=True))
    column_count = 1
    if len(table.labels) > 1:
        column_count = next((i for i, key in enumerate(keys) if key != keys[0]), len(keys))
        if keys != [key for key in keys[::column_count] for _ in range(column_count)]:
            # The first two cases have the same label, so the labels do not reveal the shape.
            outer, column_count = table.labels, 1
    has_columns = len(outer) < len(table.labels)
    rows = zip(*(column.values[::column_count] for column in outer), strict=True)
    last = table.labels[-1]
    return _Grid(
        _join_labels([column.name for column in outer]),
        list(map(_join_labels, rows)),
        _escape_text(last.name) if has_columns else "",
        [_join_labels([label]) for label in last.values[:column_count]] if has_columns else [""],
        Estimates(*(array.reshape(-1, column_count) for array in _get_estimates(table))),
    )


def _draw_bars(axes: "Axes", table: TableData) -> None:
    grid = _get_grid(table)
    if len(grid.column_labels) > MAX_SERIES:
        grid = grid.transpose()
    series_count = len(grid.column_labels)
    positions, thickness = np.arange(len(grid.row_labels)), 0.8 / series_count
    bars = []
    for index in range(series_count):
        estimate, low, high = (array[:, index] for array in grid.estimates)
        centers = positions - 0.4 + thickness * (index + 0.5)
        bars.append(axes.barh(centers, estimate, thickness, xerr=(estimate - low, high - estimate)))
    axes.set_yticks(positions, grid.row_labels)
    axes.invert_yaxis()
    axes.set_ylabel(grid.row_name)
    _format_count_axis(axes.xaxis)
    if grid.column_name:
        axes.legend(bars, grid.column_labels, title=grid.column_name, **_LEGEND_OPTIONS)


def _draw_steps(axes: "Axes", table: TableData) -> None:
    grid = _get_grid(table)
    if len(grid.column_labels) > len(grid.row_labels):
        grid = grid.transpose()
    positions, lines = np.arange(len(grid.row_labels)), []
    for index in range(len(grid.column_labels)):
        estimate, low, high = (array[:, index] for array in grid.estimates)
        lines += axes.plot(positions, estimate, drawstyle="steps-mid", linewidth=1)
        axes.fill_between(positions, low, high, step="mid", alpha=0.25, linewidth=0)
    _label_cells(axes.xaxis, grid.row_name, grid.row_labels, rotation=30, ha="right")
    _format_count_axis(axes.yaxis)
    if grid.column_name:
        axes.legend(lines, grid.column_labels, title=grid.column_name, **_LEGEND_OPTIONS)


def _get_curve_rows(table: TableData) -> dict[tuple[Value, ...], list[int]]:
    """Return the row indexes of each curve, by its labels other than the time."""
    columns = [item for index, item in enumerate(table.labels) if index != table.time_label_index]
    rows: dict[tuple[Value, ...], list[int]] = {}
    for index in range(len(table)):
        rows.setdefault(tuple(column.values[index] for column in columns), []).append(index)
    return rows


def _draw_curves(axes: "Axes", table: TableData) -> None:
    assert table.time_label_index is not None
    labels = list(table.labels)
    time_name, times = labels.pop(table.time_label_index)
    estimates, curve_rows, lines = _get_estimates(table), _get_curve_rows(table), []
    for indexes in curve_rows.values():
        estimate, low, high = (array[indexes] for array in estimates)
        positions = np.array(times)[indexes]
        lines += axes.plot(positions, estimate, marker=".", linewidth=1)
        axes.fill_between(positions, low, high, alpha=0.25, linewidth=0)
    axes.set_xlabel(_escape_text(time_name))
    axes.grid(alpha=0.3)
    if labels:
        title = _join_labels([column.name for column in labels])
        axes.legend(lines, list(map(_join_labels, curve_rows)), title=title, **_LEGEND_OPTIONS)


def _draw_heat_map(axes: "Axes", table: TableData) -> None:
    grid = _get_grid(table)
    image = axes.imshow(grid.estimates.estimate, aspect="auto", interpolation="antialiased")
    _label_cells(axes.xaxis, grid.column_name, grid.column_labels, rotation=30, ha="right")
    _label_cells(axes.yaxis, grid.row_name, grid.row_labels)
    margin = np.nanmax(grid.estimates.high - grid.estimates.estimate)
    label = f"rows (95% of the noise is within ±{margin:,.0f})"
    axes.figure.colorbar(image, ax=axes, label=label, format="{x:,.0f}")


def _draw_forest(axes: "Axes", table: TableData) -> None:
    """Draw one interval per row. A pooled count is omitted, since it is on another scale."""
    labels, positions = _get_row_labels(table), np.arange(len(table))
    if table.pooled and not table.is_additive:
        site_count = len(table) // len(table.pooled)
        positions += positions // site_count
        pooled_positions = np.arange(1, len(table.pooled) + 1) * (site_count + 1) - 1
        pooled = _get_estimates(table.pooled)
        _draw_intervals(axes, pooled_positions, pooled, "D", "C3")
        axes.vlines(pooled.estimate, pooled_positions - site_count, pooled_positions, "C3", ":")
        tick_positions = [*positions, *pooled_positions]
        labels += _get_row_labels(table.pooled, POOLED_LABEL)
    else:
        tick_positions = list(positions)
    _draw_intervals(axes, positions, _get_estimates(table), "s", "C0")
    axes.set_yticks(tick_positions, labels)
    axes.set_ylim(max(tick_positions) + 0.7, -0.7)
    axes.set_ylabel(_join_labels([column.name for column in table.labels]))
    axes.xaxis.grid(alpha=0.3)
    if table.is_additive:
        _format_count_axis(axes.xaxis)
    elif isinstance(table.values[1].values[0], datetime.date):
        _format_date_axis(axes)
    else:
        axes.ticklabel_format(axis="x", useOffset=False)


def _draw_intervals(
    axes: "Axes", positions: np.ndarray, estimates: Estimates, marker: str, color: str
) -> None:
    axes.hlines(positions, estimates.low, estimates.high, color)
    axes.plot(estimates.estimate, positions, marker, color=color, markersize=5)


def _get_estimates(table: TableData) -> Estimates:
    columns = [column.values for column in table.values[:3]]
    if isinstance(columns[1][0], datetime.date):
        convert_dates = import_optional("matplotlib.dates").date2num
        return Estimates(*convert_dates(np.array(columns, dtype="datetime64[D]")))
    return Estimates(*np.array(columns, dtype=np.float64))


def _get_row_labels(table: TableData, *suffix: str) -> list[str]:
    return [
        _join_labels([*(column.values[index] for column in table.labels), *suffix])
        for index in range(len(table))
    ]


def _label_cells(axis: "Axis", name: str, labels: Sequence[str], **options: object) -> None:
    step = -(-len(labels) // MAX_TICKS)
    axis.set_ticks(range(0, len(labels), step), labels[::step], minor=False, **options)
    axis.set_label_text(name)


def _format_date_axis(axes: "Axes") -> None:
    """Matplotlib fails on an axis limit or a tick outside the years 1 to 9999."""
    dates = import_optional("matplotlib.dates")
    first, last = dates.date2num([datetime.date.min, datetime.date.max])
    low, high = axes.set_xlim(*np.clip(axes.get_xlim(), first, last))
    if min(low - first, last - high) > high - low:
        axes.xaxis_date()  # Its locator looks up to one axis length beyond each limit.
        return
    ticks = np.unique(np.linspace(np.ceil(low), np.floor(high), DATE_TICK_COUNT).round())
    axes.set_xticks(ticks, [time.date().isoformat() for time in dates.num2date(ticks, "UTC")])


def _format_count_axis(axis: "Axis") -> None:
    locator = import_optional("matplotlib.ticker").MaxNLocator(6, steps=[1, 2, 5], integer=True)
    axis.set_major_locator(locator)
    axis.set_major_formatter("{x:,.0f}")
    axis.set_label_text("rows")
    axis.grid(alpha=0.3)


def _join_labels(labels: Sequence[Value]) -> str:
    return ", ".join(_escape_text(format_label(label)) for label in labels)


def _escape_text(text: str, max_length: int = MAX_LABEL_LENGTH) -> str:
    """Shorten `text`, and keep Matplotlib from parsing it as mathematics."""
    return format_value(shorten_text(text, max_length)).replace("$", r"\$")
