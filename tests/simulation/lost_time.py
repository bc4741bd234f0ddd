"""When a site may ask its steward to account for lost time."""

from stickystats.protocol.state_format import decode_state
from stickystats.site.state.commands import CheckCoordinator, RecordColdStart, decode_entry
from stickystats.site.state.model import SiteState
from stickystats.site.state.policy import UNACCOUNTED_TIME_REFUSAL


def count_permitted_accounts(group):
    """Permit one per rollback of the coordinator that `group` learned of during a cold start."""
    account_count, is_cold_start, rollback_id = 0, False, b""
    payloads = (item.entry.payload for item in group.history.entries)
    for entry in (decode_entry(payload) for payload in payloads if isinstance(payload, bytes)):
        is_cold_start |= isinstance(entry, RecordColdStart)
        if isinstance(entry, CheckCoordinator):
            account_count += is_cold_start and entry.rollback_id != rollback_id
            is_cold_start, rollback_id = is_cold_start and not entry.is_final, entry.rollback_id
    return min(account_count, group.world.coordinator.rollback_count)


def has_unaccounted_time(group, dataset):
    """Read the state after the last committed entry."""
    state = decode_state(group.history.entries[-1].state, SiteState)
    return dataset in state.datasets and state.datasets[dataset].has_unaccounted_time


def may_lost_time_refuse(group, dataset, refusal, submission):
    """Such a site also disallows pooled output, until its steward sets that policy again."""
    if not count_permitted_accounts(group):
        return False
    is_unaccounted = has_unaccounted_time(group, dataset)
    site, start_ms = group.world.models[dataset].sites[group.name], submission.started_ms
    if UNACCOUNTED_TIME_REFUSAL.detail in refusal.detail:
        return is_unaccounted or start_ms < site.accounted_ms
    is_pooled_refusal = bool(submission.queries[0].statistic.pooled) and "pooled" in refusal.detail
    is_set_again = not is_unaccounted and site.pooled.is_changed_between(
        site.accounted_ms, start_ms
    )
    return is_pooled_refusal and not is_set_again
