"""The labelled tables of a cohort's analysis, from the Python client's derivations. In workers."""

import io
from collections.abc import Callable, Sequence
from decimal import ROUND_CEILING, ROUND_FLOOR, ROUND_HALF_EVEN, Decimal
from typing import Any, Literal, NamedTuple

import msgspec

from stickystats.client.axes import Grouping
from stickystats.client.columns import Column
from stickystats.client.release import Release
from stickystats.client.result import Result
from stickystats.client.tables import INTERVAL_COLUMNS, Table
from stickystats.cohorts.study import STRATUM_AGE_EDGES, AnalysisName, Study, list_day_edges
from stickystats.coordinator.server.cohort_plans import build_study
from stickystats.protocol.document import expand_document
from stickystats.query.errors import InvalidRequest
from stickystats.query.events.vocabulary import VocabularySource

DAYS_PER_YEAR = 365.25
GROUP_NAMES = ("Group A", "Group B")

_NOISE_NOTE = "Numbers include privacy noise. Each range is a 95% interval for that noise."
_SAMPLING_NOTE = "Ranges of {} are 95% intervals for privacy noise and sampling error together."
_OUTCOME_NOTE = (
    "A patient with the outcome on or before the day of entry is still followed, unless a step "
    "excludes them. Death is not treated as a competing risk."
)

Unit = Literal["count", "years", "percent", "rate", "ratio"]
_PLACES: dict[Unit, int] = {"count": 0, "years": 0, "percent": 1, "rate": 1, "ratio": 2}
_SCALES: dict[Unit, Decimal] = {"percent": Decimal(100), "years": 1 / Decimal(DAYS_PER_YEAR)}


class TableCell(msgspec.Struct):
    """Bounds are rounded outwards to `places`. None is undefined, or unbounded."""

    estimate: float | None
    low: float | None
    high: float | None
    unit: Unit
    places: int


class CohortTable(msgspec.Struct):
    title: str
    label_title: str
    labels: list[str]
    columns: dict[str, list[TableCell | None]]
    notes: list[str]
    csv: str = ""
    missing_sites: list[str] = []  # As in the header `Missing-Sites`.


class _Axes(NamedTuple):
    """The name of each type of axis in a result, or ""."""

    cases: str
    boolean: str
    other: str


def derive_tables(
    design: bytes,
    analysis: AnalysisName,
    stored_document: bytes,
    schema: bytes,
    get_vocabulary: VocabularySource,
    missing_sites: Sequence[str],
) -> list[CohortTable]:
    """Raises InvalidRequest if the release's statistics lack the shape of the analysis."""
    study = build_study(design, schema, get_vocabulary, analysis)
    results = Release(expand_document(stored_document)).statistics
    statistics = study.list_analyses(1).get(analysis, [])
    problem = f"the release is not the {analysis} of this design"
    shapes = [(result.kind, len(result.axes)) for result in results]
    if shapes != [(fields["kind"], len(fields.get("by", ()))) for fields in statistics]:
        raise InvalidRequest(problem)
    try:
        tables = _DERIVATIONS[analysis](study, results)
    except ValueError as error:
        raise InvalidRequest(f"{problem}: {error}") from None
    for table in tables:
        counts = [c for cells in table.columns.values() for c in cells if c and c.unit == "count"]
        if any((cell.low or 0) <= 0 for cell in counts):
            table.notes.append(
                "Where a range reaches zero, there may be no such patients at all. Noise can "
                "also make a count negative."
            )
        if any(c and c.high is None for cells in table.columns.values() for c in cells):
            table.notes.append(
                "There is no estimate or upper limit where the divisor is zero or could be noise "
                "alone. A larger cohort or a smaller margin can give them."
            )
        table.missing_sites = list(missing_sites)
        table.csv = _format_csv(table)
    return tables


def _find_axes(result: Result) -> _Axes:
    names = dict.fromkeys(_Axes._fields, "")
    for axis, name in zip(result.axes, result.axis_names, strict=True):
        is_boolean = axis.labels == ["false", "true", None]
        names["cases" if axis.column is None else "boolean" if is_boolean else "other"] = name
    return _Axes(**names)


def _select_group(result: Result, group_index: int, **only: Any) -> Grouping:
    """The null cell of a boolean axis holds only noise, so it is omitted."""
    axes = _find_axes(result)
    defaults: dict[str, Any] = {axes.cases: group_index, axes.boolean: [False, True]}
    return {"only": {name: cells for name, cells in (defaults | only).items() if name}}


def _list_groups(study: Study) -> Sequence[str]:
    return GROUP_NAMES if study.comparison_sentence else ("Cohort",)


def _read_cells(table: Table, unit: Unit, names: Sequence[str] = INTERVAL_COLUMNS) -> list[Any]:
    scale, cells = _SCALES.get(unit, 1), []
    for row in zip(*(table[name] for name in names), strict=True):
        values = [None if value is None else Decimal(str(value)) * scale for value in row]
        values = [value if value is not None and value.is_finite() else None for value in values]
        places, (_, low, high) = _PLACES[unit], values
        if places and low is not None and high is not None and high > low:
            places = max(places, -(high - low).adjusted())
        modes = (ROUND_HALF_EVEN, ROUND_FLOOR, ROUND_CEILING)
        estimate, lower, upper = (
            None if value is None else float(value.scaleb(places).to_integral(mode).scaleb(-places))
            for value, mode in zip(values, modes, strict=True)
        )
        cells.append(TableCell(estimate, lower, upper, unit, places))
    return cells


def _derive_count(study: Study, results: list[Result]) -> list[CohortTable]:
    columns = {"Patients": _read_cells(results[0].get_totals(), "count")}
    return [CohortTable("Patients in the cohort", "", ["Cohort"], columns, [_NOISE_NOTE])]


def _derive_attrition(study: Study, results: list[Result]) -> list[CohortTable]:
    labels = [step.text for step in study.membership.steps]
    table = results[0].get_attrition(labels[1:])
    removed = _read_cells(table, "count", ("excluded", "excluded_low", "excluded_high"))
    columns = {"Removed": [None, *removed[1:]], "Remaining": _read_cells(table, "count")}
    note = "The last row is the cohort. It has its own noise, so it can differ from the count."
    return [CohortTable("Patients at each step", "Step", labels, columns, [_NOISE_NOTE, note])]


def _derive_baseline(study: Study, results: list[Result]) -> list[CohortTable]:
    labels: list[str] = []
    columns: dict[str, list[TableCell | None]] = {}
    for item, result in zip(study.characteristics, results, strict=True):
        index = next(index for index, axis in enumerate(result.axes) if axis.column)
        name, cells = result.axis_names[index], result.axes[index].labels
        if not item.has_null_rows:
            cells = [label for label in cells if label is not None]
        row_indexes = [row for row in range(len(cells)) if item.labels[row]]
        labels += [str(item.labels[row]) for row in row_indexes]
        for group_index, group in enumerate(_list_groups(study)):
            grouping = _select_group(result, group_index, **{name: cells})
            counts = _read_cells(result.get_totals(by=name, only=grouping["only"]), "count")
            shares = _read_cells(result.get_proportions(name, **grouping), "percent")
            for title, values in ((f"{group}: patients", counts), (f"{group}: share", shares)):
                columns.setdefault(title, []).extend(values[row] for row in row_indexes)
    notes = [
        study.comparison_sentence,
        _NOISE_NOTE,
        "Each characteristic has its own noise, so their totals differ. An age is the year of "
        "entry minus the year of birth.",
    ]
    title = "Characteristics at entry"
    return [CohortTable(title, "Characteristic", labels, columns, list(filter(None, notes)))]


def _derive_incidence(study: Study, results: list[Result]) -> list[CohortTable]:
    result, groups = results[0], _list_groups(study)
    outcome = _find_axes(result).boolean
    columns: dict[str, list[TableCell | None]] = {}
    for index in range(len(groups)):
        grouping = _select_group(result, index)
        rates = result.get_rates(
            outcome, True, per=1000 * DAYS_PER_YEAR, sampling_error=True, **grouping
        )
        cases = result.get_totals(**_select_group(result, index, **{outcome: True}))
        for title, cells in {
            "Patients": _read_cells(result.get_totals(**grouping), "count"),
            "With the outcome": _read_cells(cases, "count"),
            "Person-years": _read_cells(result.get_sums(**grouping), "years"),
            "Rate per 1,000 person-years": _read_cells(rates, "rate"),
        }.items():
            columns.setdefault(title, []).extend(cells)
    notes = [
        _SAMPLING_NOTE.format("rates"),
        "The other ranges cover only the noise.",
        study.outcome_sentence,
        _OUTCOME_NOTE,
    ]
    if not study.comparison_sentence:
        return [CohortTable("Incidence of the outcome", "", list(groups), columns, notes)]
    notes.insert(0, study.comparison_sentence)
    table = CohortTable("Incidence of the outcome", "Group", list(groups), columns, notes)
    return [table, _derive_ratios(study, results)]


def _derive_ratios(study: Study, results: list[Result]) -> CohortTable:
    cells: list[TableCell | None] = []
    notes = [study.comparison_sentence, study.outcome_sentence, _SAMPLING_NOTE.format("ratios")]
    for result in results:
        axes = _find_axes(result)
        table = result.get_ratio(
            *(axes.cases, 0, 1),
            rate=(axes.boolean, True),
            strata=axes.other or None,
            sampling_error=True,
            only={axes.boolean: [False, True]},
        )
        cells += _read_cells(table, "ratio")
        if axes.other:
            edges = ", ".join(map(str, STRATUM_AGE_EDGES))
            notes.append(f"The adjustment is Mantel-Haenszel's, over age bands split at {edges}.")
            if isinstance(share := table["omitted_share"][0], float) and share >= 0.01:
                notes.append(
                    f"It omits the bands that are too small for the noise, which have {share:.0%} "
                    "of group A's person-years."
                )
    notes.append(
        "A ratio below 1 is a lower rate in group A. The groups can differ in other ways, so a "
        "ratio does not show a cause."
    )
    labels = ["Not adjusted", "Adjusted for age"][: len(results)]
    return CohortTable("Rate in group A relative to group B", "", labels, {"Ratio": cells}, notes)


def _derive_survival(study: Study, results: list[Result]) -> list[CohortTable]:
    result, axes = results[0], _find_axes(results[0])
    columns: dict[str, list[TableCell | None]] = {}
    assert study.outcome
    bins, summaries = result.axes[result.axis_names.index(axes.other)].labels[:-1], []
    has_day_one = 1 in list_day_edges(study.outcome.max_days)
    for index, group in enumerate(_list_groups(study)):
        grouping = _select_group(result, index)
        curve = result.get_survival(
            axes.other,
            (axes.boolean, True),
            max_time=study.outcome.max_days,
            censors_first=True,  # The time counts the days without the outcome.
            sampling_error=True,
            **grouping,
        )
        days, shares = curve[axes.other], _read_cells(curve, "percent")
        rows = [row for row, day in enumerate(days) if day != 1 or has_day_one]
        labels, cells = [str(days[row]) for row in rows], [shares[row] for row in rows]
        columns[f"{group}: without the outcome"] = cells
        columns[f"{group}: still followed"] = [
            _read_cells(result.get_totals(**_select_group(result, index, **only)), "count")[0]
            for only in ({axes.other: bins[start:]} for start in rows)
        ]
        summaries += [f"{group}: {text}" for text in _summarize_curve(labels, cells)]
    notes = [
        *summaries,
        study.outcome_sentence,
        study.comparison_sentence,
        study.comparison_sentence and "The curves are not adjusted for age or anything else.",
        _SAMPLING_NOTE.format("shares"),
        "The other ranges cover only the noise. The estimates take exits to be spread evenly "
        "within each interval, and the ranges of shares allow for any other timing.",
        _OUTCOME_NOTE,
    ]
    title = "Patients without the outcome"
    return [CohortTable(title, "Days after entry", labels, columns, list(filter(None, notes)))]


def _summarize_curve(days: list[str], cells: list[TableCell]) -> list[str]:
    """Return what the intervals say of the median, and why any estimate is missing."""
    points = list(zip(days, cells, strict=True))
    start = [day for day, cell in points if (cell.low or 0) > 50][-1]
    end = next((day for day, cell in points if cell.high is not None and cell.high < 50), None)
    median = f"between day {start} and day {end}" if end else f"above {start} days"
    texts = [f"the median time to the outcome is {median}."] if end or start != days[0] else []
    if end == days[1]:
        texts.append("most outcomes are in the first interval. Shorten the follow-up to see when.")
    if day := next((day for day, cell in points if cell.estimate is None), None):
        texts.append(
            f"from day {day}, too few patients remain to tell them from the noise, so there is "
            "only an upper limit. A shorter follow-up or a smaller margin shows more."
        )
    return texts


def _format_csv(table: CohortTable) -> str:
    values = []
    for title, cells in table.columns.items():
        suffix = ", %" if any(cell and cell.unit == "percent" for cell in cells) else ""
        for name in INTERVAL_COLUMNS:
            column = [getattr(cell, name, None) for cell in cells]
            values.append(Column(f"{title}{suffix} ({name})", column))
    if table.missing_sites:
        values.append(Column("Missing sites", [" ".join(table.missing_sites)] * len(table.labels)))
    file = io.StringIO()
    Table(table.title, [Column(table.label_title or "Row", table.labels)], values).write_csv(file)
    return file.getvalue()


_DERIVATIONS: dict[AnalysisName, Callable[[Study, list[Result]], list[CohortTable]]] = {
    "count": _derive_count,
    "attrition": _derive_attrition,
    "baseline": _derive_baseline,
    "incidence": _derive_incidence,
    "survival": _derive_survival,
}
