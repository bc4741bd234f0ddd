"""The checks of a record that concern changed source files.

A drift's value names the replica on whose machine the file changed. It is empty if all see it.
"""

from collections.abc import Iterator

from stickystats.site.state.policy import DRIFT_REFUSAL, STORE_LOST_REFUSAL
from tests.faults.history import History, Release, is_rejected
from tests.faults.record import Action, Call, Fault

BACKGROUND_CHECK_INTERVAL_S = DOWN_TIMEOUT_S = 1.0  # As docs/drift.md states them.
WRITE_DURATION_S = 0.5  # A drift's interval excludes the writes that begin and end it.
# These leave a replica running and reachable.
_HARMLESS_FAULTS = ("damage_stores",)


def check_drift_refuses_new_releases(history: History) -> Iterator[str]:
    for drift in history.get_actions("drift"):
        for release in history.releases.values():
            if not drift.start_s < release.first_seen_s < drift.end_s:
                continue
            if drift.site not in release.snapshots:
                continue
            request_s = _get_first_request_s(history, release, drift)
            if request_s > drift.start_s and not _may_skip_holder(
                history, drift, request_s, release
            ):
                yield f"release {release.id} was requested and published during {drift}"


def _get_first_request_s(history: History, release: Release, drift: Action) -> float:
    """A POST of the same statistics does not count if it was refused, or got another release."""
    start_times_s = (
        call.start_s
        for call in history.posts[release.statistic_ids]
        if not (is_rejected(call) and call.end_s < drift.start_s)
        and (call.release_id == release.id or call.release_id not in history.releases)
    )
    return min(start_times_s, default=release.first_seen_s)


def _may_skip_holder(history: History, drift: Action, request_s: float, release: Release) -> bool:
    """The holder must be down during the request, and no refusal may have shown the drift."""
    sites = (sample.sites.get(drift.site, {}) for sample in history.coordinator_samples)
    if all((site.get("policy") or {}).get("requires_source", True) for site in sites):
        return False
    faults = _list_holder_faults(history, drift)
    is_down = any(
        fault.start_s < release.first_seen_s
        and request_s < fault.end_s
        # The site may not have called the holder between two faults.
        and earlier.start_s + DOWN_TIMEOUT_S < release.first_seen_s
        and fault.start_s < earlier.end_s + BACKGROUND_CHECK_INTERVAL_S
        for fault in faults
        for earlier in faults
    )
    return is_down and not any(
        call.method == "POST"
        and DRIFT_REFUSAL.detail in call.fields.get("detail", "")
        and drift.site in call.fields["sites"]
        and drift.start_s < call.start_s
        and call.end_s < request_s
        for call in history.calls
    )


def _list_holder_faults(history: History, drift: Action) -> list[Fault]:
    return [
        fault
        for fault in history.faults
        if drift.value in fault.nodes and fault.has_own_hosts and fault.kind not in _HARMLESS_FAULTS
    ]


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
    for fault in _list_holder_faults(history, action) if action.kind == "drift" else ():
        if fault.start_s < end_s + BACKGROUND_CHECK_INTERVAL_S:
            end_s = max(end_s, fault.end_s)
    return end_s
