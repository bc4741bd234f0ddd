"""The work that a site's participant hands to its host: drift check, scan and noise."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Literal

from msgspec.structs import replace

from stickystats.protocol.masks import Masker
from stickystats.protocol.messages import Refusal
from stickystats.protocol.packing import (
    MAX_ROW_COUNT,
    MIN_PACKED_VALUES,
    get_packed_size,
    pack_values,
)
from stickystats.query.errors import InvalidRequest
from stickystats.query.events.vocabulary import VocabularySource, VocabularyUnavailable
from stickystats.query.identity import get_statistic_id
from stickystats.query.schema.model import Schema
from stickystats.query.statistics.binding import BoundRelease, bind_statistics
from stickystats.query.statistics.model import Statistic
from stickystats.site.commit.votes.requests import create_refusal
from stickystats.site.state.commands import PrepareAttempt

# Little-endian int64 values per statistic; "retry" if this replica has no intact store yet or did
# not scan; "store_lost" if no replica has one; "drifted" if the source files changed;
# "undotted" if a filter would miss the ICD codes of a store from before version 0.6.0; or the
# refusal of an event form that does not fit the snapshot's schema or the vocabulary.
DrawValues = list[bytes] | Refusal | Literal["retry", "store_lost", "drifted", "undotted"]
BindingResult = BoundRelease | Refusal | Literal["retry"]


@dataclass(slots=True, eq=False)
class DrawJob:
    """Compute the noisy values of `statistics` on the store `fingerprint`.

    The host returns the result through `DriftConfirmation`, which checks the sources meanwhile.
    `statistics` is empty if every draw is already saved: only the drift check remains.
    """

    entry: PrepareAttempt
    fingerprint: bytes
    draw_ids: list[bytes]
    statistics: list[Statistic]
    schema: Schema  # The one that `statistics` were validated against.
    masker: Masker | None = None  # Required if `statistics` are pooled.
    is_delegated: bool = False  # It runs on a follower, for the leader.
    is_call_shared: bool = False  # Its call has requests of several analysts.
    unpaid_statistics: tuple[Statistic, ...] = ()  # Those of `statistics` that add a charge.
    # Digests. The first one that gives the code sets their own digests expands them.
    vocabularies: tuple[str | None, ...] = (None,)

    @property
    def has_events(self) -> bool:
        return any(statistic.events for statistic in self.statistics)

    def get_queue_name(self, is_heavy: bool) -> str:
        """A call waits for its last job, so its light jobs share one round-robin queue.

        A heavy job needs a scan of its own, so it always waits in its analyst's queue.
        """
        return "" if self.is_call_shared and not is_heavy else self.entry.analyst

    @property
    def needs_source_check(self) -> bool:
        """A vote that a rollback lost had its check before it was first logged."""
        return not self.is_delegated and not self.entry.is_vote_lost

    def create_binder(self, get_vocabulary: VocabularySource) -> Callable[[], BindingResult]:
        """Its call completes the validation of `statistics`, and is too slow for the event loop."""
        return partial(
            _bind_events, self.statistics, self.schema, self.vocabularies, get_vocabulary
        )

    def add_values(self, draw_values: list[bytes]) -> PrepareAttempt:
        """Return `entry` with the new draws. Values that overflow their packed size stay int64."""
        items = zip(self.draw_ids, self.statistics, draw_values, strict=True)
        new_draws = {draw_id: (statistic, values) for draw_id, statistic, values in items}
        draws = []
        for draw in self.entry.draws:
            if draw.draw_id in new_draws:
                statistic, values = new_draws[draw.draw_id]
                draw = replace(draw, values=values)
                if statistic.value_count >= MIN_PACKED_VALUES and (
                    packed := pack_values(values, get_packed_size([statistic], MAX_ROW_COUNT))
                ):
                    draw = replace(draw, values=packed, packed_value_count=statistic.value_count)
            draws.append(draw)
        return replace(self.entry, draws=tuple(draws))

    def mask_draw(self, draw_id: bytes, statistic: Statistic, values: bytes) -> bytes:
        """A pooled draw has too little noise to be seen alone, so it is saved with its masks."""
        assert self.masker is not None
        definition = next(draw.definition for draw in self.entry.draws if draw.draw_id == draw_id)
        statistic_id = get_statistic_id(definition)
        return self.masker.mask_values(statistic_id, values, statistic.words_per_value)


def _bind_events(
    statistics: list[Statistic],
    schema: Schema,
    vocabularies: tuple[str | None, ...],
    get_vocabulary: VocabularySource,
) -> BindingResult:
    failures: list[BindingResult] = []
    for digest in vocabularies:
        try:
            return bind_statistics(statistics, schema, get_vocabulary(digest))
        except InvalidRequest as error:
            failures.append(create_refusal(error))
        except VocabularyUnavailable:
            failures.insert(0, "retry")
    return failures[0]
