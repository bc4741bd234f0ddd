"""When an analyst may read a refusal that concerns only another analyst's equal request."""

from math import inf

from tests.faults.analysts import ADMINISTRATOR
from tests.faults.history import History
from tests.faults.record import Call


def list_redacted_posts(history: History, call: Call, posts: list[Call]) -> list[Call]:
    """Return the other analysts' `posts` that can have been refused since the reader's own."""
    if call.analyst == ADMINISTRATOR:  # An administrator reads the cause.
        return []
    own_start_times_s = [
        post.start_s
        for post in posts
        if post is call
        or (
            (post.analyst, post.release_id, post.status) == (call.analyst, call.release_id, 202)
            and post.end_s <= call.start_s
        )
    ]
    return [
        post
        for post in posts
        if post.analyst != call.analyst
        and post.status in (0, 202, 409, 503)
        and post.start_s <= call.end_s
        and _get_ending_s(history, post) >= max(own_start_times_s, default=0)
    ]


def is_sender_refused(history: History, post: Call, call: Call) -> bool:
    """Return whether a site blocked the sender, or required a purpose, while `post` was open."""
    end_s = min(call.end_s, _get_ending_s(history, post))
    return any(
        policy in ("purpose", f"block={post.analyst}")
        for site in history.site_samples
        for policy in history.get_possible_values("policy", site, post.start_s, end_s)
    )


def _get_ending_s(history: History, post: Call) -> float:
    """Return when a response first showed that the request of `post` had ended."""
    if post.status == 409:
        return post.end_s
    polls = (x for x in history.calls_by_release.get(post.release_id, ()) if x.method == "GET")
    times_s = (x.end_s for x in polls if x.start_s >= post.end_s and x.status in (200, 409))
    return min(times_s, default=inf)
