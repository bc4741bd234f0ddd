"""The checks of a record that concern decided releases which were closed without a document."""

from collections.abc import Iterator

from tests.faults.history import History, Release, is_charged
from tests.faults.record import Call

_REQUEST_FIELDS = {"dataset", "snapshot", "output", "statistics", "define", "code_sets"}


def iterate_posts_without_rows(history: History) -> Iterator[Call]:
    """Yield those that were open on a snapshot that was retired for its loss."""
    for loss in history.get_actions("store_loss"):
        retirements = history.actions["retire", loss.site]
        retired = {action.value for action in retirements if action.start_s < loss.end_s}
        for post in history.iterate_interrupted_posts(loss):
            if not retired.isdisjoint(history.get_possible_snapshots(post, loss.site, loss.end_s)):
                yield post


def check_decisions_are_final(history: History) -> Iterator[str]:
    """A release that an answer calls charged is never pending or free again, and is published.

    Every site connects before a record ends. Only a rollback of the coordinator or the loss of a
    site's rows can leave a decided release without a document.
    """
    undocumented_posts = [*iterate_posts_without_rows(history), *history.list_rolled_back_posts()]
    undocumented_ids = {history.request_ids[post.request_number] for post in undocumented_posts}
    for call in filter(is_charged, history.calls):
        posts = history.get_posts(call)
        if posts and history.request_ids[posts[0].request_number] in undocumented_ids:
            continue
        if not _list_own_releases(history, call):
            yield f"the release never got its document: {call}"
        for later in history.calls_by_release.get(call.release_id, ()):
            is_undecided = later.status in (202, 404, 409) and not is_charged(later)
            is_same_decision = not history.may_be_rolled_back(call.start_s, later.end_s)
            if is_undecided and later.start_s > call.end_s and is_same_decision:
                yield f"the release was charged at {call.end_s}, but then: {later}"


def check_retries_keep_snapshots(history: History) -> Iterator[str]:
    """The `request` of a charged refusal pins the same snapshots of the sites that stayed."""
    for call in history.calls:
        if (request := call.fields.get("request")) is None:
            continue
        if not is_charged(call) or request.keys() - _REQUEST_FIELDS or "snapshot" not in request:
            yield f"unexpected request in {call}"
        elif retry := history.pinnable_releases.get(request["snapshot"]):
            originals = _list_own_releases(history, call)
            if originals and not any(_has_same_snapshots(retry, item) for item in originals):
                yield f"the request pins {retry.snapshots}: {call}"


def _list_own_releases(history: History, call: Call) -> list[Release]:
    """The refusal of a POST has no id, so return each release that it can concern."""
    if call.release_id is not None:
        return list(filter(None, [history.releases.get(call.release_id)]))
    return [
        release
        for release in history.releases.values()
        if release.statistic_ids == history.request_ids[call.request_number]
        and release.snapshots.keys() >= set(call.fields.get("sites", ()))
    ]


def _has_same_snapshots(first: Release, second: Release) -> bool:
    common_sites = first.snapshots.keys() & second.snapshots.keys()
    return all(first.snapshots[site] == second.snapshots[site] for site in common_sites)
