"""The names that a result shows.

Equivalent requests share one document, so it names each defined value by a digest. A result gets
the names of the request that returned it, or else generated names with their definitions.
"""

from collections.abc import Sequence
from string import ascii_lowercase
from typing import Any, NamedTuple

import msgspec

from stickystats.client.axes import EncodedResult, ResultAxis
from stickystats.client.columns import make_unique

CASES_AXIS_NAME = "case"
# The order of cases axes is not the request's, so a name from the request must not match one.
_GENERATED_CASE_NAMES = [f"{CASES_AXIS_NAME}_{letter}" for letter in ascii_lowercase]


class RequestedStatistic(NamedTuple):
    fields: dict[str, Any]  # As sent.
    axis_indexes: list[int]  # The index in `fields["by"]` of each of the document's axes.


class ResultNames(NamedTuple):
    axes: list[ResultAxis]
    axis_names: list[str]
    column: str | None  # Of a mean or variance.
    where: str | None  # None if the definition's own filter is readable.
    legend: list[str]  # The definition of each generated name.
    code_axis_indexes: list[int]  # Of the axes whose labels are codes.
    axis_order: list[int] | None = None  # The axes' indexes in the order of the request's `by`.


class _AxisOutline(msgspec.Struct):
    type: str | None = None


class _Outline(msgspec.Struct):
    by: list[_AxisOutline] = []
    column: str | None = None
    events: msgspec.Raw = msgspec.Raw()

    def list_code_axes(self) -> list[int]:
        return [index for index, axis in enumerate(self.by) if axis.type == "code"]


def match_statistics(body: bytes, header: str | None) -> list[RequestedStatistic]:
    """`header` is the response's AXIS_INDEXES_HEADER, which a request without axes lacks."""
    statistics = msgspec.json.Decoder(float_hook=str).decode(body)["statistics"]
    orders = msgspec.json.decode(header, type=list[list[int]]) if header else [[]] * len(statistics)
    return list(map(RequestedStatistic, statistics, orders))


def list_result_names(
    results: Sequence[EncodedResult], requested: Sequence[RequestedStatistic]
) -> list[ResultNames]:
    """Name the results of one release. A generated name has one meaning in all of them."""
    names: dict[int, ResultNames] = {}
    outlines = [msgspec.json.decode(result.definition, type=_Outline) for result in results]
    for index, (result, outline) in enumerate(zip(results, outlines, strict=True)):
        if index < len(requested) and len(requested[index].axis_indexes) == len(result.axes):
            names[index] = _get_requested_names(result.axes, outline, requested[index])
        elif not outline.events:
            axis_names = _list_axis_names(result.axes, _GENERATED_CASE_NAMES)
            fields = (result.axes, axis_names, outline.column, None)
            names[index] = ResultNames(*fields, [], outline.list_code_axes())
    if indexes := [index for index in range(len(results)) if index not in names]:
        from stickystats.query.statistics import description  # It imports NumPy.
        from stickystats.query.statistics.codec import decode_statistic

        statistics = [decode_statistic(bytes(results[index].definition)) for index in indexes]
        readable = description.make_readable(statistics)
        for index, (statistic, legend) in zip(indexes, readable, strict=True):
            labels = description.get_axis_labels(statistic)
            axes = [ResultAxis(axis.labels, axis.column) for axis in labels]
            names[index] = ResultNames(
                axes,
                _list_axis_names(axes, _GENERATED_CASE_NAMES),
                statistic.measure.column if statistic.measure else None,
                description.format_where(statistic),
                legend,
                outlines[index].list_code_axes(),
            )
    return [names[index] for index in range(len(results))]


def _get_requested_names(
    document_axes: list[ResultAxis], outline: _Outline, requested: RequestedStatistic
) -> ResultNames:
    fields, axes, case_indexes = requested.fields, [], []
    for axis, index in zip(document_axes, requested.axis_indexes, strict=True):
        if axis.column is not None:
            axis = ResultAxis(axis.labels, _select_name(axis.column, fields["by"][index]))
        else:
            case_indexes.append(index)
            if outline.events:
                axis = ResultAxis([*fields["by"][index]["cases"], None])
        axes.append(axis)
    ranks = map(sorted(case_indexes).index, case_indexes)
    case_names = [f"{CASES_AXIS_NAME}_{rank + 1}" if rank else CASES_AXIS_NAME for rank in ranks]
    column = outline.column and _select_name(outline.column, fields)
    where = fields.get("where") if outline.events else None
    axis_names = _list_axis_names(axes, case_names)
    axis_order = sorted(range(len(axes)), key=requested.axis_indexes.__getitem__)
    return ResultNames(axes, axis_names, column, where, [], outline.list_code_axes(), axis_order)


def _select_name(canonical_name: str, fields: dict[str, Any]) -> str:
    """A stored column keeps the schema's spelling."""
    name: str = fields["column"]
    return canonical_name if name.lower() == canonical_name.lower() else name


def _list_axis_names(axes: list[ResultAxis], case_names: list[str]) -> list[str]:
    """Cases axes are last. `case_names` apply only if there are several."""
    names = [axis.column for axis in axes if axis.column]
    case_count = len(axes) - len(names)
    return make_unique(names + ([CASES_AXIS_NAME] if case_count == 1 else case_names[:case_count]))
