"""The problems of a load, collected in one pass and reported by column and kind."""

import shlex
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

import numpy as np
import numpy.typing as npt

from stickystats.ingest.formats.source import Source, SourceBatch
from stickystats.store.options import LoadError

MAX_COUNTED_VALUES = 2_000
MAX_EXAMPLES = 5
MAX_QUOTED_LENGTH = 80


@dataclass
class Problem:
    """Every occurrence of one kind of problem in one column, or in the structure of a source."""

    column_name: str | None
    kind: str  # In a column, it quotes no value.
    description: str  # Of the first occurrence, with the fix.
    count: int = 0  # Zero if the problem is not in single values.
    value_counts: Counter[str] = field(default_factory=Counter)
    # The first occurrence. Until `source` is set, `index` is a row's index in its batch.
    index: int | None = None
    source: Source | None = None
    # The rows of the first occurrence's batch that are invalid because of it. None if omitting
    # rows is no remedy, as for an ambiguous value.
    invalid_rows: npt.NDArray[np.integer] | None = field(default=None, compare=False)
    # The first MAX_EXAMPLES values that mark a missing value, even if `value_counts` is full.
    null_markers: list[str] = field(default_factory=list)

    def get_field_name(self) -> str:
        """Return the name that the column has in `source`."""
        name = self.column_name or ""
        return self.source.get_field_name(name) if self.source else name


def locate_problems(problems: Iterable[Problem], source: Source, batch: SourceBatch) -> None:
    """Convert each problem's row index in `batch` to a record index in `source`."""
    for problem in problems:
        problem.source = source
        if problem.index is not None:
            problem.index = int(batch.record_indexes[problem.index])


class ProblemLog(dict[tuple[str | None, str], Problem]):
    def add_problems(self, problems: Iterable[Problem]) -> None:
        for problem in problems:
            first = self.setdefault((problem.column_name, problem.kind), problem)
            if first is not problem:
                first.count += problem.count
                markers = dict.fromkeys(first.null_markers + problem.null_markers)
                first.null_markers = list(markers)[:MAX_EXAMPLES]
                for value, count in problem.value_counts.items():
                    if value in first.value_counts or len(first.value_counts) < MAX_COUNTED_VALUES:
                        first.value_counts[value] += count


class InvalidSource(LoadError):
    """The sources were read, and have `problems`."""

    def __init__(
        self, problems: Iterable[Problem], column_names: Sequence[str], advice: str = ""
    ) -> None:
        ranks = {name: rank for rank, name in enumerate([None, *column_names])}
        self.problems = sorted(problems, key=lambda problem: ranks.get(problem.column_name, 0))
        lines = _format_problems(self.problems)
        heading = [f"the sources have {len(lines)} problems:"] if len(lines) > 1 else []
        super().__init__("\n".join(heading + lines + [advice] * bool(advice)))


def quote_value(text: str) -> str:
    return repr(text if len(text) <= MAX_QUOTED_LENGTH else text[:MAX_QUOTED_LENGTH] + "...")


def quote_token(token: str) -> str:
    """Quote a `--null` argument for a shell. `repr` would double the backslash of `\\N`."""
    return shlex.quote(token) if "'" in token else f"'{token}'"


def _format_problems(problems: list[Problem]) -> list[str]:
    indexes: defaultdict[Source, set[int]] = defaultdict(set)
    for problem in problems:
        if problem.source is not None and problem.index is not None:
            indexes[problem.source].add(problem.index)
    locations = {source: source.locate_records(indexes[source]) for source in indexes}
    lines = []
    for problem in problems:
        line = problem.description
        if problem.column_name is not None:
            line = f"column {problem.get_field_name()!r}: {line}"
        if source := problem.source:
            location = source.name if problem.index is None else locations[source][problem.index]
            line = f"{location}, {line}"
        if problem.count:
            line += f"\n    {problem.count:,} value{'s' * (problem.count > 1)}"
        if problem.count > 1 and problem.value_counts:
            examples = problem.value_counts.most_common(MAX_EXAMPLES)
            line += ": " + ", ".join(f"{quote_value(text)} ({count:,})" for text, count in examples)
            line += ", ..." * (sum(count for _, count in examples) < problem.count)
        lines.append(line)
    return lines
