"""The checks of a record that concern changed source files.

A drift's value names the replica on whose machine the file changed. It is empty if all see it.
"""

from collections.abc import Iterator

from tests.faults.history import History
from tests.faults.record import Action

BACKGROUND_CHECK_INTERVAL_S = 1.0  # As docs/steward.md states it.
WRITE_DURATION_S = 0.5  # A drift's interval excludes the writes that begin and end it.
# These leave a replica running and reachable.
_HARMLESS_FAULTS = ("damage_stores",)


def check_drift_refuses_new_releases(history: History) -> Iterator[str]:
    for drift in history.get_actions("drift"):
        for release in history.releases.values():
            if not drift.start_s < release.first_seen_s < drift.end_s:
                continue
            first_post_s = history.get_first_post_s(release.statistic_ids)
            if drift.start_s < first_post_s and drift.site in release.snapshots:
                yield f"release {release.id} was requested and published during {drift}"


def list_possible_drifts(history: History, site: str, start_s: float, end_s: float) -> list[Action]:
    """Return the actions for which `site` can have refused with `data_drift` in an interval."""
    return [
        action
        for action in history.actions["drift", site] + history.actions["store_loss", site]
        if action.start_s - WRITE_DURATION_S < end_s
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
