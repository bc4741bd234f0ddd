"""Which releases are heavy, for the schedulers of the coordinator and of the sites.

The rule reads only the request, so scheduling reveals nothing about a site's records.
"""

from collections.abc import Sequence

from stickystats.query.statistics.codec import has_events

MAX_LIGHT_STATISTICS = 8
MAX_LIGHT_VALUES = 1024
MAX_LIGHT_DEFINITION_BYTES = 8192
_CASES_AXIS = b'{"cases":'  # A string cannot contain this, since its quotes would be escaped.


def is_heavy_release(definitions: Sequence[bytes], value_count: int) -> bool:
    """`value_count` is the number of values per site. Each case costs a scan about one filter."""
    return (
        len(definitions) > MAX_LIGHT_STATISTICS
        or value_count > MAX_LIGHT_VALUES
        or sum(map(len, definitions)) > MAX_LIGHT_DEFINITION_BYTES
        or _CASES_AXIS in (text := b"".join(definitions))
        or has_events(text)
    )
