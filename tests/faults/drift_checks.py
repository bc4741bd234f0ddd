"""The checks of a record that concern changed source files.

A drift's value names the replica on whose machine the file changed. It is empty if all see it.
"""

from collections.abc import Iterator

from stickystats.site.state.policy import STORE_LOST_REFUSAL
from tests.faults.history import History, Release, is_rejected
from tests.faults.record import Action, Call

BACKGROUND_CHECK_INTERVAL_S = 1.0  # As docs/steward.md states it.
WRITE_DURATION_S = 0.5  # A drift's interval excludes the writes that begin and end it.
# These leave a replica running and reachable.
_HARMLESS_FAULTS = ("damage_stores",)


def check_drift_refuses_new_releases(history: History) -> Iterator[str]:
    for drift in history.get_actions("drift"):
        for release in history.releases.values():
            if not drift.start_s < release.first_seen_s < drift.end_s:
                continue
            if drift.site in release.snapshots and not _is_requested_before(
                history, release, drift
            ):
                yield f"release {release.id} was requested and published during {drift}"


def _is_requested_before(history: History, release: Release, drift: Action) -> bool:
    """A POST of the same statistics does not count if it was refused, or got another release."""
    return any(
        call.start_s <= drift.start_s
        and not (is_rejected(call) and call.end_s < drift.start_s)
        and (call.release_id == release.id or call.release_id not in history.releases)
        for call in history.posts[release.statistic_ids]
    )


def list_possible_drifts(history: History, site: str, start_s: float, call: Call) -> list[Action]:
    """Return the actions since `start_s` for which `site` can have refused `call` for drift."""
    is_store_lost = STORE_LOST_REFUSAL.detail in call.fields.get("detail", "")
    return [
        action
        for kind in ("drift", "drift_recovery", *["store_loss"] * is_store_lost)
        for action in history.actions[kind, site]
        if action.start_s - WRITE_DURATION_S < call.end_s
        and start_s < _get_drift_end_s(history, action) + WRITE_DURATION_S
    ]


def _get_drift_end_s(history: History, action: Action) -> float:
    """Only a source's one holder can see that it is restored, so its fault extends the drift."""
    end_s = action.end_s
    for fault in history.faults if action.kind == "drift" else ():
        is_holder_down = action.value in fault.nodes and fault.kind not in _HARMLESS_FAULTS
        if (
            is_holder_down
            and fault.has_own_hosts
            and fault.start_s < end_s + BACKGROUND_CHECK_INTERVAL_S
        ):
            end_s = max(end_s, fault.end_s)
    return end_s
