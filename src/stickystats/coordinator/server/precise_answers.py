"""Selects a saved release that answers a request at least as precisely. It runs in workers."""

from collections.abc import Sequence
from fractions import Fraction

import msgspec
from msgspec.structs import replace

from stickystats.coordinator.state.archive import Answer
from stickystats.privacy.amounts import parse_cost
from stickystats.privacy.tails import get_sum_margin
from stickystats.query.statistics.codec import decode_without_filter
from stickystats.query.statistics.margins import get_margin
from stickystats.query.statistics.model import Statistic
from stickystats.query.statistics.pooled import PooledMechanism


class PreciseAnswer(msgspec.Struct, frozen=True):
    id: str
    margins: list[int | float | None]  # As the `margin` of each of an estimate's `statistics`.


def select_precise_answer(
    definitions: Sequence[bytes],
    expected_counts: Sequence[int | None],
    site_count: int,
    answers: Sequence[Answer],
    is_saved: bool,
) -> PreciseAnswer | None:
    """Return the most precise of `answers` in which no statistic has a larger margin.

    If the request `is_saved`, one margin must also be smaller. Pooled output has no site's values,
    so it answers only a request for pooled output.
    """
    requested = list(map(decode_without_filter, definitions))
    limits = [_get_noise_margin(statistic, site_count) for statistic in requested]
    best: tuple[float, Answer, list[Statistic]] | None = None
    for answer in answers:
        if answer.pooled_pricing is not None and requested[0].pooled is None:
            continue
        mechanism = answer.pooled_pricing and PooledMechanism("", *answer.pooled_pricing)
        statistics = [
            replace(statistic, cost=parse_cost(cost), pooled=mechanism)
            for statistic, cost in zip(requested, answer.costs, strict=True)
        ]
        margins = [_get_noise_margin(statistic, site_count) for statistic in statistics]
        pairs = list(zip(margins, limits, strict=True))
        if any(margin > limit for margin, limit in pairs) or (is_saved and margins == limits):
            continue
        relative_margin = sum(margin / max(limit, 1) for margin, limit in pairs)
        if best is None or relative_margin < best[0]:
            best = (relative_margin, answer, statistics)
    if best is None:
        return None
    row_counts = [None if count is None else Fraction(count) for count in expected_counts]
    return PreciseAnswer(
        best[1].release_id.hex(),
        [get_margin(item, site_count, n) for item, n in zip(best[2], row_counts, strict=True)],
    )


def _get_noise_margin(statistic: Statistic, site_count: int) -> int:
    return get_sum_margin(statistic.noise_cost, statistic.sensitivity, site_count)
