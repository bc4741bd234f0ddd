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
from stickystats.coordinator.commit import history
from stickystats.coordinator.commit.coordinator import Coordinator
from stickystats.coordinator.commit.driver import Driver
from stickystats.coordinator.commit.signatures import Signer
from stickystats.coordinator.recovery import cold_start, epoch
from stickystats.coordinator.recovery import decisions as lost_decisions
from stickystats.coordinator.recovery import machine as recovery_machine
from stickystats.coordinator.recovery.documents import DocumentCollector
from stickystats.coordinator.recovery.positions import LogPositions
from stickystats.coordinator.recovery.repair import releases
from stickystats.coordinator.state import numbering
from stickystats.coordinator.state.accounting import ledger as coordinator_ledger
from stickystats.coordinator.state.admission import requests as admission
from stickystats.coordinator.state.admission.decisions import Decisions
from stickystats.coordinator.state.admission.drops import Drops
from stickystats.coordinator.state.admission.requests import Admission
from stickystats.coordinator.state.admission.unpublished import UnpublishedReleases
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import CoordinatorState, Refused
from stickystats.protocol import seal
from stickystats.protocol.messages import AttemptOutcome, DecisionRecord, Refusal
from stickystats.query.schema.model import decode_schema, encode_schema
from stickystats.site.commit.jobs import DrawJob
from stickystats.site.commit.sources.drift import DriftConfirmation
from stickystats.site.commit.sources.store_copies import StoreCopies
from stickystats.site.state import ledger as site_ledger
from stickystats.site.state.audit import AuditTrail
from stickystats.site.state.commands import AbortAttempt
from stickystats.site.state.ledger import Ledger
from stickystats.site.state.model import Dataset, SiteState
from stickystats.site.state.recovery.releases import RestoredReleases
from stickystats.site.state.steward.administration import Administration
from tests.consensus import test_recovery_rules as consensus_bugs
from tests.simulation import groups
from tests.simulation.fixtures import WARD_SCHEMAS


class InjectedBug(NamedTuple):
    preset: str
    promise: str  # A pattern for the start of the violation's message.
    owner: object
    attribute: str
    replacement: object

    def inject(self):
        return patch.object(self.owner, self.attribute, self.replacement)


def ignore_call(*arguments):
    return None


def abandon_document(self, release_id, document):
    self.abandon_document(release_id, Refusal("unavailable", "the document is lost"))


def refuse_before_abort_acknowledgements(self, attempts, event, advance=Driver._advance_batch):
    attempts = [attempt for attempt in attempts if attempt.phase != "closing"]
    advance(self, attempts, event)
    if event == "confirmed":
        advance(self, attempts, "aborted")


def refuse_blocked_request(self, request, try_reserve=Admission._try_reserve_request):
    if try_reserve(self, request):
        return True
    sites = self._archive.get_network(request.network_snapshot_id).record.sites
    raise Refused("budget_exceeded", "the budget is reserved", sites)


def check_total_against_charges_only(self, dataset, total):
    if total < dataset.charged:
        raise ValueError("the total is below the charges")


def check_quota_of_first_holder_only(self, request, demand, select_payer=Admission.select_payer):
    return select_payer(self, request, demand._replace(uncharged=demand.unreserved))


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
        copies = create_copies(*arguments)
        return (replace(item, decision=replace(item.decision, payer=analyst)) for item in copies)

    return create_wrong_copies


def withdraw_decided_requests(machine, continue_sweeps=epoch.continue_epoch_sweeps):
    names = epoch.list_opening_datasets(machine)
    for request in list(machine.state.requests.values()):
        if request.dataset in names and request.is_decided:
            request.decision = None
            machine.admission.aborts.withdraw_request(request, epoch.EPOCH_REFUSAL)
    continue_sweeps(machine)


def withdraw_decided_request_at_drop(self, request, end_request=Drops.end_request):
    if self.list_dropped_sites(request):
        request.decision = None
    return end_request(self, request)


def offer_current_snapshots(
    self, request, sites=(), _=None, close=UnpublishedReleases.close_request
):
    close(self, request, sites, self._state.datasets[request.dataset].network_snapshot_id)


def charge_last_requester(self, request, decide=Decisions.decide_request):
    decide(self, request)
    request.decision = replace(request.decision, payer=request.requesters[-1].analyst)


def answer_with_commit(self, attempt, release_id, find=Decisions.find_decision):
    return find(self, attempt, release_id) or DecisionRecord(0, 0, attempt, release_id, b"", (), "")


def answer_behind_closed_gate(self, link):
    find_decision = self.machine.admission.decisions.find_decision
    questions, link.unresolved_attempts = link.unresolved_attempts, ()
    decisions = [find_decision(item.attempt, item.release_id) for item in questions]
    open_numbers = {request.attempt for request in self.machine.state.requests.values()}
    return tuple(
        AttemptOutcome(item.dataset, item.attempt, decision and self.signer.sign_decision(decision))
        for item, decision in zip(questions, decisions, strict=True)
        if item.attempt not in open_numbers
    )


def list_undecided_as_charged(machine, site, start, staged):
    requests = {item.attempt: item for item in machine.state.requests.values() if item.attempt}
    for number in sorted(number for number in requests if number >= start):
        request = requests[number]
        origin = request.create_origin(site)
        yield number + 1, history._select_statistics(machine.archive, site, request, origin)


def abort_below_floor(self, dataset, entry, prepare=Ledger.prepare):
    prepare(self, dataset, entry)
    for number in dataset.list_unfinished_attempts(entry.floor):
        self.abort(dataset, AbortAttempt(entry.time_ms, entry.dataset, number))


def charge_late_record_everywhere(
    machine, copied, request, charge=lost_decisions._charge_reporters
):
    is_known = machine.archive.find_network(copied.network_snapshot_id)
    (lost_decisions._charge_all_sites if is_known else charge)(machine, copied, request)


def copy_in_reverse_order(machine, command, copy=lost_decisions.copy_decisions):
    def reverse_number(item):
        number = item.decision.decision_number
        return replace(item, decision=replace(item.decision, decision_number=10**6 - number))

    copy(machine, replace(command, decisions=tuple(map(reverse_number, command.decisions))))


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


INJECTED_BUGS = {
    # The safety rules of the commit protocol.
    "budget_freed_before_abort": InjectedBug(
        "competition", "P[47]", Driver, "_advance_batch", refuse_before_abort_acknowledgements
    ),
    "second_refusal_of_batch_ignored": InjectedBug(
        "drift", "P6", Driver, "_record_votes", record_first_refusal_only
    ),
    "postponed_vote_counted": InjectedBug(
        "competition", "P6", Driver, "_record_votes", count_postponed_vote_as_yes
    ),
    "blocked_request_refused": InjectedBug(
        "competition", "P4", Admission, "_try_reserve_request", refuse_blocked_request
    ),
    "abort_after_commit": InjectedBug(
        "conflicts",
        "P4",
        site_ledger,
        "ATTEMPT_TRANSITIONS",
        site_ledger.ATTEMPT_TRANSITIONS | {"committed": {"abort": "aborted"}},
    ),
    "total_below_reservations": InjectedBug(
        "budgets", "P4", Administration, "_check_total", check_total_against_charges_only
    ),
    "quota_reserved_once": InjectedBug(
        "quotas", "P4: .* of the quota", Admission, "select_payer", check_quota_of_first_holder_only
    ),
    # A decision is final.
    "decision_charges_no_quota": InjectedBug(
        "protocol", "P4: .* was charged", coordinator_ledger.Ledger, "_charge_quota", ignore_call
    ),
    "record_names_another_payer": InjectedBug(
        "protocol", "P4: the record", Decisions, "decide_request", charge_last_requester
    ),
    "drop_ends_no_request": InjectedBug("drops", "P7", Drops, "start_sweep", ignore_call),
    "drop_withdraws_decided_request": InjectedBug(
        "pooled_drops", "P2: the decided", Drops, "end_request", withdraw_decided_request_at_drop
    ),
    "offered_request_has_new_snapshots": InjectedBug(
        "rotations_with_drops",
        "P4: the request that",
        UnpublishedReleases,
        "close_request",
        offer_current_snapshots,
    ),
    "unpublished_document_not_collected": InjectedBug(
        "drops", "P7: _recover_dropped_sites", DocumentCollector, "_start_run", ignore_call
    ),
    "question_not_answered": InjectedBug("drops", "P[27]", Decisions, "find_outcome", ignore_call),
    "decided_attempt_aborted_by_question": InjectedBug(
        "drops", "P2: abort of the decided", Decisions, "find_decision", ignore_call
    ),
    "undecided_attempt_committed_by_question": InjectedBug(
        "drops", "P6", Decisions, "find_decision", answer_with_commit
    ),
    "floor_refunds": InjectedBug(
        "partial_commits_site_drops", "P2", Ledger, "prepare", abort_below_floor
    ),
    # A site's restore.
    "lost_vote_not_recognized": InjectedBug(
        "lost_votes", "P[27]", RestoredReleases, "has_lost_vote", lambda *arguments: False
    ),
    "restore_omits_open_decisions": InjectedBug(
        "restores_with_crashes",
        "P4: the restore",
        history,
        "_iterate_open_decisions",
        lambda *arguments: (),
    ),
    "restore_charges_undecided_attempt": InjectedBug(
        "restores_with_crashes",
        "P4: .* of no decided attempt",
        history,
        "_iterate_open_decisions",
        list_undecided_as_charged,
    ),
    "votes_not_voided": InjectedBug(
        "partial_commits_site", "P4: .* has voided", Decisions, "void_votes", ignore_call
    ),
    # A coordinator's rollback.
    "lost_attempt_stays_reserved": InjectedBug(
        "coordinator_rollback", "P[47]", Dataset, "list_unresolved_attempts", lambda *arguments: []
    ),
    "question_answered_behind_closed_gate": InjectedBug(
        "partial_commits_coordinator",
        "P2: .* has no document",
        Coordinator,
        "_take_outcomes",
        answer_behind_closed_gate,
    ),
    "late_record_charges_every_site": InjectedBug(
        "partial_commits_coordinator_drops",
        "P4: the coordinator charged",
        lost_decisions,
        "_charge_reporters",
        charge_late_record_everywhere,
    ),
    "attempt_numbers_not_skipped": InjectedBug(
        "incarnations", "P[247]", numbering, "get_max_reported_attempt", lambda time_ms: 0
    ),
    "repair_charges_no_quota": InjectedBug(
        "coordinator_rollback",
        "P4: .* charges no quota",
        releases,
        "create_copies",
        copy_charges_of(""),
    ),
    "repair_charges_another_analyst": InjectedBug(
        "coordinator_rollback",
        "P4: no log decided",
        releases,
        "create_copies",
        copy_charges_of("ana"),
    ),
    "documents_not_recovered": InjectedBug(
        "coordinator_rollback",
        "P2: .* has no document",
        UnpublishedReleases,
        "save_document",
        abandon_document,
    ),
    "later_decision_pays": InjectedBug(
        "coordinator_rollback",
        "P4: .* was charged",
        recovery_machine,
        "copy_decisions",
        copy_in_reverse_order,
    ),
    "attempt_started_in_cold_start": InjectedBug(
        "reboots",
        "P4: an attempt ran",
        cold_start,
        "record_cold_start",
        ignore_call,
    ),
    "dataset_opened_before_epoch": InjectedBug(
        "coordinator_overrides",
        "P[248]",
        CoordinatorState,
        "is_site_recovered",
        lambda *arguments: True,
    ),
    "lost_position_ignored": InjectedBug(
        "coordinator_rollback", "P[248]", LogPositions, "reveals_rollback", lambda *arguments: False
    ),
    "fence_ignored": InjectedBug(
        "coordinator_overrides", "P8: .* obeyed", SiteState, "is_fenced", lambda *arguments: False
    ),
    "forged_position_accepted": InjectedBug(
        "forgeries", "P7: epoch", Signer, "is_position_authentic", lambda *arguments: True
    ),
    "forged_decision_accepted": InjectedBug(
        "forgeries",
        "P4: no log decided",
        Signer,
        "is_decision_authentic",
        lambda *arguments: True,
    ),
    "epoch_aborts_decided_attempt": InjectedBug(
        "coordinator_overrides",
        "P2: the decided",
        epoch,
        "continue_epoch_sweeps",
        withdraw_decided_requests,
    ),
    "request_refused_after_rollback": InjectedBug(
        "coordinator_restores", "P4: .* without cause", Admission, "admit", refuse_after_rollback
    ),
    # The API's parser.
    "restrictions_omitted": InjectedBug(
        "schemas", "P[34]", admission, "assign_restrictions", lambda *arguments: ()
    ),
    "new_column_rejected": InjectedBug(
        "datasets", "P4", BodyParser, "_canonicalize_body", parse_under_first_schema
    ),
    "threshold_not_parsed": InjectedBug(
        "pooled_policies", "P7", BodyParser, "_select_mechanism", ignore_stewards_thresholds
    ),
    # The safety rules of replication.
    "recovering_replica_counted": InjectedBug(
        "stale_leader", "P2", Quorum, "get_index", consensus_bugs.count_every_replica
    ),
    "match_indexes_merged": InjectedBug(
        "stale_leader", "P2", Leader, "record_match", consensus_bugs.merge_match_indexes
    ),
    "vote_nonce_not_stored": InjectedBug(
        "elections", "P2", Election, "can_vote_for", consensus_bugs.ignore_vote_nonce
    ),
    "vote_nonce_not_echoed": InjectedBug(
        "elections", "P2", Election, "receive_vote_grant", consensus_bugs.ignore_echoed_nonce
    ),
    "vote_counted_before_witness": InjectedBug(
        "syncs", "P2", Raft, "is_vote_durable", lambda self: True
    ),
    "append_counted_before_witness": InjectedBug(
        "syncs", "P2", Follower, "send_acknowledgement", consensus_bugs.acknowledge_before_sync
    ),
    "own_append_counted_before_witness": InjectedBug(
        "syncs", "P2", Leader, "advance_commit", consensus_bugs.commit_before_sync
    ),
    "witness_not_updated": InjectedBug(
        "disks", "P2", Replica, "write_witness", consensus_bugs.write_witness_at_boot_only
    ),
    # The rules of pooled output.
    "pooled_draw_unmasked": InjectedBug(
        "pooled_policies",
        "P3",
        DrawJob,
        "mask_draw",
        lambda self, draw_id, item, values: values * item.words_per_value,
    ),
    "pooled_policy_not_checked": InjectedBug(
        "pooled_policies", "P8", site_ledger, "check_pooled_output", ignore_call
    ),
    # Other mistakes.
    "old_disk_trusted": InjectedBug(
        "stale_leader", "P2", Recovery, "is_disk_current", lambda self, witness: bool(witness)
    ),
    "trusted_before_nonce": InjectedBug(
        "stale_leader", "P2", Replica, "has_caught_up", consensus_bugs.trust_once_matched
    ),
    "seal_key_without_shares": InjectedBug("protocol", "P1", seal, "_create_cipher", ignore_shares),
    "shares_reused_across_releases": InjectedBug(
        "protocol", "P1", seal, "blake2s", ignore_batch_id
    ),
    "reply_width_depends_on_values": InjectedBug(
        "protocol", "P3", seal.Sealer, "_sign_values", select_width_by_values
    ),
    "noise_keyed_by_attempt": InjectedBug(
        "protocol", "P3", groups, "compute_noisy_values", sample_noise_per_attempt
    ),
    "refund_skipped": InjectedBug(
        "competition", "P[47]", Ledger, "refund_draws", lambda self, dataset, draws: 0
    ),
    "admission_applied_twice": InjectedBug(
        "duplicates", "P4", CoordinatorMachine, "_apply_submission", apply_submission_again
    ),
    "drift_ignored": InjectedBug("drift", "P5", DriftConfirmation, "_find_drift", skip_drift_check),
    "source_host_not_asked": InjectedBug(
        "hidden_drift", "P5", DriftConfirmation, "_find_drift", check_only_own_host
    ),
    "store_assumed_present": InjectedBug(
        "stores", "P2", StoreCopies, "list_intact_keys", StoreCopies._list_bound_keys
    ),
    "rollback_ignored": InjectedBug(
        "rollback", "P[48]", AuditTrail, "is_missing", lambda self, position: False
    ),
}
