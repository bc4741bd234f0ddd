"""What a rollback of the coordinator can lose, and what its recovery must restore."""

from math import inf

from tests.simulation.model import charges, limits
from tests.simulation.model.state import Rollback
from tests.simulation.scheduler import require


def roll_back_log(model, backup, backup_ms):
    model.end_active_roster()
    model.rollbacks.append(Rollback(backup_ms, model.now_ms, backup, model.log))
    model.log = backup.copy()
    for site in model.sites.values():
        site.reported_ms = inf
        record_double_rollback(model, site)


def record_double_rollback(model, site):
    """Mark the steward's changes that neither side holds any longer."""
    if not (model.rollbacks and site.is_rolled_back):
        return
    site.has_double_rollback = True
    backup_ms = min(rollback.backup_ms for rollback in model.rollbacks)
    rollback_ms = model.rollbacks[-1].rollback_ms
    if site.restored_ms < rollback_ms:
        return
    for change in (item for setting in site.list_settings() for item in setting.changes):
        if (
            change.submitted_ms <= min(site.rollback_ms, rollback_ms)
            and change.applied_ms >= site.backup_ms
            and change.acknowledged_ms >= backup_ms
        ):
            change.applied_ms, change.acknowledged_ms, change.may_be_lost = inf, inf, True


def may_be_lost(model, submission):
    return submission.rollback_count != len(model.rollbacks)


def list_known_values(model, site, setting, start_ms):
    """Return the values of `setting` that `site` or the coordinator has had since `start_ms`.

    A rolled-back coordinator has its backup's, until the site has reported to the new epoch.
    """
    values = setting.get_possible_values(start_ms, "acknowledged_ms")
    if start_ms < site.reported_ms:
        for rollback in model.rollbacks:
            values += setting.list_values_at(rollback.backup_ms)
    return values


def list_lost_draws(model, name):
    payers = (key for rollback in model.rollbacks for key in rollback.lost_log.payers)
    return {draw for site, draw in payers if site == name}


def is_network_snapshot_lost(model, network_snapshot_id):
    return any(
        network_snapshot_id not in rollback.restored_log.network_snapshot_ids
        for rollback in model.rollbacks
    )


def may_lack_schema(model, submission, version):
    is_lost = any(rollback.restored_log.schema_version < version for rollback in model.rollbacks)
    return is_lost and (submission.schema_version < version or may_be_lost(model, submission))


def record_copy(model, copy, is_closed):
    """The log has a `CopiedDecision` from the sites of `copy.snapshots`."""
    record, attempt = copy.decision, model.attempts[copy.decision.attempt]
    for name in copy.snapshots:
        is_charged = attempt.get_draws(name) <= model.sites[name].charge_times_ms.keys()
        require(is_charged, f"P4: a repair charges {name} for attempt {attempt.number} alone")
    may_be_forged = attempt.forging_sites.issuperset(copy.snapshots)
    if record.decision_number:
        is_authentic = record.sort_key in attempt.sort_keys and record.payer == attempt.call.analyst
        require(record.payer, f"P4: the repair of attempt {attempt.number} charges no quota")
        require(is_authentic, f"P4: no log decided attempt {attempt.number} for {record.payer}")
    else:
        is_unsigned = may_be_forged or limits.is_withheld(model, attempt.release_id)
        require(is_unsigned, f"P4: the repair has lost the record of attempt {attempt.number}")
        if record.payer:
            is_accepted = limits.may_name_payer(
                model, attempt, copy.snapshots, may_be_forged, record.payer
            )
            require(is_accepted, f"P4: no log decided attempt {attempt.number} for {record.payer}")
    model.counters["decision copied"] += 1
    model.log.recovered_ids.add(attempt.release_id)
    if is_closed:
        model.log.copies.append(copy)
    else:
        _charge_reporters(model, copy)


def apply_copies(model, find_network, lost_time_epochs):
    """Before the gate opens, each record that was reported is applied in its first order."""
    copies, model.log.copies = model.log.copies, []
    for copy in sorted(copies, key=lambda item: (not item.decision.payer, item.decision.sort_key)):
        attempt = model.attempts[copy.decision.attempt]
        epoch = copy.decision.epoch
        sites = {name for name, lost_epoch in lost_time_epochs.items() if lost_epoch > epoch}
        is_accounted = limits.is_accounted_by_steward(attempt, copy.snapshots, sites)
        is_late = epoch < model.log.open_epoch  # It was first reported after the gate had opened.
        if is_accounted or is_late or not copy.decision.decision_number:
            _charge_reporters(model, copy)
        elif find_network(copy.network_snapshot_id):
            charges.apply_decision(model, attempt)
        else:
            has_cause = limits.may_lack_network_snapshot(model, attempt)
            require(has_cause, f"P8: the repair lacks the snapshots of attempt {attempt.number}")
            _charge_reporters(model, copy)


def _charge_reporters(model, copy):
    log, attempt = model.log, model.attempts[copy.decision.attempt]
    model.counters["record charged to its reporters"] += 1
    for name in copy.snapshots:
        log.reported_commits.add((name, attempt.release_id))
        for draw in attempt.get_draws(name):
            log.payers.setdefault((name, draw), copy.decision.payer or None)
    if all((name, attempt.release_id) in log.reported_commits for name in attempt.snapshots):
        log.decisions.setdefault(attempt.number, attempt)
