"""Readable summaries of definitions, for estimates and the catalogue. They run in workers."""

from fractions import Fraction

import msgspec

from stickystats.coordinator.server.canonicalization import CanonicalRequest
from stickystats.coordinator.server.search import (
    SchemaVersion,
    Search,
    SearchEntry,
    create_search_entry,
)
from stickystats.privacy.amounts import Unit, format_amount, parse_cost
from stickystats.query.canonical.predicate import TRUE
from stickystats.query.errors import InvalidRequest
from stickystats.query.events.vocabulary import VocabularySource, VocabularyUnavailable
from stickystats.query.schema.model import decode_cached_schema
from stickystats.query.statistics.binding import bind_statistics
from stickystats.query.statistics.codec import decode_statistic
from stickystats.query.statistics.description import (
    describe_readable,
    format_where,
    join_description,
    make_readable,
)
from stickystats.query.statistics.empty_cells import EmptyCellFinder
from stickystats.query.statistics.margins import get_margin
from stickystats.query.statistics.model import CasesAxis, Statistic
from stickystats.query.statistics.pricing import split_cost
from stickystats.query.statistics.warnings import (
    StatisticWarning,
    iterate_set_warnings,
    iterate_warnings,
)

MAX_DESCRIPTION_LENGTH = 1000
MAX_TITLE_LENGTH = 120
_KEPT_LENGTH = 250


class Summary(msgspec.Struct, frozen=True, omit_defaults=True):
    """`legend` defines each generated name in full. Only a look-up by id has it."""

    kind: str
    description: str
    title: str
    legend: list[str] = []


class Forecast(msgspec.Struct, frozen=True):
    description: str
    cell_count: int
    unit: Unit
    amount: str
    margin: int | float | None
    site_margin: int | float | None
    warnings: list[StatisticWarning]
    axis_indexes: tuple[int, ...] = ()


def _shorten_description(readable: Statistic, legend: list[str]) -> str:
    """The legend is cut separately, so that it does not hide the filter."""
    text = describe_readable(readable)
    return join_description(_cut_text(text), [_cut_text("; ".join(legend))] if legend else [])


def _cut_text(text: str) -> str:
    """Cut the middle, so that a long list of edges does not hide the filter and the cost."""
    if len(text) <= MAX_DESCRIPTION_LENGTH:
        return text
    return f"{text[:_KEPT_LENGTH]} … {text[-_KEPT_LENGTH:]}"


def _create_title(statistic: Statistic) -> str:
    """Return a heading without parameters, such as "Mean of bmi by sex: NOT smoker"."""
    title = "Count"
    if statistic.measure is not None:
        title = f"{statistic.kind.capitalize()} of {statistic.measure.column}"
    if names := ["case" if isinstance(axis, CasesAxis) else axis.column for axis in statistic.axes]:
        title += f" by {' and '.join(dict.fromkeys(names))}"
    if statistic.where != TRUE:
        title += f": {format_where(statistic)}"
    elif title == "Count":
        title = "Count of all rows"
    return title if len(title) <= MAX_TITLE_LENGTH else f"{title[: MAX_TITLE_LENGTH - 1]}…"


def get_release_cost(definitions: tuple[bytes, ...], unit: Unit) -> str:
    """Return what the distinct statistics cost a budget in `unit` that has paid for none."""
    costs = (parse_cost(split_cost(item)[1]).convert(unit) for item in set(definitions))
    return format_amount(sum(cost or 0 for cost in costs))


def get_search_entry(definitions: tuple[bytes, ...]) -> SearchEntry:
    """Return what `summarize_release` searches."""
    statistics = list(map(decode_statistic, definitions))
    return _create_entry(statistics, make_readable(statistics))


def _create_entry(
    statistics: list[Statistic], readable: list[tuple[Statistic, list[str]]]
) -> SearchEntry:
    descriptions = (join_description(describe_readable(item), legend) for item, legend in readable)
    return create_search_entry(statistics, descriptions)


def summarize_release(
    definitions: tuple[bytes, ...], search: Search, version: SchemaVersion | None = None
) -> list[Summary] | None:
    """Return None unless `search` matches the statistics' full descriptions."""
    statistics = list(map(decode_statistic, definitions))
    readable = make_readable(statistics)
    if search and not search.matches_entry(_create_entry(statistics, readable), version):
        return None
    return [
        Summary(item.kind, _shorten_description(item, legend), _create_title(item), legend)
        for item, legend in readable
    ]


def summarize_releases(
    releases: list[tuple[tuple[bytes, ...], SchemaVersion | None]], search: Search
) -> list[list[Summary] | None]:
    return [summarize_release(definitions, search, version) for definitions, version in releases]


def forecast_statistic(
    statistic: Statistic,
    description: str,
    site_count: int,
    expected_count: int | None,
    finder: EmptyCellFinder,
) -> Forecast:
    """The site margin of a mean is that of a site with an equal share of `expected_count`."""
    row_count = None if expected_count is None else Fraction(expected_count)
    site_row_count = None if row_count is None else row_count / site_count
    return Forecast(
        description,
        statistic.cell_count,
        statistic.cost.unit,
        format_amount(statistic.cost.amount),
        get_margin(statistic, site_count, row_count),
        None if statistic.pooled else get_margin(statistic, 1, site_row_count),
        list(iterate_warnings(statistic, finder)),
    )


def forecast_request(request: CanonicalRequest, site_count: int, schema: bytes) -> list[Forecast]:
    finder = EmptyCellFinder(decode_cached_schema(schema))
    statistics = list(map(decode_statistic, request.definitions))
    rows = zip(statistics, make_readable(statistics), request.expected_counts, strict=True)
    forecasts = [
        forecast_statistic(statistic, _shorten_description(*readable), site_count, count, finder)
        for statistic, readable, count in rows
    ]
    for forecast, detail in zip(forecasts, request.exact_code_warnings, strict=True):
        if detail:
            forecast.warnings.append(StatisticWarning("exact_code", detail))
    # Code sets belong to the whole request, so their warnings appear once.
    forecasts[0].warnings.extend(dict.fromkeys(iterate_set_warnings(request.set_warnings)))
    pairs = zip(forecasts, request.axis_indexes, strict=True)
    return [msgspec.structs.replace(item, axis_indexes=indexes) for item, indexes in pairs]


def forecast_binding_error(
    definitions: tuple[bytes, ...],
    schema: bytes,
    vocabulary_digests: tuple[str | None, ...],
    get_vocabulary: VocabularySource,
) -> str:
    """Return why a site with this snapshot schema and these vocabularies would refuse, or ""."""
    statistics, detail = list(map(decode_statistic, definitions)), ""
    for digest in vocabulary_digests:
        try:
            bind_statistics(statistics, decode_cached_schema(schema), get_vocabulary(digest))
        except InvalidRequest as error:
            detail = detail or str(error)
        except VocabularyUnavailable:
            return ""  # The request's own vocabulary is available, so the estimate does not wait.
        else:
            return ""
    return detail
