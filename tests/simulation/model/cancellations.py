"""P4 and P7: a request is cancelled only by its analyst or an administrator, and then is free."""

from dataclasses import dataclass
from math import inf

from stickystats.coordinator.state.commands import Admit, CancelRelease, SetToken
from tests.simulation.fixtures import ADMINISTRATOR


@dataclass(eq=False)
class Cancellation:
    analyst: str  # Who cancels, or whose token is revoked.
    release_id: bytes | None  # `None` for a revocation.
    end_ms: float = inf  # When it was confirmed.


def may_be_cancelled(model, submission):
    release_id = submission.admitted_id  # `None` if the request got no answer.
    return any(
        item.analyst in (submission.command.analyst, ADMINISTRATOR)
        and (release_id is None or item.release_id in (release_id, None))
        and item.end_ms >= submission.started_ms
        for item in model.cancellations
    )


def update_requesters(model, command, outcome, is_gate_open):
    """Follow an accepted `command`. Only an analyst in `LogState.requesters` can pay."""
    log = model.log
    if isinstance(command, Admit) and command.dataset == model.name:
        log.requesters.add((outcome.release_id, command.analyst))
        return
    if isinstance(command, CancelRelease):
        cancelled = {
            (release_id, analyst)
            for release_id, analyst in log.requesters
            if release_id == command.release_id and command.analyst in (analyst, ADMINISTRATOR)
        }
    elif isinstance(command, SetToken) and command.token_hash is None:
        cancelled = {item for item in log.requesters if item[1] == command.name}
    else:
        return
    log.cancelled_requests |= cancelled
    if is_gate_open:  # Otherwise a site can still report a lost decision of the release.
        log.requesters -= cancelled
