"""Bugs that the simulator must find, each with the preset that exposes it most often."""

from hashlib import blake2s
from typing import NamedTuple
from unittest.mock import patch

from msgspec.structs import replace

from stickystats.consensus.election import Election
from stickystats.consensus.follower import Follower
from stickystats.consensus.leader import Leader
from stickystats.consensus.quorum import Quorum
from stickystats.consensus.raft import Raft
from stickystats.consensus.recovery import Recovery
from stickystats.consensus.replica import Replica
from stickystats.coordinator.api.parsing import BodyParser
from stickystats.coordinator.commit.driver import Driver
from stickystats.coordinator.commit.signatures import Signer
from stickystats.coordinator.recovery import cold_start, epoch
from stickystats.coordinator.recovery.positions import LogPositions
from stickystats.coordinator.recovery.repair import releases
from stickystats.coordinator.state import numbering
from stickystats.coordinator.state.accounting import ledger as coordinator_ledger
from stickystats.coordinator.state.accounting.payers import Payers
from stickystats.coordinator.state.admission import requests as admission
from stickystats.coordinator.state.admission.requests import Admission
from stickystats.coordinator.state.drops import supersession
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import CoordinatorState, Refused
from stickystats.coordinator.state.registry.datasets import Registry
from stickystats.protocol import seal
from stickystats.protocol.messages import Decision
from stickystats.query.schema.model import decode_schema, encode_schema
from stickystats.site.commit.jobs import DrawJob
from stickystats.site.commit.sources.drift import DriftConfirmation
from stickystats.site.commit.sources.store_copies import StoreCopies
from stickystats.site.state import ledger as site_ledger
from stickystats.site.state.audit import AuditTrail
from stickystats.site.state.ledger import Ledger
from stickystats.site.state.model import SiteState
from stickystats.site.state.recovery.doubts import Doubts
from stickystats.site.state.steward.administration import Administration
from tests.consensus import test_recovery_rules as consensus_bugs
from tests.simulation import groups
from tests.simulation.fixtures import WARD_SCHEMAS


class PlantedBug(NamedTuple):
    preset: str
    promise: str  # A pattern for the start of the violation's message.
    owner: object
    attribute: str
    replacement: object

    def plant(self):
        return patch.object(self.owner, self.attribute, self.replacement)


def refuse_before_abort_acknowledgements(self, attempts, event, advance=Driver._advance_batch):
    attempts = [attempt for attempt in attempts if attempt.phase != "closing"]
    advance(self, attempts, event)
    if event == "refused":
        advance(self, attempts, "aborted")


def refuse_blocked_request(self, request, try_reserve=Admission._try_reserve_request):
    if try_reserve(self, request):
        return True
    sites = self._archive.get_network(request.network_snapshot_id).record.sites
    raise Refused("budget_exceeded", "the budget is reserved", sites)


def check_total_against_charges_only(self, dataset, total):
    if total < dataset.charged:
        raise ValueError("the total is below the charges")


def reserve_quota_in_first_holder_only(
    self, request, demand, reserve=coordinator_ledger.Ledger.reserve
):
    reserve(self, request, demand._replace(quota=demand.unreserved))


def apply_submission_again(self, entry, apply_submission=CoordinatorMachine._apply_submission):
    self.state.sessions.pop(entry.origin, None)
    apply_submission(self, entry)


def sample_noise_per_attempt(values, job, noise_key, compute=groups.compute_noisy_values):
    return compute(values, job, blake2s(job.entry.attempt.to_bytes(8), key=noise_key).digest())


def skip_drift_check(self, watch, number):
    return False


def check_only_own_host(self, watch, number):
    probes = [probe for probe in watch.probes.values() if probe.host == self._local_host]
    return None if any(probe.ended_number < number for probe in probes) else False


def ignore_shares(batch_id, site_name, combined_share, create_cipher=seal._create_cipher):
    return create_cipher(batch_id, site_name, b"")


def ignore_batch_id(batch_id, key):
    return blake2s(b"", key=key)


def select_width_by_values(self, release, sign_values=seal.Sealer._sign_values):
    return sign_values(self, release) + bytes(release.values[0] % 2)


def record_first_refusal_only(self, call_id, site, votes, record=Driver._record_votes):
    record(self, call_id, site, replace(votes, refusals=dict(list(votes.refusals.items())[:1])))


def count_postponed_vote_as_yes(self, call_id, site, votes, record=Driver._record_votes):
    record(self, call_id, site, replace(votes, postponed=()))


def copy_charges_of(analyst, create_copies=releases.create_copies):
    def create_wrong_copies(*arguments):
        return (replace(item, decision=Decision(analyst)) for item in create_copies(*arguments))

    return create_wrong_copies


def withdraw_decided_requests(machine, only_new, continue_sweeps=epoch.continue_epoch_sweeps):
    names = epoch.list_opening_datasets(machine)
    for request in list(machine.state.requests.values()):
        if request.dataset in names and request.is_decided:
            machine.admission.aborts.withdraw_request(request, epoch.EPOCH_REFUSAL)
    continue_sweeps(machine, only_new=only_new)


def refuse_after_rollback(self, command, admit=Admission.admit):
    if self._state.rollback is not None and len(command.definitions) > 1:
        raise Refused("site_policy", "the coordinator was rolled back")
    return admit(self, command)


def parse_under_first_schema(
    self, caller, body, schema, pooling, parse=BodyParser._canonicalize_body
):
    first_schema = WARD_SCHEMAS[decode_schema(schema).dataset][0]
    return parse(self, caller, body, encode_schema(first_schema), pooling)


async def ignore_stewards_thresholds(self, network_id, parse_body):
    current = self._backend.machine.admission.mechanisms.get_current(network_id)
    return await parse_body(replace(current, max_colluding=0))


PLANTED_BUGS = {
    # The safety rules of the commit protocol.
    "budget_freed_before_abort": PlantedBug(
        "competition", "P[47]", Driver, "_advance_batch", refuse_before_abort_acknowledgements
    ),
    "second_refusal_of_batch_ignored": PlantedBug(
        "drift", "P6", Driver, "_record_votes", record_first_refusal_only
    ),
    "postponed_vote_counted": PlantedBug(
        "competition", "P6", Driver, "_record_votes", count_postponed_vote_as_yes
    ),
    "blocked_request_refused": PlantedBug(
        "competition", "P4", Admission, "_try_reserve_request", refuse_blocked_request
    ),
    "abort_after_commit": PlantedBug(
        "conflicts",
        "P4",
        site_ledger,
        "ATTEMPT_TRANSITIONS",
        site_ledger.ATTEMPT_TRANSITIONS | {"committed": {"abort": "aborted"}},
    ),
    "attempt_not_superseded": PlantedBug(
        "rosters", "P7", Admission, "supersede", lambda self, dataset_name: None
    ),
    "vote_not_inherited": PlantedBug(
        "rosters", "P[248]", Ledger, "inherits_vote", lambda self, dataset, entry: False
    ),
    "total_below_reservations": PlantedBug(
        "budgets", "P4", Administration, "_check_total", check_total_against_charges_only
    ),
    "quota_reserved_once": PlantedBug(
        "quotas",
        "P4",
        coordinator_ledger.Ledger,
        "reserve",
        reserve_quota_in_first_holder_only,
    ),
    # The rules of roster changes and rollbacks.
    "successor_gains_site": PlantedBug(
        "replacements", "P4", Registry, "create_transitional_rosters", lambda *arguments: {}
    ),
    "dropped_site_not_settled": PlantedBug(
        "drops", "P[48]", supersession, "add_unsettled_attempt", lambda *arguments, **options: None
    ),
    "lost_attempt_stays_reserved": PlantedBug(
        "coordinator_twice_pooled_drops",
        "P4: .*budget_exceeded",
        Doubts,
        "start_epoch",
        lambda *arguments: None,
    ),
    "attempt_numbers_not_skipped": PlantedBug(
        "incarnations", "P[47]", numbering, "get_max_reported_attempt", lambda time_ms: 0
    ),
    "repair_charges_no_quota": PlantedBug(
        "coordinator_rollback", "P4: .* was charged", releases, "create_copies", copy_charges_of("")
    ),
    "repair_charges_another_analyst": PlantedBug(
        "coordinator_rollback",
        "P4: .* was charged",
        releases,
        "create_copies",
        copy_charges_of("ana"),
    ),
    "documents_not_recovered": PlantedBug(
        "coordinator_rollback",
        "P2: the lost",
        releases.ReleaseCopier,
        "_check_document",
        lambda *arguments: b"",
    ),
    "later_decision_pays": PlantedBug(
        "protocol", "P4: .* was charged", Payers, "list_earlier_payers", lambda self, request: ()
    ),
    "attempt_started_in_cold_start": PlantedBug(
        "reboots",
        "P4: an attempt started",
        cold_start,
        "record_cold_start",
        lambda *arguments: None,
    ),
    "dataset_opened_before_epoch": PlantedBug(
        "coordinator_overrides",
        "P4: the withdrawn",
        CoordinatorState,
        "is_site_recovered",
        lambda *arguments: True,
    ),
    "lost_position_ignored": PlantedBug(
        "coordinator_rollback", "P[248]", LogPositions, "reveals_rollback", lambda *arguments: False
    ),
    "fence_ignored": PlantedBug(
        "coordinator_overrides", "P8: .* obeyed", SiteState, "is_fenced", lambda *arguments: False
    ),
    "forged_position_accepted": PlantedBug(
        "forgeries", "P7: epoch", Signer, "is_position_authentic", lambda *arguments: True
    ),
    "forged_decision_accepted": PlantedBug(
        "forgeries",
        "P6: .* counts as decided",
        Signer,
        "is_decision_authentic",
        lambda *arguments: True,
    ),
    "epoch_aborts_decided_attempt": PlantedBug(
        "coordinator_overrides",
        "P2: an epoch aborted",
        epoch,
        "continue_epoch_sweeps",
        withdraw_decided_requests,
    ),
    "drop_not_held": PlantedBug(
        "pooled_drops",
        "P2: a drop refused",
        supersession.Supersession,
        "list_holding_requests",
        lambda *arguments: [],
    ),
    "request_refused_after_rollback": PlantedBug(
        "coordinator_restores", "P4: .* without cause", Admission, "admit", refuse_after_rollback
    ),
    # The API's parser.
    "restrictions_omitted": PlantedBug(
        "schemas", "P[34]", admission, "assign_restrictions", lambda *arguments: ()
    ),
    "new_column_rejected": PlantedBug(
        "datasets", "P4", BodyParser, "_canonicalize_body", parse_under_first_schema
    ),
    "threshold_not_parsed": PlantedBug(
        "pooled_policies", "P7", BodyParser, "_select_mechanism", ignore_stewards_thresholds
    ),
    # The safety rules of replication.
    "recovering_replica_counted": PlantedBug(
        "stale_leader", "P2", Quorum, "get_index", consensus_bugs.count_every_replica
    ),
    "match_indexes_merged": PlantedBug(
        "stale_leader", "P2", Leader, "record_match", consensus_bugs.merge_match_indexes
    ),
    "vote_nonce_not_stored": PlantedBug(
        "elections", "P2", Election, "can_vote_for", consensus_bugs.ignore_vote_nonce
    ),
    "vote_nonce_not_echoed": PlantedBug(
        "elections", "P2", Election, "receive_vote_grant", consensus_bugs.ignore_echoed_nonce
    ),
    "vote_counted_before_witness": PlantedBug(
        "syncs", "P2", Raft, "is_vote_durable", lambda self: True
    ),
    "append_counted_before_witness": PlantedBug(
        "syncs", "P2", Follower, "send_acknowledgement", consensus_bugs.acknowledge_before_sync
    ),
    "own_append_counted_before_witness": PlantedBug(
        "syncs", "P2", Leader, "advance_commit", consensus_bugs.commit_before_sync
    ),
    "witness_not_updated": PlantedBug(
        "disks", "P2", Replica, "write_witness", consensus_bugs.write_witness_at_boot_only
    ),
    # The rules of pooled output.
    "pooled_draw_unmasked": PlantedBug(
        "pooled_policies",
        "P3",
        DrawJob,
        "mask_draw",
        lambda self, draw_id, item, values: values * item.words_per_value,
    ),
    "pooled_policy_not_checked": PlantedBug(
        "pooled_policies", "P8", site_ledger, "check_pooled_output", lambda *arguments: None
    ),
    # Other mistakes.
    "old_disk_trusted": PlantedBug(
        "stale_leader", "P2", Recovery, "is_disk_current", lambda self, witness: bool(witness)
    ),
    "trusted_before_nonce": PlantedBug(
        "stale_leader", "P2", Replica, "has_caught_up", consensus_bugs.trust_once_matched
    ),
    "seal_key_without_shares": PlantedBug("protocol", "P1", seal, "_create_cipher", ignore_shares),
    "shares_reused_across_releases": PlantedBug("protocol", "P1", seal, "blake2s", ignore_batch_id),
    "reply_width_depends_on_values": PlantedBug(
        "protocol", "P3", seal.Sealer, "_sign_values", select_width_by_values
    ),
    "noise_keyed_by_attempt": PlantedBug(
        "protocol", "P3", groups, "compute_noisy_values", sample_noise_per_attempt
    ),
    "refund_skipped": PlantedBug(
        "competition", "P[47]", Ledger, "refund_draws", lambda self, dataset, draws: 0
    ),
    "admission_applied_twice": PlantedBug(
        "duplicates", "P4", CoordinatorMachine, "_apply_submission", apply_submission_again
    ),
    "drift_ignored": PlantedBug("drift", "P5", DriftConfirmation, "_find_drift", skip_drift_check),
    "source_host_not_asked": PlantedBug(
        "hidden_drift", "P5", DriftConfirmation, "_find_drift", check_only_own_host
    ),
    "store_assumed_present": PlantedBug(
        "stores", "P2", StoreCopies, "list_intact_keys", StoreCopies._list_bound_keys
    ),
    "rollback_ignored": PlantedBug(
        "rollback", "P[48]", AuditTrail, "is_missing", lambda self, position: False
    ),
}
