"""The checks of a record that concern `DELETE /v1/releases/ID`."""

from collections.abc import Iterator

from tests.faults.analysts import ADMINISTRATOR, REVOKED_ANALYST
from tests.faults.history import History, is_rejected
from tests.faults.record import Action, Call, Cancellation


def check_cancellations_take_effect(history: History) -> Iterator[str]:
    """After a 204, the key is free, and only another request can publish the release."""
    for cancellation in history.cancellations:
        post, release = history.get_cancelled_post(cancellation), None
        if history.may_be_rolled_back(post.start_s, cancellation.end_s):
            continue
        if cancellation.status == 204:
            release = history.releases.get(cancellation.release_id)
            for call in history.calls:
                is_reuse = call.idempotency_key == post.idempotency_key and call is not post
                if is_reuse and call.fields.get("code") == "idempotency_conflict":
                    yield f"{cancellation} did not free the key of {call}"
        elif cancellation.code == "already_decided":
            for call in history.calls_by_release[cancellation.release_id]:
                if call.is_final and call.fields.get("code") == "cancelled":
                    yield f"{cancellation} found a decided release, but: {call}"
        elif cancellation.status not in (0, 429, 503):
            yield f"unexpected response: {cancellation}"
        if release and all(x is post or is_rejected(x) for x in history.get_posts(post)):
            yield f"release {release.id} is published after {cancellation}"


def has_cancellation(history: History, call: Call, posts: list[Call]) -> bool:
    """Return whether a `DELETE` can have caused the `cancelled` refusal of `call`."""
    numbers = {post.request_number for post in posts}
    return any(
        item.request_number in numbers and item.start_s < call.end_s
        for item in history.cancellations
        if item.analyst in (ADMINISTRATOR, call.analyst)
        or (call.method == "GET" and not _is_shared(history, item, call))
    )


def has_revocation(history: History, call: Call, posts: list[Call]) -> bool:
    """Return whether a revoked token can have caused the `cancelled` refusal of `call`."""
    return any(
        history.may_be_open(post, action.start_s, (action if action.is_confirmed else call).end_s)
        for action in history.actions["token", REVOKED_ANALYST]
        if action.value == "delete" and action.start_s < call.end_s
        if call.analyst == REVOKED_ANALYST
        or (call.method == "GET" and not _is_shared(history, action, call))
        for post in posts
        if post.analyst == REVOKED_ANALYST and post.start_s < call.end_s
    )


def _is_shared(history: History, cancellation: Cancellation | Action, read: Call) -> bool:
    """Return whether the reader's own request was pending, so that the release had to continue."""
    return not history.may_be_rolled_back(cancellation.start_s, read.end_s) and any(
        (post.method, post.analyst, post.status) == ("POST", read.analyst, 202)
        and post.end_s < read.start_s
        for post in history.calls_by_release[read.release_id]
    )
