"""The text form of Unix times."""

from datetime import UTC, datetime

MILLISECONDS_PER_DAY = 86_400_000


def format_time(time_ms: int) -> str:
    """Return ISO 8601 in UTC, to the second."""
    return f"{datetime.fromtimestamp(time_ms // 1000, UTC):%Y-%m-%dT%H:%M:%SZ}"


def format_date(time_s: float) -> str:
    """Return the UTC date as YYYY-MM-DD."""
    return datetime.fromtimestamp(time_s, UTC).date().isoformat()
