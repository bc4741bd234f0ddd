"""Selects the size in which sites send the values of a large release.

The coordinator knows no site's row count, and a site may not choose a size itself, since that would
depend on its records. So the coordinator assumes a limit. An overflow shows only once the replies
are open, when every site has charged, and the commit is then repeated.
"""

from collections.abc import Iterable

from stickystats.coordinator.commit.attempts import Attempt
from stickystats.protocol import packing
from stickystats.query.statistics.codec import decode_without_filter


class ReplySizes:
    """Lives for one term of leadership, so very large sites cost one repeated commit per term."""

    def __init__(self) -> None:
        self._max_row_count = packing.USUAL_MAX_ROW_COUNT

    def select_packed_sizes(self, batch: Iterable[Attempt]) -> dict[int, int]:
        """Return `Commit.packed_sizes`."""
        sizes = {}
        for attempt in batch:
            if attempt.request.value_count < packing.MIN_PACKED_VALUES:
                continue
            if attempt.had_invalid_reply:  # Only int64 fits every noise value.
                self._max_row_count = packing.MAX_ROW_COUNT
                continue
            statistics = list(map(decode_without_filter, attempt.request.definitions))
            if size_bytes := packing.get_packed_size(statistics, self._max_row_count):
                sizes[attempt.request.attempt] = size_bytes
        return sizes
