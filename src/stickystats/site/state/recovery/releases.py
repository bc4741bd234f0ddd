"""The decided releases that a rollback lost, and that the steward's restore charges again.

They rest on the coordinator's word, and have no values. Before any leave, the site computes them
again and votes, as on a new request that costs nothing. Only its own signature on the lost yes vote
lets that skip the policy and the budget.
"""

import msgspec
from msgspec.structs import replace

from stickystats.consensus.interface import Records
from stickystats.privacy.amounts import format_amount
from stickystats.protocol.messages import ReleaseOrigin, encode
from stickystats.protocol.times import MILLISECONDS_PER_DAY
from stickystats.site.state.audit import AuditEvent, AuditTrail
from stickystats.site.state.commands import CommitAttempt, PrepareAttempt, RestoreCharges
from stickystats.site.state.ledger import Ledger
from stickystats.site.state.model import Dataset, SiteState
from stickystats.site.state.policy import ABORTED_REFUSAL
from stickystats.site.state.recovery.proofs import Proofs
from stickystats.site.state.rosters import find_roster

# By release id: its roster and those pinned at its restore, or else `REPEATED_RELEASE_MARKER`.
RESTORED_RELEASE_PREFIX = b"l"
LOST_VOTE_PREFIX = b"L"  # By release id: the attempt whose yes vote the rollback may have lost.
REPEATED_RELEASE_MARKER = b"2"
RESTORED_KIND = "restore_release"
RESTORED_RELEASE_DETAIL = "restored from the coordinator's history"


class RestoredReleases:
    def __init__(
        self, state: SiteState, records: Records, audit: AuditTrail, ledger: Ledger, proofs: Proofs
    ) -> None:
        self._state = state
        self._records = records
        self._audit = audit
        self._ledger = ledger
        self._proofs = proofs

    def restore_release(self, dataset: Dataset, command: RestoreCharges) -> None:
        """Charge the draws of `command`, and log its release once."""
        name, snapshot, now_ms = command.dataset, command.snapshot, self._state.time_ms
        origin = command.origin or ReleaseOrigin(b"")
        attempt = dataset.attempts.get(origin.attempt)
        if attempt is not None and attempt.release_id == origin.release_id:
            self._ledger.commit(
                dataset, CommitAttempt(now_ms, name, origin.attempt, origin.decision)
            )
        cost, day = 0, (origin.time_ms or now_ms) // MILLISECONDS_PER_DAY
        for draw_id, draw_cost in command.list_draw_costs(dataset.lineage):
            cost += self._ledger.restore_charge(name, draw_id, snapshot, draw_cost, day)
        if origin.release_id and self._ledger.find_commit(origin.release_id) is None:
            self._add_release(dataset, command, origin, cost)
        elif cost or command.origin is None:
            statistics = (snapshot, command.definitions, command.restricted_ids)
            detail = f"{dataset.unit}={format_amount(cost)}"
            self._audit.append_steward_event("restore_charges", name, detail, *statistics)

    def has_lost_vote(self, entry: PrepareAttempt, signatures: bytes) -> bool:
        """Return whether `signatures` have this site's own, for the restored release of `entry`."""
        if (record := self._records.get(LOST_VOTE_PREFIX + entry.release_id)) is None:
            return False
        draw_ids = [draw.draw_id for draw in entry.draws]
        return self._proofs.sign_vote(int.from_bytes(record), draw_ids) in signatures

    def needs_repeat(self, commit: AuditEvent) -> bool:
        record = self._records.get(RESTORED_RELEASE_PREFIX + commit.release_id)
        return commit.kind == RESTORED_KIND and record != REPEATED_RELEASE_MARKER

    def copy_with_restored_rosters(self, dataset: Dataset, release_id: bytes) -> Dataset:
        """Return a read-only copy that also pins the rosters of the restore of `release_id`."""
        record = self._records.get(RESTORED_RELEASE_PREFIX + release_id)
        if record is None or record == REPEATED_RELEASE_MARKER:
            return dataset
        versions = msgspec.msgpack.decode(record, type=dict[bytes, int])
        return replace(dataset, roster_versions=versions | dataset.roster_versions)

    def repeat_release(self, dataset: Dataset, entry: PrepareAttempt) -> None:
        """Vote on a restored release again, so that its values may leave as after a commit."""
        dataset = self.copy_with_restored_rosters(dataset, entry.release_id)
        if (refusal := self._ledger.save_charged_values(dataset, entry)) is None:
            self._records.put(RESTORED_RELEASE_PREFIX + entry.release_id, REPEATED_RELEASE_MARKER)
        outcome = "accepted" if refusal is None else f"{refusal.code}: {refusal.detail}"
        detail = f"release {entry.release_id.hex()}, {outcome}"
        self._audit.append(AuditEvent("repeat_release", entry.time_ms, entry.dataset, detail))

    def _add_release(
        self, dataset: Dataset, command: RestoreCharges, origin: ReleaseOrigin, cost: int
    ) -> None:
        release_id, now_ms = origin.release_id, self._state.time_ms
        roster = find_roster(self._records, command.roster_id)
        versions = dataset.roster_versions | ({command.roster_id: roster.version} if roster else {})
        self._records.put(RESTORED_RELEASE_PREFIX + release_id, encode(versions))
        # The signature of an attempt that this ledger has seen end proves nothing, or a cheating
        # coordinator could revive every vote that it has aborted. A no vote is another matter: a
        # delayed prepare can get one between the rollback and its detection.
        attempt = dataset.attempts.get(origin.attempt)
        is_aborted = attempt and attempt.draw_ids and attempt.refusal == ABORTED_REFUSAL
        if not (is_aborted or dataset.is_forgotten(origin.attempt)):
            self._records.put(LOST_VOTE_PREFIX + release_id, origin.attempt.to_bytes(8))
        time_ms = min(origin.time_ms or now_ms, now_ms)
        self._ledger.append_commit(
            AuditEvent(
                *(RESTORED_KIND, time_ms, command.dataset, RESTORED_RELEASE_DETAIL, origin.attempt),
                *(release_id, format_amount(cost), origin.analyst, origin.purpose),
                *(command.snapshot, command.definitions, command.restricted_ids),
                decision=origin.decision,
            )
        )
