"""P6 and P7: a request ends without a document only for a cause, and for free unless decided."""

from tests.simulation.model import limits
from tests.simulation.scheduler import require


def check_withdrawal(model, request, refusal):
    """The log has given up the attempt of `request`. `refusal` is `None` if the request stays."""
    log, number, code = model.log, request.attempt, refusal and refusal.code
    require(number not in log.decisions, f"P2: the decided attempt {number} was refused: {code}")
    if refusal and refusal.is_charged:  # Only the sites that report a lost decision have paid.
        is_reported = request.release_id in log.recovered_ids
        require(is_reported, f"P4: the undecided attempt {number} has a cost")
    log.withdrawn_numbers.add(number)
    attempt = model.attempts.get(number)
    if code == "roster_changed":
        has_drop = model.get_dropped_sites(request.roster)
        require(has_drop, f"P4: attempt {number} got roster_changed without a drop")
        model.counters["request withdrawn by a drop"] += 1
    elif code == "cancelled":
        is_cancelled = (request.release_id, request.analyst) in log.cancelled_requests
        require(is_cancelled, f"P7: attempt {number} was cancelled by nobody")
    elif code == "unavailable" and request.release_id in log.interrupted_ids:
        log.interrupted_ids.remove(request.release_id)
        model.counters["request withdrawn by an epoch"] += 1
    elif number:
        model.counters["attempt aborted"] += 1
        require(attempt and attempt.no_sites, f"P2: attempt {number} was refused without a no")
        has_first_no = code != "unavailable" and attempt.no_sites - attempt.yes_times_ms.keys()
        has_cause = has_first_no or _may_have_lost_vote(model, attempt)
        require(has_cause, f"P2: attempt {number} got {code}, although no site could refuse it")
    else:
        require(code != "unavailable", "P4: a waiting request was withdrawn without an epoch")
    model.withdrawn_numbers.add(number)


def _may_have_lost_vote(model, attempt):
    return attempt.conflict_sites or any(
        limits.has_outdated_ledger(model, name, attempt) for name in attempt.no_sites
    )


def check_unpublished(model, request, dropped_sites, retry_snapshots):
    """The log has closed the open `request` as charged, without a document."""
    attempt = model.log.decisions.get(request.attempt)
    require(attempt, f"P4: the undecided attempt {request.attempt} was closed with a cost")
    if not dropped_sites:
        has_cause = request.release_id in model.log.interrupted_ids or (
            attempt.no_sites and _may_have_lost_vote(model, attempt)
        )
        require(has_cause, f"P2: the decided attempt {attempt.number} was closed without cause")
        model.counters["release unpublished after a rollback"] += 1
        return
    is_dropped = model.get_dropped_sites(attempt.roster).issuperset(dropped_sites)
    require(is_dropped, f"P2: attempt {attempt.number} names {dropped_sites} as dropped")
    model.counters["release unpublished at a drop"] += 1
    remaining = {
        name: item for name, item in attempt.snapshots.items() if name not in dropped_sites
    }
    if retry_snapshots is not None:
        is_free = remaining.items() <= retry_snapshots.items()
        require(is_free, f"P4: the request that replaces {attempt.number} has other snapshots")


def check_charged_refusal(model, submission):
    """An analyst has received a refusal with `is_charged`."""
    release_id = submission.admitted_id
    is_decided = any(
        attempt.was_decided or attempt.conflict_sites
        for attempt in model.attempts.values()
        if release_id in (attempt.release_id, None)
    )
    require(is_decided, "P4: a request that was never decided is reported as charged")
    model.counters[f"charged refusal: {submission.refusal.code}"] += 1


def check_abandoned_document(model, release_id):
    is_decided = any(attempt.release_id == release_id for attempt in model.log.decisions.values())
    if is_decided or release_id not in model.log.recovered_ids:
        check_document_is_impossible(model, release_id)


def check_document_is_impossible(model, release_id):
    """Every decision gets its document once its sites are connected, except for these limits."""
    has_cause = limits.is_withheld(model, release_id) or any(
        limits.has_retired_lost_values(model, attempt)
        or any(limits.is_lost_by_both_sides(model, name, attempt) for name in attempt.snapshots)
        for attempt in model.list_attempts(release_id)
    )
    numbers = [attempt.number for attempt in model.list_attempts(release_id)]
    require(has_cause, f"P2: the decided release of attempts {numbers} has no document")
    model.counters["decision without a document"] += 1


def list_missing_documents(model):
    """Return the release ids that are decided or were published, and that have no document."""
    decided_ids = {attempt.release_id: None for attempt in model.log.decisions.values()}
    return [key for key in decided_ids | model.documents if key not in model.log.releases]


def audit_documents(model):
    for release_id in list_missing_documents(model):
        check_document_is_impossible(model, release_id)
