"""Plain-text tables. They print in linear time, which matters for 20,000 cells."""

import json
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING

import msgspec

from stickystats.client.columns import Value, format_value
from stickystats.client.tables import align_columns, format_column

if TYPE_CHECKING:
    from stickystats.client.release import Release
    from stickystats.client.resources import ReleaseEstimate


def print_table(header: Sequence[str], rows: Iterable[Sequence[Value]], text_count: int) -> None:
    """Print `rows`, with the first `text_count` columns aligned left and the others right."""
    columns = [format_column(column[1:]) for column in zip(header, *rows, strict=True)]
    print(align_columns(header, columns, text_count))


def print_json(value: object) -> None:
    """Print one line of JSON in printable ASCII, so that no text in it can control a terminal."""
    print(json.dumps(msgspec.to_builtins(value), separators=(",", ":")))


def print_release(release: "Release", include_sites: bool = False) -> None:
    for result in release.statistics:
        print(result.to_table(include_sites), end="\n\n")
    print(f"Pooled over {len(release.sites)} site{'' if len(release.sites) == 1 else 's'}.")
    if release.missing_sites:
        print(format_value(f"Missing sites: {', '.join(release.missing_sites)}"))
    print(f"release   {format_value(release.id)}\nsnapshot  {format_value(release.snapshot)}")


def print_estimate(estimate: "ReleaseEstimate") -> None:
    rows = [
        [
            item.description,
            "yes" if item.is_charged else "no",
            None if item.cost is None else f"{item.cost:f}",
            item.margin,
            item.site_margin,
        ]
        for item in estimate.statistics
    ]
    print_table(["statistic", "already paid", "cost", "margin", "site margin"], rows, text_count=2)
    state = "is already saved" if estimate.saved else "is not saved yet"
    print(f"\nThe release {state}, and would cost {estimate.unit} {estimate.cost:f}.")
    if (precise := estimate.more_precise) is not None:
        margins = ", ".join(f"±{margin:,g}" for margin in precise.margins if margin is not None)
        print(f"A more precise answer{margins and f' ({margins})'} is saved, and free:")
        print(format_value(f"stickystats show {precise.id}"))
    if estimate.earlier is not None:
        print("The answer on an earlier snapshot is saved, and free:")
        print(format_value(f"stickystats show {estimate.earlier.id}"))
    for index, statistic in enumerate(estimate.statistics):
        for warning in statistic.warnings:
            print(format_value(f"Warning for statistics[{index}]: {warning.detail}"))
    for refusal in estimate.refusals:
        print(format_value(f"It would be refused: {refusal.code}: {refusal.detail}"))
