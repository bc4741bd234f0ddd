"""Latency statistics, and the `name key=value ...` lines of the report."""

import math
import sys
import time
from collections import Counter
from collections.abc import Sequence
from typing import Any

from benchmarks.driver import PUBLISHED, UNFINISHED, Outcome

_START_TIME_S = time.monotonic()


def log(message: str) -> None:
    print(f"[{time.monotonic() - _START_TIME_S:6.1f} s] {message}", file=sys.stderr, flush=True)


def get_percentile(values: Sequence[float], percent: int) -> float:
    """Return the nearest-rank percentile. p99 of fewer than 100 values is their maximum."""
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1] if values else math.nan


def summarize_latencies(latencies_s: Sequence[float]) -> dict[str, Any]:
    percents = {"p50_ms": 50, "p99_ms": 99, "max_ms": 100}
    return {"requests": len(latencies_s)} | {
        name: 1000 * get_percentile(latencies_s, percent) for name, percent in percents.items()
    }


def summarize_outcomes(outcomes: Sequence[Outcome]) -> dict[str, Any]:
    """A call that ended in an error or did not finish counts with an infinite latency."""
    status_counts = Counter(outcome.status for outcome in outcomes)
    del status_counts[PUBLISHED]
    unfinished_count = status_counts.pop(UNFINISHED, 0)
    return {
        **summarize_latencies([outcome.latency_s for outcome in outcomes]),
        "errors": status_counts.total(),
        "unfinished": unfinished_count,
        **status_counts,
    }


def format_line(name: str, fields: dict[str, Any]) -> str:
    def format_value(value: Any) -> str:
        if isinstance(value, float):
            return f"{value:.1f}" if abs(value) >= 10 else f"{value:.2f}"
        return "none" if value is None else str(value)

    return " ".join([name, *(f"{key}={format_value(value)}" for key, value in fields.items())])


class Report:
    """Named lines of numbers, in order of insertion."""

    def __init__(self) -> None:
        self.lines: dict[str, dict[str, Any]] = {}

    def add_line(self, name: str, **fields: Any) -> None:
        self.lines[name] = fields
        log(format_line(name, fields))

    def get_field(self, name: str, key: str) -> Any:
        return self.lines.get(name, {}).get(key)
