"""Postpones or refuses a vote that cannot be computed, as `VOTE_TRANSITIONS` says."""

from msgspec.structs import replace

from stickystats.protocol.messages import Refusal
from stickystats.site.commit.jobs import DrawJob, DrawValues
from stickystats.site.state.commands import AnyAttemptEntry, PrepareAttempt
from stickystats.site.state.policy import DRIFT_REFUSAL, STORE_LOST_REFUSAL
from stickystats.site.state.transitions import VOTE_TRANSITIONS, Obstacle

OUTDATED_SITE_REFUSAL = Refusal(
    "site_policy", "the request needs a later protocol version; the site must upgrade every replica"
)
UNDOTTED_CODES_REFUSAL = Refusal(
    "site_policy",
    "the snapshot is from before version 0.6.0, and its ICD codes mostly lack the point that the "
    "filter has; the steward must publish them with the point, under a new snapshot id",
)
_REFUSALS: dict[Obstacle, Refusal] = {
    "protocol_outdated": OUTDATED_SITE_REFUSAL,
    "store_lost": STORE_LOST_REFUSAL,
    "drifted": DRIFT_REFUSAL,
    "codes_undotted": UNDOTTED_CODES_REFUSAL,
}
_JOB_OBSTACLES: dict[str, Obstacle] = {
    "retry": "job_incomplete",
    "store_lost": "store_lost",
    "drifted": "drifted",
    "undotted": "codes_undotted",
}


def plan_obstacle(
    obstacle: Obstacle,
    entry: PrepareAttempt | None = None,
    *,
    is_vote_lost: bool = False,
    refusal: Refusal | None = None,
) -> PrepareAttempt | None:
    """Return `entry` with a no vote, or `None` to postpone the vote."""
    if VOTE_TRANSITIONS["vote_lost" if is_vote_lost else "unvoted"][obstacle] == "postponed":
        return None
    assert entry is not None
    return replace(entry, refusal=refusal or _REFUSALS[obstacle])


def complete_entry(job: DrawJob, values: DrawValues) -> PrepareAttempt | None:
    """Return the entry of a finished job, or `None` to postpone the vote."""
    is_vote_lost = job.entry.is_vote_lost
    if isinstance(values, Refusal):
        return plan_obstacle("events_invalid", job.entry, is_vote_lost=is_vote_lost, refusal=values)
    if isinstance(values, str):
        return plan_obstacle(_JOB_OBSTACLES[values], job.entry, is_vote_lost=is_vote_lost)
    return job.add_values(values)


def refuse_for_drift(step: AnyAttemptEntry | DrawJob | None) -> AnyAttemptEntry | DrawJob | None:
    if isinstance(step, PrepareAttempt) and step.refusal is None and not step.is_vote_lost:
        return replace(step, refusal=DRIFT_REFUSAL)
    return step
