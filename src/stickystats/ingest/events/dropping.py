"""What `--invalid-events drop` may omit: never a row that another option or spelling would keep."""

from collections.abc import Iterator

from stickystats.ingest.events.ends import END_BEFORE_START
from stickystats.ingest.events.reading import TableReader
from stickystats.ingest.problems import InvalidSource, Problem, quote_token, quote_value
from stickystats.query.schema.model import Schema
from stickystats.store.options import LoadOptions

_DROP_ADVICE = "To omit and count invalid events, pass --invalid-events drop."


def check_events(schema: Schema, readers: dict[str, TableReader], options: LoadOptions) -> None:
    """Raise InvalidSource with every problem that stops the load."""
    problems: list[Problem] = []
    advice: list[str] = []
    is_dropping, needs_drop = options.invalid_events == "drop", False
    for name, reader in readers.items():
        table_problems = list(reader.problems.values())
        for problem in reader.invalid_events.values():
            # The version that bound a snapshot id may have dropped more. Its fingerprint decides.
            if not options.is_rebinding and (texts := [*_list_objections(schema, reader, problem)]):
                advice += texts
            elif is_dropping:
                continue
            table_problems.append(problem)
            needs_drop |= not (is_dropping or _can_load_as_null(schema, reader, problem))
        if reader.invalid_events and not (table_problems or any(reader.files.record_counts)):
            table_problems += reader.invalid_events.values()
            advice.append(
                f"Every event of the table {name!r} is invalid. Correct its export, or pass "
                f"--missing-table {name} instead."
            )
        problems += table_problems
    if problems:
        advice = advice or [_DROP_ADVICE] * needs_drop
        raise InvalidSource(problems, [], "\n".join(dict.fromkeys(advice)))


def _can_load_as_null(schema: Schema, reader: TableReader, problem: Problem) -> bool:
    name = problem.column_name or schema.key
    return (
        name != schema.key and problem.kind != END_BEFORE_START and reader.get_column(name).nullable
    )


def _list_objections(schema: Schema, reader: TableReader, problem: Problem) -> Iterator[str]:
    """Yield each reason why the rows of `problem` must not be dropped, with the remedy."""
    if problem.column_name == schema.key:
        return
    if reader.table.name == schema.observation_periods:
        yield (
            f"No option omits a row of {reader.table.name}, since its patient would leave every "
            "cohort. Export an open period with the date of the extract as its end, and a period "
            "that exceeds the declared range with that range's bound."
        )
    elif _can_load_as_null(schema, reader, problem):
        for text in problem.null_markers:
            yield (
                f"No option omits an event for {quote_value(text)}, which marks a missing value. "
                f"Pass --null {quote_token(f'{problem.get_field_name()}={text}')}."
            )
