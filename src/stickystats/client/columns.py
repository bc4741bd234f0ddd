"""The contents of a table, which its renderings and its plots share."""

import datetime
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from math import prod
from typing import NamedTuple, Self

Value = str | int | float | datetime.date | None

MAX_HEADING_LENGTH = 400
NULL_LABEL = "null"


class Column(NamedTuple):
    name: str
    values: Sequence[Value]


@dataclass(frozen=True, repr=False)
class TableData:
    """`labels` identify the rows. `values` start with `estimate`, `low` and `high`.

    `subset` describes the rows that were used, and is empty if all were. A table with one row per
    site has the same table over all sites in `pooled`.
    """

    title: str
    labels: Sequence[Column]
    values: Sequence[Column]
    includes_sampling_error: bool = False
    is_additive: bool = False
    pooled: Self | None = None
    subset: str = ""
    time_label_index: int | None = None  # Set for a curve: the index in `labels` of its times.
    code_names: Mapping[str, Mapping[Value, str]] | None = None  # By label column and code.
    sampling_assumption: str = ""  # On which the sampling error rests, besides independent rows.
    legend: Sequence[str] = ()  # The definition of each generated name.

    @property
    def header(self) -> list[str]:
        """The column names. A label's name gets `_` appended if another column has that name."""
        names = make_unique([column.name for column in (*self.values, *self.labels)])
        return names[len(self.values) :] + names[: len(self.values)]

    @property
    def interval_note(self) -> str:
        if self.includes_sampling_error:
            assumption = self.sampling_assumption and f", assuming {self.sampling_assumption}"
            return f"95% intervals for noise and sampling error{assumption}"
        return "95% intervals for noise only, without sampling error"

    def get_heading(self, max_length: int = MAX_HEADING_LENGTH) -> list[str]:
        return [shorten_text(line, max_length) for line in (self.title, self.subset) if line]

    def add_code_names(self) -> Self:
        """Return the table for display, in which each code's name follows the code."""
        if not self.code_names:
            return self
        labels = []
        for name, values in self.labels:
            names = self.code_names.get(name, {})
            labels.append(Column(name, [f"{x} {names[x]}" if x in names else x for x in values]))
        pooled = self.pooled and replace(self.pooled, code_names=self.code_names).add_code_names()
        return replace(self, labels=labels, pooled=pooled, code_names=None)

    def __len__(self) -> int:
        return len(self.values[0].values)


def expand_labels(axes: Sequence[Column]) -> list[Column]:
    """Return one column per axis, with one row per cell in row-major order."""
    sizes = [len(axis.values) for axis in axes]
    columns = []
    for index, (name, labels) in enumerate(axes):
        repeat_count = prod(sizes[index + 1 :])
        block = [label for label in labels for _ in range(repeat_count)]
        columns.append(Column(name, block * prod(sizes[:index])))
    return columns


def make_unique(names: Sequence[str]) -> list[str]:
    """Append underscores to each name that repeats an earlier one."""
    unique_names: dict[str, None] = {}
    for name in names:
        while name in unique_names:
            name += "_"
        unique_names[name] = None
    return list(unique_names)


def shorten_text(text: str, max_length: int) -> str:
    return text if len(text) <= max_length else f"{text[: max_length - 3]}..."


def format_label(label: Value) -> str:
    return NULL_LABEL if label is None else str(label)


def format_value(value: Value) -> str:
    if value is None:
        return "-"
    if isinstance(value, int):
        return f"{value:,}"
    if isinstance(value, float):
        return f"{value:,.6g}" if abs(value) < 1e5 else f"{value:,.1f}"
    # Labels and names come from other users, and must not carry terminal control sequences.
    text = str(value)
    return text if text.isprintable() else ascii(text)
