"""Combines the sites' no votes into the log entry that refuses a request."""

from stickystats.coordinator.commit.attempts import (
    Attempt,
)
from stickystats.coordinator.state.commands import CloseUnpublished, Refuse
from stickystats.coordinator.state.model import describe_sites
from stickystats.protocol import messages
from stickystats.protocol.messages import Refusal
from stickystats.protocol.policy import is_requester_refusal

RefusingSites = dict[tuple[str, str], frozenset[str]]  # By dataset and analyst.
# If sites refuse for several causes, the answer carries the first of these codes.
SITE_REFUSAL_CODES = ("data_drift", "snapshot_retired", "budget_exceeded", "site_policy")


def is_attempt_number_refused(refusal: Refusal) -> bool:
    """Return whether a site refused the attempt number alone, as happens after a rollback."""
    return refusal.code == messages.ABORTED or refusal == messages.REUSED_REFUSAL


def combine_refusals(refusals: dict[str, Refusal]) -> Refusal:
    causes = {
        site: refusal
        for site, refusal in sorted(refusals.items())
        if not is_attempt_number_refused(refusal)
    }
    if not causes:
        detail = "sites had already closed this attempt; send the request again"
        return Refusal("unavailable", detail, tuple(sorted(refusals)))
    if messages.REPLACED_ROSTER_REFUSAL in causes.values():
        # The gate closes once that site's view is logged.
        return Refusal("unavailable", messages.REPLACED_ROSTER_REFUSAL.detail, tuple(causes))
    codes = {refusal.code for refusal in causes.values()}
    code = next((code for code in SITE_REFUSAL_CODES if code in codes), "site_policy")
    details = [f"{site}: {refusal.detail}" for site, refusal in causes.items()]
    return Refusal(code, describe_sites(details), tuple(causes))


def create_refusal(attempt: Attempt, refusing_sites: RefusingSites) -> Refuse | CloseUnpublished:
    request = attempt.request
    if request.is_decided:
        return CloseUnpublished(request.release_id, request.attempt, {})
    if request.withdrawal:
        return Refuse(request.release_id, request.attempt, {}, request.withdrawal)
    refusal = combine_refusals(attempt.refusals)
    if refusal.code != "unavailable":
        refusing_sites[request.dataset, request.analyst] = frozenset(refusal.sites)
    return Refuse(request.release_id, request.attempt, {}, refusal, is_requester_refusal(refusal))
