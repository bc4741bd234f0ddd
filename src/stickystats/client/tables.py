"""A release as rows of plain values, for tables and CSV."""

import csv
from collections.abc import Iterator
from typing import TextIO

from stickystats.client.release import Label, Release, Result

Value = str | int | float | None

_FORMULA_PREFIXES = ("=", "+", "-", "@", "\t", "\r")


def format_label(label: Label) -> str:
    if label is None:
        return "null"
    return str(label).lower() if isinstance(label, bool) else str(label)


def get_header(result: Result, include_sites: bool) -> list[str]:
    site_names = list(result.sites) if include_sites else []
    return [*(axis.name for axis in result.axes), "estimate", "low", "high", *site_names]


def iterate_rows(result: Result, include_sites: bool) -> Iterator[list[Value]]:
    """Yield one row per cell, in the order of `get_header`."""
    site_values = [site.values for site in result.sites.values()] if include_sites else []
    for index, labels, pooled in result.iterate_cells():
        yield [
            *map(format_label, labels),
            *(pooled.estimate, pooled.low, pooled.high),
            *(values[index] for values in site_values),
        ]


def _escape_formula(text: str) -> str:
    """Keep a spreadsheet from evaluating `text`."""
    return f"'{text}" if text.startswith(_FORMULA_PREFIXES) else text


def write_csv(release: Release, file: TextIO) -> None:
    """Write one row per statistic and cell. An axis that a statistic lacks is left empty."""
    axis_names = sorted({axis.name for result in release.statistics for axis in result.axes})
    site_names = [site.name for site in release.sites]
    writer = csv.writer(file, lineterminator="\n")
    header = ["statistic", "kind", *axis_names, "estimate", "low", "high", *site_names]
    writer.writerow(map(_escape_formula, header))
    for index, result in enumerate(release.statistics):
        own_names = [axis.name for axis in result.axes]
        for row in iterate_rows(result, include_sites=True):
            labels = dict(zip(own_names, row, strict=False))
            cells = (_escape_formula(str(labels.get(name, ""))) for name in axis_names)
            writer.writerow([index, result.kind, *cells, *row[len(own_names) :]])
