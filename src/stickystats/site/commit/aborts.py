"""The log entries for an abort, and the answer to it."""

from stickystats.protocol import messages
from stickystats.protocol.messages import Abort
from stickystats.site.state.commands import AbortAttempt
from stickystats.site.state.model import Dataset


def plan_abort(
    dataset: Dataset, call: Abort, time_ms: int, is_below_floor: bool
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
            payers=call.payers.get(number, {}),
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
