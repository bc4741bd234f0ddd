"""Printing what a load found. The counts are exact, so only the steward sees them."""

from typing import TYPE_CHECKING

from stickystats.cli.common.messages import print_warning
from stickystats.cli.common.output import print_table

if TYPE_CHECKING:
    from stickystats.ingest.load import LoadReport


def print_load_warnings(report: "LoadReport") -> None:
    _warn_of_replaced_values("", report.invalid_counts, report.rare_counts)
    if empty := [
        name for name, count in report.null_counts.items() if count == report.row_count > 0
    ]:
        print_warning(f"no row has a value in these columns: {', '.join(empty)}")
    for name, table in report.events.items():
        _warn_of_replaced_values(f"{name}.", table.invalid_counts, table.rare_counts)
        for column, codes in table.unknown_codes.items():
            if codes:
                _warn_of_unknown_codes(f"{name}.{column}", codes, table.code_counts[column])
        if table.dropped_count:
            causes = "; ".join(f"{text} ({count:,})" for text, count in table.drop_causes.items())
            print_warning(f"table {name}: dropped {table.dropped_count:,} invalid events: {causes}")
        if not table.event_count:
            print_warning(
                f"table {name} has no events; if it was not exported, pass --missing-table {name}, "
                "so that requests which read it are refused"
            )
    if report.thinned_patient_count:
        event_count = sum(table.thinned_count for table in report.events.values())
        print_warning(
            f"thinned {report.thinned_patient_count:,} patients to max_events, which removed "
            f"{event_count:,} events"
        )


def print_event_counts(report: "LoadReport") -> None:
    for name, table in report.events.items():
        print(f"  {name}: {table.event_count:,} events")
    for name in report.missing_inputs:
        print(f"  {name}: missing")


def print_validation_report(report: "LoadReport") -> None:
    print_load_warnings(report)
    rows = [
        [column, _format_share(count, report.row_count), report.profiles[column]]
        for column, count in report.null_counts.items()
    ]
    rows += [
        [f"{name}.{column}", _format_share(count, report.events[name].event_count), profile]
        for name, profiles in report.event_profiles.items()
        for column, (count, profile) in profiles.items()
    ]
    print_table(["column", "null or empty", "range or most common values"], rows, text_count=3)
    print(f"\nValid: {report.row_count:,} rows.")
    print_event_counts(report)


def _warn_of_replaced_values(
    prefix: str, invalid_counts: dict[str, int], rare_counts: dict[str, int]
) -> None:
    for column, count in invalid_counts.items():
        print_warning(f"column {prefix}{column}: {count:,} invalid values were loaded as null")
    for column, count in rare_counts.items():
        print_warning(
            f"column {prefix}{column}: {count:,} undeclared values were loaded as its rare_value"
        )


def _warn_of_unknown_codes(column: str, codes: list[str], counts: dict[str, int]) -> None:
    event_share = _format_share(sum(counts[code] for code in codes), sum(counts.values()))
    examples = sorted(codes, key=counts.__getitem__, reverse=True)[:5]
    print_warning(
        f"column {column}: the vocabulary lacks {_format_share(len(codes), len(counts))} of its "
        f"codes, in {event_share} of its events; most common: {', '.join(examples)}"
    )


def _format_share(count: int, total: int) -> str:
    return f"{count:,} ({count / max(1, total):.1%})"
