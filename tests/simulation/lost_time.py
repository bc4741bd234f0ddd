"""When a site may ask its steward to account for lost time."""

from stickystats.protocol.state_format import decode_state
from stickystats.site.state.commands import RecordColdStart, decode_entry
from stickystats.site.state.model import SiteState
from stickystats.site.state.policy import UNACCOUNTED_TIME_REFUSAL


def may_have_lost_time(group):
    """Return whether the coordinator was rolled back, and most replicas of `group` rebooted."""
    payloads = (item.entry.payload for item in group.history.entries)
    return group.world.coordinator.rollback_count > 0 and any(
        isinstance(decode_entry(payload), RecordColdStart)
        for payload in payloads
        if isinstance(payload, bytes)
    )


def may_lost_time_refuse(group, dataset, refusal, submission):
    """Such a site also disallows pooled output."""
    if not may_have_lost_time(group):
        return False
    state = decode_state(group.history.entries[-1].state, SiteState)
    if UNACCOUNTED_TIME_REFUSAL.detail not in refusal.detail:
        return state.has_lost_time and bool(submission.queries[0].statistic.pooled)
    accounted_ms = group.world.models[dataset].sites[group.name].accounted_ms
    return state.datasets[dataset].has_unaccounted_time or submission.started_ms < accounted_ms
