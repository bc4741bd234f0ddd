"""Checks the coordinator's restricted statistic ids; see `query.statistics.restriction`."""

from stickystats.protocol.messages import Refusal
from stickystats.query.errors import TooLarge, check_limit
from stickystats.query.schema.model import decode_cached_schema
from stickystats.query.statistics.restriction import MAX_RESTRICTION_STEPS, Restrictor

MAX_INLINE_STEPS = 500  # A step takes about a microsecond.
MAX_INLINE_DEFINITION_BYTES = 4096


def check_restricted_ids(
    schema: bytes, pairs: list[tuple[bytes, bytes]], restricts_events: bool, is_inline: bool
) -> Refusal | None:
    """Each of `pairs` is a definition and its restricted id.

    Under the id of another statistic, one noise stream would cover two different values.
    """
    if is_inline:
        size_bytes = sum(len(definition) for definition, _ in pairs)
        check_limit("the definitions' size in bytes", size_bytes, MAX_INLINE_DEFINITION_BYTES)
    max_step_count = MAX_INLINE_STEPS if is_inline else MAX_RESTRICTION_STEPS
    restrictor = Restrictor(
        decode_cached_schema(schema), max_step_count, restricts_events=restricts_events
    )
    try:
        if all(restrictor.get_restricted_id(item) == expected_id for item, expected_id in pairs):
            return None
    except TooLarge as error:
        if is_inline:
            raise
        return Refusal("site_policy", str(error))
    return Refusal(
        "site_policy", "a restriction does not match its definition under the snapshot's schema"
    )
