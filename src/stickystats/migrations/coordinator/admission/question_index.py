"""Indexes saved releases by *question*: their snapshot and statistics, without costs and output."""

from stickystats.migrations.coordinator.archive import Answer, Archive
from stickystats.privacy.amounts import parse_cost
from stickystats.query.identity import hash_fields
from stickystats.query.statistics.pooled import read_mechanism, remove_mechanism
from stickystats.query.statistics.pricing import split_cost

MAX_ANSWERS = 8  # Per question. A change needs a new `rules_version`.


def _split_question(
    network_id: bytes, definitions: tuple[bytes, ...]
) -> tuple[bytes, tuple[str, ...]]:
    """Return the question's key, and the costs."""
    is_pooled = read_mechanism(definitions[0]) is not None
    texts = map(remove_mechanism, definitions) if is_pooled else definitions
    heads, costs = zip(*map(split_cost, texts), strict=True)
    # The first byte is "," after a mechanism, and otherwise "{".
    return hash_fields("question", network_id, *[head[1:] for head in heads]), costs


def index_answer(
    archive: Archive, release_id: bytes, network_id: bytes, definitions: tuple[bytes, ...]
) -> None:
    """Keep only the answers that no other answer to the question dominates."""
    mechanism = read_mechanism(definitions[0])
    key, costs = _split_question(network_id, definitions)
    answer = Answer(release_id, costs, None if mechanism is None else mechanism.pricing)
    answers = archive.list_answers(key)
    if not any(_dominates(other, answer) for other in answers):
        others = [other for other in answers if not _dominates(answer, other)]
        archive.put_answers(key, [*others, answer][-MAX_ANSWERS:])


def _dominates(answer: Answer, other: Answer) -> bool:
    """Return whether `answer` has the same mechanisms, and no statistic with more noise."""
    if answer.pooled_pricing != other.pooled_pricing:
        return False
    for text, other_text in zip(answer.costs, other.costs, strict=True):
        if text != other_text:
            cost, other_cost = parse_cost(text), parse_cost(other_text)
            if cost.unit != other_cost.unit or cost.amount < other_cost.amount:
                return False
    return True
