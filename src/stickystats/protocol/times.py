"""The text form of the Unix times in log entries."""

from datetime import UTC, datetime


def format_time(time_ms: int) -> str:
    """Return ISO 8601 in UTC, to the second."""
    return f"{datetime.fromtimestamp(time_ms // 1000, UTC):%Y-%m-%dT%H:%M:%SZ}"
