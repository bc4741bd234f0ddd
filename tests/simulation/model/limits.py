"""Exemptions from the checks. `docs/guarantees.md` states the limit behind each."""

from math import inf


def has_outdated_ledger(model, name, attempt):
    """Until its restore, a site that was rolled back votes by the state of its backup."""
    return not model.sites[name].is_complete(attempt.started_ms)


def may_watch_other_source(model, name):
    """If no party holds the latest publication, the site checks its backup's source files."""
    return any(change.may_be_lost for change in model.sites[name].snapshot.changes)


def get_drift_start_ms(site, start_ms, has_one_source_host):
    """A report of drift holds until its host has checked again, which a later yes vote shows."""
    if not has_one_source_host and site.drift_report_ms < start_ms:
        return start_ms
    intervals_ms = site.yes_vote_intervals_ms
    return max((first_ms for first_ms, last_ms in intervals_ms if last_ms < start_ms), default=0)


def list_cheated_draws(model, name):
    """A cheating coordinator can make a site commit an undecided attempt or abort a decided one."""
    attempts = (item for item in model.attempts.values() if name in item.conflict_sites)
    return set().union(*(attempt.get_draws(name) for attempt in attempts))


def has_unrecorded_charges(model, name):
    """The site can then refuse a request that only another one's reservation keeps from fitting."""
    unrecorded_draws = model.sites[name].charged_draws - model.get_logged_draws(name)
    return not unrecorded_draws.isdisjoint(list_cheated_draws(model, name))


def is_withheld(model, release_id):
    """Such a release can stay without a document, as can one whose only reporter cheats."""
    return any(
        attempt.conflict_sites
        or (
            attempt.forging_sites
            and attempt.snapshots.keys()
            <= attempt.forging_sites | model.get_dropped_sites(attempt.roster)
        )
        for attempt in model.list_attempts(release_id)
    )


def _may_have_lost_commit(model, name, attempt):
    is_in_backup = attempt.commit_times_ms.get(name, inf) < model.sites[name].backup_ms
    return has_outdated_ledger(model, name, attempt) and not is_in_backup


def has_retired_lost_values(model, attempt):
    """A site cannot draw its lost values again once its steward has retired their snapshot."""
    return any(
        _may_have_lost_commit(model, name, attempt)
        and any(change.value for change in model.sites[name].is_retired[snapshot].changes)
        for name, snapshot in attempt.snapshots.items()
    )


def is_lost_by_both_sides(model, name, attempt):
    """A site's restore cannot get a decision that the coordinator has lost too."""
    is_lost_by_coordinator = any(
        attempt.number
        in rollback.lost_log.decisions.keys() - rollback.restored_log.decisions.keys()
        for rollback in model.rollbacks
    )
    return is_lost_by_coordinator and _may_have_lost_commit(model, name, attempt)


def list_draws_lost_by_both_sides(model, name):
    attempts = (item for item in model.attempts.values() if name in item.snapshots)
    return set().union(
        *(item.get_draws(name) for item in attempts if is_lost_by_both_sides(model, name, item))
    )


def is_accounted_by_steward(attempt, reporters, sites_with_lost_time):
    """`site account` covers what a site has lost with the coordinator, so nobody charges it."""
    return not sites_with_lost_time.isdisjoint(attempt.snapshots.keys() - reporters)


def may_name_payer(model, attempt, reporters, may_be_forged, payer):
    """A record without a signature counts if two sites or the roster's only site report it."""
    if may_be_forged and len(reporters) == 1:
        return list(reporters) == model.members
    analysts = {item.call.analyst for item in model.list_attempts(attempt.release_id)}
    return payer in analysts and (len(reporters) > 1 or list(reporters) == model.members)


def may_lack_network_snapshot(model, attempt):
    """Only a site can return its lost snapshot: not while it is absent, or has lost it too."""
    return any(
        name not in model.members or has_outdated_ledger(model, name, attempt)
        for name in attempt.snapshots
    )
