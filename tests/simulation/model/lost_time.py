"""When a site may ask its steward to account for lost time."""

from itertools import pairwise

from stickystats.protocol.state_format import decode_state
from stickystats.site.state.commands import (
    CheckCoordinator,
    RecordColdStart,
    RecordRestore,
    Resume,
    decode_entry,
)
from stickystats.site.state.model import SiteState
from stickystats.site.state.policy import UNACCOUNTED_TIME_REFUSAL


def count_permitted_accounts(group):
    """Permit one per rollback of the coordinator that `group` learned of while unchecked."""
    account_count, is_unchecked, rollback_id = 0, False, b""
    for previous, item in pairwise(group.history.entries):
        entry = isinstance(item.entry.payload, bytes) and decode_entry(item.entry.payload)
        is_unchecked |= isinstance(entry, RecordColdStart | RecordRestore)
        is_unchecked |= isinstance(getattr(entry, "command", None), Resume)
        if isinstance(entry, CheckCoordinator):
            if entry.rollback_id != rollback_id:
                needs_restore = decode_state(previous.state, SiteState).missing_position is not None
                account_count += is_unchecked or needs_restore
            is_unchecked, rollback_id = is_unchecked and not entry.is_final, entry.rollback_id
    coordinator = group.world.coordinator
    return min(account_count, coordinator.rollback_count + coordinator.repeated_override_count)


def count_accounts(group, dataset):
    """Count the entries of the group's current log that ended unaccounted time of `dataset`."""
    states = (decode_state(item.state, SiteState) for item in group.history.entries)
    flags = (_is_unaccounted(state, dataset) for state in states)
    return sum(previous and not current for previous, current in pairwise(flags))


def _is_unaccounted(state, dataset):
    return dataset in state.datasets and state.datasets[dataset].has_unaccounted_time


def has_unaccounted_time(group, dataset):
    """Read the state after the last committed entry."""
    return _is_unaccounted(decode_state(group.history.entries[-1].state, SiteState), dataset)


def has_justified_lost_time(group):
    if not count_permitted_accounts(group):
        return False
    return decode_state(group.history.entries[-1].state, SiteState).has_lost_time


def may_lost_time_refuse(group, model, refusal, submission):
    """Such a site also disallows pooled output, until its steward sets that policy again.

    The coordinator's copy of that policy outlives a later rollback of the site.
    """
    if not (group.had_lost_time or count_permitted_accounts(group)):
        return False
    is_unaccounted = has_unaccounted_time(group, model.name)
    site, start_ms = model.sites[group.name], submission.started_ms
    if UNACCOUNTED_TIME_REFUSAL.detail in refusal.detail:
        return is_unaccounted or start_ms < site.accounted_ms
    is_pooled_refusal = bool(submission.queries[0].statistic.pooled) and "pooled" in refusal.detail
    is_set_again = not is_unaccounted and site.pooled.is_changed_between(
        site.accounted_ms, start_ms
    )
    return is_pooled_refusal and not is_set_again
