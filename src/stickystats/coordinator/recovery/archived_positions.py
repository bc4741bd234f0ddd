"""Records the prefix of each site's audit trail that a repair need not read.

A *sample* has the last attempt number, and the logged position of each site whose history this log
has. Every commit before such a position is of an attempt up to that number. Once all of those have
ended, the archive has each one's document or charges, and the positions become `archived_position`.

A site can return with a commit that the others have before their positions. The repair then finds
a number up to `last_archived_attempt`, and reads every trail from its start.
"""

from stickystats.coordinator.state.model import CoordinatorState, PositionSample


def advance_archived_positions(state: CoordinatorState) -> None:
    if (sample := state.position_sample) is not None:
        # With this interval, the work per log entry is constant.
        if state.log_sequence - sample.log_sequence < len(state.sites) + len(state.requests):
            return
        sample.log_sequence = state.log_sequence
        if _has_open_attempt(state, sample.last_attempt):
            return
    sites = {name: site for name, site in state.sites.items() if _has_site_history(state, name)}
    if sample is not None:
        state.last_archived_attempt = sample.last_attempt
        for name in sample.positions.keys() & sites.keys():
            sites[name].archived_position = sample.positions[name]
    positions = {name: site.position for name, site in sites.items() if site.position}
    state.position_sample = PositionSample(state.log_sequence, state.last_attempt, positions)


def _has_open_attempt(state: CoordinatorState, last_attempt: int) -> bool:
    return any(0 < request.attempt <= last_attempt for request in state.requests.values())


def _has_site_history(state: CoordinatorState, name: str) -> bool:
    """Return whether each commit of the site is in the archive, or belongs to an open request."""
    site = state.sites[name]
    is_awaited = state.needs_report(name) or state.needs_repair(name) or name in state.awaited_sites
    return bool(site.authority) and not is_awaited
