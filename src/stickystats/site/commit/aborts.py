"""The log entries for an abort, and the answer to it."""

from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace

from stickystats.protocol import messages
from stickystats.protocol.messages import Abort, CallBody, Prepare, Refusal
from stickystats.site.commit.jobs import DrawJob
from stickystats.site.commit.votes.planning import PreparePlanner
from stickystats.site.state.commands import AbortAttempt, PrepareAttempt
from stickystats.site.state.model import Dataset

INTERRUPTED_REFUSAL = Refusal(messages.ABORTED, "the attempt was aborted before the vote")


def refuse_evaluated_attempts(
    dataset: Dataset,
    abort: Abort,
    unlogged_calls: Iterable[tuple[CallBody, Sequence[object]]],
    planner: PreparePlanner,
    time_ms: int,
) -> Iterator[PrepareAttempt]:
    """Yield a no vote on each attempt in `abort` that this site may have started to evaluate.

    Only a vote puts the analyst and the definitions into the audit trail. Each of `unlogged_calls`
    has its steps, unless a follower is evaluating it.
    """
    numbers = set(abort.attempts) - dataset.in_doubt_draws.keys()
    for body, steps in unlogged_calls:
        if not isinstance(body, Prepare) or body.dataset != abort.dataset:
            continue
        requests = tuple(request for request in body.requests if request.attempt in numbers)
        for step in steps or planner.plan_call(replace(body, requests=requests), time_ms, {}):
            entry = step.entry if isinstance(step, DrawJob) else step
            if not isinstance(entry, PrepareAttempt) or entry.attempt not in numbers:
                continue
            if not (entry.supersedes or entry.signed_attempt):  # Otherwise it has voted before.
                yield replace(entry, refusal=INTERRUPTED_REFUSAL)


def plan_abort(
    site: str, dataset: Dataset, call: Abort, time_ms: int, is_below_floor: bool
) -> list[AbortAttempt]:
    def needs_entry(number: int) -> bool:
        if (attempt := dataset.attempts.get(number)) is None and not dataset.is_forgotten(number):
            return True  # A tombstone, against a late prepare.
        is_decided = number in dataset.in_doubt_draws and number in call.keeps_charge
        is_new = attempt is not None and attempt.state != "aborted" and not attempt.is_unpublished
        return is_decided or is_new

    def create_entry(number: int) -> AbortAttempt:
        keeps_charge = call.keeps_charge.get(number)
        fields = (time_ms, call.dataset, number, keeps_charge, call.floor)
        return AbortAttempt(
            *fields,
            is_below_floor=is_below_floor,
            is_reopened=number in call.reopened_attempts,
            payers=call.payers.get(site, {}).get(number, {}),
        )

    return list(map(create_entry, filter(needs_entry, call.attempts)))


def get_abort_outcomes(dataset: Dataset | None, call: Abort) -> messages.Aborted:
    refunded, charged, in_doubt = [], [], []
    for number in call.attempts:
        if dataset is not None and number in dataset.in_doubt_draws:
            in_doubt.append(number)
        elif dataset is not None and dataset.is_attempt_charged(number):
            charged.append(number)
        else:
            refunded.append(number)
    return messages.Aborted(tuple(refunded), tuple(charged), tuple(in_doubt))
