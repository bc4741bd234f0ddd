"""Plain-text tables. They print in linear time, which matters for 20,000 cells."""

from collections.abc import Iterable, Sequence

from stickystats.client.release import Release, Result
from stickystats.client.tables import Value, get_header, iterate_rows


def _format_value(value: Value) -> str:
    if value is None:
        return "-"
    if isinstance(value, str):
        # Labels and names come from other users, and must not carry terminal control sequences.
        return value if value.isprintable() else ascii(value)
    return f"{value:,}" if isinstance(value, int) else f"{value:,.6g}"


def print_table(header: Sequence[str], rows: Iterable[Sequence[Value]], text_count: int) -> None:
    """Print `rows`, with the first `text_count` columns aligned left and the others right."""
    lines = [[_format_value(value) for value in row] for row in (header, *rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    lines.insert(1, ["-" * width for width in widths])
    template = "  ".join(
        f"{{:{'<' if index < text_count else '>'}{width}}}" for index, width in enumerate(widths)
    )
    print("\n".join(template.format(*line).rstrip() for line in lines))


def _describe_result(result: Result) -> str:
    definition = result.definition
    subject = f" of {definition['column']}" if "column" in definition else ""
    costs = [f"{unit} {definition[unit]}" for unit in ("epsilon", "rho") if unit in definition]
    return ", ".join([result.kind + subject, *costs])


def print_release(release: Release, include_sites: bool = False) -> None:
    for result in release.statistics:
        print(_describe_result(result))
        header, rows = get_header(result, include_sites), iterate_rows(result, include_sites)
        print_table(header, rows, text_count=len(result.axes))
        print()
    print(f"Pooled over {len(release.sites)} sites; low and high bound 95% of the noise.")
    print(f"release   {release.id}\nsnapshot  {release.snapshot}")
