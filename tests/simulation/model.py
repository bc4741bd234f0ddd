"""An independent model of the promises.

It sees what stewards and analysts do, every message between groups, and the order in which the
coordinator's log closes attempts. It shares no budget, quota or policy logic with the product.
"""

import copy
import json
from collections import defaultdict
from dataclasses import dataclass, field
from decimal import Decimal
from math import inf

import numpy as np

from stickystats.protocol import messages
from stickystats.protocol.document import expand_document
from stickystats.protocol.packing import encode_reply_values
from stickystats.protocol.roster import Roster, get_roster_id
from stickystats.query.statistics.pooled import read_mechanism
from tests.simulation.attacks import decrypt_reply, get_ciphertext, open_partial_batch
from tests.simulation.attempt_calls import Aborted, Commit, Committed, Prepare, Vote
from tests.simulation.fixtures import QUERIES, get_draw, get_expected_draw, get_expected_values
from tests.simulation.scheduler import require
from tests.support.pooled import get_totals

LOG_ATTRIBUTE_NAMES = (
    "active_rosters",
    "closed_numbers",
    "late_numbers",
    "decided_numbers",
    "withdrawn_numbers",
    "interrupted_ids",
    "abandoned_ids",
    "cold_start_numbers",
    "recovered_ids",
    "releases",
    "schema_version",
)


@dataclass
class AttemptModel:
    call: Prepare
    snapshots: dict  # By site, in roster order.
    started_ms: float  # Of the first attempt that it supersedes, if there is one.
    roster: Roster
    votes: dict = field(default_factory=lambda: defaultdict(set))  # Vote -> sites.
    outcomes: dict = field(default_factory=dict)  # Site -> whether it committed.
    commit_times_ms: dict = field(default_factory=dict)  # By site: of its first reply.
    in_doubt_sites: set = field(default_factory=set)
    is_decided: bool = False  # Its votes were logged, even if a rollback has lost that entry.
    published_sites: set = field(default_factory=set)  # Of its document or its successor's.
    decision_index: float = inf  # The order in which the log has recorded its votes.
    earlier_numbers: set = field(default_factory=set)  # Decided and open at its decision.
    may_cost_no_quota: bool = False
    is_quota_exempt: bool = False  # The operator abandoned it.
    abandoned_ms: float = inf  # When the operator first did, even if a rollback lost that entry.
    is_commit_sent: bool = False
    commit_sites: set = field(default_factory=set)  # They were sent a commit, conflicting or not.
    unsigned_sites: set = field(default_factory=set)  # Their first commit had no decision.
    # Their rollback lost a cheating coordinator's commit, of which its log had no decision.
    concealed_sites: set = field(default_factory=set)
    # By site and draw: the site refunded it and committed a later attempt, before a rollback.
    overtaken_draws: set = field(default_factory=set)
    retired_sites: set = field(default_factory=set)  # They refused it for a retired snapshot.

    @property
    def mechanism(self):
        return read_mechanism(self.call.definitions[0])

    def get_draws(self, site):
        return {get_draw(self.snapshots[site], item) for item in self.call.definitions}

    def get_values(self, site):
        snapshot, definitions = self.snapshots[site], self.call.definitions
        return b"".join(
            get_expected_draw(site, snapshot, item, self.roster) for item in definitions
        )

    def is_unanimous(self):
        return self.votes[True] == self.snapshots.keys()


def is_allowed(policy, query, unit):
    return not (
        policy.is_paused
        or (query.uses_smoker and "smoker" in policy.forbidden_columns)
        or (policy.statistic_cap and query.get_cost(unit) > Decimal(policy.statistic_cap))
    )


class Model:
    """One dataset."""

    are_commits_recorded = True  # The coordinator's log shows whether it can have sent a commit.

    def __init__(self, scheduler, counters, unit, quotas):
        self._scheduler, self._counters = scheduler, counters
        self.active_rosters = []  # In order, as of the last entry of the coordinator's log.
        self.closed_numbers = set()
        self.late_numbers = set()  # In `closed_numbers` by an entry that followed their drop.
        self.decided_numbers = set()
        self.withdrawn_numbers = set()  # A drop or an epoch aborts them.
        self.interrupted_ids = set()  # Of the requests that were open when an epoch started.
        self.abandoned_ids = set()  # Of the releases that the operator has abandoned.
        self.cold_start_numbers = set()  # Of the attempts that were open at a cold start.
        self.recovered_ids = set()  # Of the releases that a repair has published.
        self.schema_version = self.restored_schema_version = 1  # In that log, and in its backup.
        self.rollback_count = 0  # Of the coordinator.
        self.backup_ms = self.rollback_ms = inf  # Of the coordinator.
        self.backup_times_ms = []  # Of each backup that the coordinator has returned to.
        self.on_entry = None  # Gets each entry of the coordinator's log, and the state after it.
        self.unit = unit
        self.quotas = quotas
        self.sites = {}
        self.rosters = {}
        self.attempts = {}
        self.releases = {}  # Release id -> (attempt, stored document, network snapshot id).
        self.lost_releases = {}  # As `releases`: those that a rollback of the coordinator lost.
        self.lost_closed_numbers = set()  # Of the attempts that its lost entries had ended.
        self.restored_ids = set()  # Of the releases that it kept.
        self.restored_decisions = set()  # The attempt numbers of the decisions that it kept.
        self.refusal_times_ms = {}  # By release id: of the latest refusal that released its keys.
        self.has_undecided_charge = False  # Its payer is unknown. See `are_commits_recorded`.
        self.conflicted_numbers = set()
        self.superseded_numbers = set()
        self._replies = defaultdict(dict)  # Release ids of a batch -> site -> sealed reply.
        self._replies_by_sizes = defaultdict(dict)  # By release ids and site.
        self._networks = {}  # By digest.
        self._sent_releases = set()  # Pairs of a site and a release id.
        self._latest_replies = {}

    def add_roster(self, roster):
        self.rosters[get_roster_id(roster)] = roster

    @property
    def members(self):
        return self.active_rosters[-1].site_names

    def record_active_roster(self, roster):
        if self.active_rosters[-1:] != [roster]:
            self.active_rosters.append(roster)
            self.add_roster(roster)

    def save_log_state(self):
        """Return all that follows from the coordinator's log, for `roll_back_log_state`."""
        attributes = {name: copy.copy(getattr(self, name)) for name in LOG_ATTRIBUTE_NAMES}
        draws = {name: site.recorded_draws.copy() for name, site in self.sites.items()}
        return attributes, draws, self._scheduler.now_ms

    def roll_back_log_state(self, attributes, draws, backup_ms):
        self.lost_releases |= {
            key: item for key, item in self.releases.items() if key not in attributes["releases"]
        }
        ended_numbers = self.closed_numbers | self.superseded_numbers | self.withdrawn_numbers
        self.lost_closed_numbers |= ended_numbers - attributes["closed_numbers"]
        vars(self).update({name: copy.copy(value) for name, value in attributes.items()})
        self.restored_ids, self.restored_schema_version = set(self.releases), self.schema_version
        self.restored_decisions = set(self.decided_numbers)
        self.rollback_count += 1
        self.backup_times_ms.append(backup_ms)
        self.backup_ms, self.rollback_ms = min(self.backup_ms, backup_ms), self._scheduler.now_ms
        for attempt in self.attempts.values():
            attempt.is_quota_exempt = False
        for name, site in self.sites.items():
            for draw in site.recorded_draws - draws[name]:
                self._add_later_payers(name, draw)
            self._record_overtaken_draws(name, self.attempts)
            site.recorded_draws, site.reported_ms = draws[name].copy(), inf
            if site.is_rolled_back:
                site.record_double_rollback(self.backup_ms, self.rollback_ms)

    def _add_later_payers(self, name, draw):
        """A conflicting commit names no payer, so a repair takes that of a later commit."""
        attempts = self.sites[name].decided_attempts[draw]
        if attempts and attempts[0].call.attempt in self.conflicted_numbers:
            attempts += [
                item
                for item in self.attempts.values()
                if item.is_decided and name in item.commit_sites and draw in item.get_draws(name)
            ]

    def _record_overtaken_draws(self, name, later_numbers):
        """The rollback can reopen a refunded attempt, but a repair keeps the later one's payer.

        Only the commits of the attempts in `later_numbers` count.
        """
        for draw, attempts in self.sites[name].decided_attempts.items():
            for index, attempt in enumerate(attempts):
                is_refunded = attempt.outcomes.get(name) is False
                is_overtaken = any(
                    other.call.attempt in later_numbers and name in other.commit_times_ms
                    for other in attempts[index + 1 :]
                )
                if is_refunded and is_overtaken and name not in attempt.published_sites:
                    attempt.overtaken_draws.add((name, draw))

    def roll_back_site(self, name, backup_ms):
        self.sites[name].record_rollback(backup_ms)
        for number in self.conflicted_numbers - self.decided_numbers:
            attempt = self.attempts[number]
            is_lost = name in attempt.commit_times_ms and self.may_have_lost_commit(name, attempt)
            if is_lost and self.are_commits_recorded and not attempt.is_decided:
                attempt.concealed_sites.add(name)
        if self.rollback_count:
            self.sites[name].record_double_rollback(self.backup_ms, self.rollback_ms)

    def record_current_views(self, site_names):
        for site in map(self.sites.get, site_names):
            site.reported_ms = min(site.reported_ms, self._scheduler.now_ms)

    def record_epoch(self, open_release_ids):
        self.interrupted_ids.update(open_release_ids)

    def list_reported_values(self, site, setting, start_ms):
        """Return the values of `setting` that `site` or the coordinator has had since `start_ms`.

        A rolled-back coordinator has its backup's, until the site has reported to the new epoch.
        """
        values = setting.get_possible_values(start_ms, "acknowledged_ms")
        if start_ms < site.reported_ms:
            for backup_ms in self.backup_times_ms:
                values += setting.list_values_at(backup_ms)
        return values

    def _get_dropped_sites(self, roster):
        later = [item for item in self.active_rosters if item.version > roster.version]
        return {site for item in later for site in roster.site_names if site not in item.site_names}

    def _list_chain(self, attempt):
        """Return `attempt`, and those that it supersedes and that a site was sent."""
        return [attempt, *filter(None, map(self.attempts.get, attempt.call.supersedes))]

    def _record_payer(self, attempt, site_names):
        for name in site_names:
            site = self.sites[name]
            for draw in attempt.get_draws(name) - site.recorded_draws:
                site.decided_attempts[draw].append(attempt)

    def record_conflict(self, site, number):
        attempt = self.attempts[number]
        attempt.commit_sites.add(site)
        attempt.may_cost_no_quota = True  # The conflicting commit names no payer.
        self._record_payer(attempt, [site])
        self._counters["conflicting calls"] += 1
        self.conflicted_numbers.add(number)

    def check_decision(self, number):
        attempt = self.attempts[number]
        require(attempt.is_unanimous(), f"P6: attempt {number} was decided without every yes")
        attempt.is_decided = True
        attempt.decision_index = min(attempt.decision_index, len(self.decided_numbers))
        if number not in self.decided_numbers:
            self._reorder_lost_decision(attempt)
            attempt.earlier_numbers |= self._get_open_decisions()
        self.decided_numbers.add(number)
        self._record_payer(attempt, attempt.snapshots)

    def _get_open_decisions(self):
        """The log ignores an entry that closes an attempt after its drop."""
        return self.decided_numbers - (self.closed_numbers - self.late_numbers)

    def _reorder_lost_decision(self, attempt):
        """Put `attempt` after those that this log has decided, unless a site has its lost commit.

        It stays before any later lost decision, which a site's restore can have kept.
        """
        if not all(self.may_have_lost_commit(name, attempt) for name in attempt.commit_times_ms):
            return
        for name in attempt.snapshots:
            for draw in attempt.get_draws(name):
                attempts, numbers = self.sites[name].decided_attempts[draw], self.decided_numbers
                indexes = [i for i, other in enumerate(attempts) if other.call.attempt in numbers]
                end = max(indexes, default=-1) + 1
                attempts[:end] = sorted(attempts[:end], key=lambda other: other is attempt)

    def check_inherited_decision(self, number, predecessors):
        """Without logged votes, only a predecessor or a site's proof decides an attempt."""
        attempts = filter(None, map(self.attempts.get, (number, *predecessors)))
        is_decided = any(attempt.is_decided for attempt in attempts)
        require(is_decided, f"P6: attempt {number} counts as decided, but no log had its votes")
        self.decided_numbers.add(number)
        self._counters["commit proved"] += not predecessors
        if not predecessors:  # Its lost decision can have followed a charge that is now lost too.
            self._record_payer(self.attempts[number], self.attempts[number].snapshots)

    def check_drop_refusal(self, release_id, number, roster, next_roster):
        has_drop = set(roster.site_names) - set(next_roster.site_names)
        has_drop |= self._get_dropped_sites(roster)
        require(has_drop, f"P4: attempt {number} got roster_changed without a drop")
        self._counters["request withdrawn by a drop"] += 1
        if number in self.decided_numbers:
            is_abandoned = release_id in self.abandoned_ids
            require(is_abandoned, f"P2: a drop refused the decided attempt {number}")
            self._counters["release abandoned"] += 1
            if attempt := self.attempts.get(number):
                has_successor = not attempt.mechanism and has_drop != set(roster.site_names)
                require(not has_successor, f"P2: the per-site attempt {number} was abandoned")
                attempt.abandoned_ms = min(attempt.abandoned_ms, self._scheduler.now_ms)
                for item in self._list_chain(attempt):
                    item.may_cost_no_quota = True
                # A repair can have charged its commits before.
                attempt.is_quota_exempt = not self.rollback_count
        self.withdrawn_numbers.add(number)

    def check_retryable_refusal(self, release_id, number):
        if number in self.closed_numbers:
            attempt = self.attempts[number]
            has_cause = self._was_ended(attempt) or any(
                self.may_have_lost(name, item)
                for item in self._list_chain(attempt)
                for name in item.snapshots
            )
            return require(has_cause, f"P4: attempt {number} got unavailable without cause")
        if any(
            number in self.releases[item][0].call.supersedes
            for item in self.recovered_ids
            if item in self.releases
        ):
            self._counters["superseded request withdrawn by a repair"] += 1
            return self.withdrawn_numbers.add(number)
        is_interrupted = release_id in self.interrupted_ids
        require(is_interrupted, f"P4: attempt {number} was withdrawn without an epoch")
        require(number not in self.decided_numbers, f"P2: an epoch aborted the decided {number}")
        self._counters["request withdrawn by an epoch"] += 1
        self.interrupted_ids.remove(release_id)
        self.withdrawn_numbers.add(number)

    def check_call(self, site, call):
        if isinstance(call, Prepare):
            self._record_prepare(call)
            return self.sites[site].voted_draws.update(self.attempts[call.attempt].get_draws(site))
        attempt = self.attempts.get(number := call.attempt)
        if isinstance(call, Commit):
            require(attempt.is_unanimous(), f"P6: commit of attempt {number} without every yes")
            require(attempt.is_decided, f"P6: commit of attempt {number} without logged votes")
            attempt.is_commit_sent = True
            return attempt.commit_sites.add(site)
        is_dropped = any(site not in roster.site_names for roster in self.active_rosters)
        if is_dropped and (attempt is None or site in self._get_dropped_sites(attempt.roster)):
            self.superseded_numbers.add(number)
            self._counters["settlement requested"] += 1
        elif number not in self.withdrawn_numbers:
            require(attempt and attempt.votes[False], f"P2: abort of attempt {number} without a no")

    def _record_prepare(self, call):
        if (attempt := self.attempts.get(call.attempt)) is not None:
            is_same = attempt.call.release_id == call.release_id
            return require(is_same, f"P3: attempt {call.attempt} names two releases")
        encoded = self._networks.get(call.network_snapshot, call.network_snapshot)
        self._networks[messages.get_network_digest(encoded)] = encoded
        network = messages.decode_network_snapshot(encoded)
        roster = self.rosters[network.roster_id]
        predecessors = [self.attempts[n] for n in call.supersedes if n in self.attempts]
        self.attempts[call.attempt] = AttemptModel(
            call,
            dict(zip(roster.site_names, network.snapshots, strict=True)),
            min((other.started_ms for other in predecessors), default=self._scheduler.now_ms),
            roster,
        )
        for other in predecessors:
            is_subset = self.attempts[call.attempt].snapshots.items() <= other.snapshots.items()
            has_same_draws = is_subset and call.definitions == other.call.definitions
            require(has_same_draws, f"P4: a drop gave attempt {call.attempt} a new draw")
        self.superseded_numbers.update(call.supersedes)
        self._counters["attempt superseded"] += bool(predecessors)
        self._counters["transitional roster used"] += roster not in self.active_rosters
        self._counters["attempt superseded after a commit"] += any(
            True in other.outcomes.values() for other in predecessors
        )

    def record_commit(self, name, number, is_signed):
        attempt = self.attempts[number]
        if not is_signed and name not in attempt.commit_times_ms:
            attempt.unsigned_sites.add(name)
        for draw in attempt.get_draws(name):
            self.sites[name].first_commits.setdefault(draw, attempt)

    def check_reply(self, site, reply):
        attempt = self.attempts[reply.attempt]
        self._counters[f"reply: {type(reply).__name__}"] += 1
        if isinstance(reply, Vote):
            is_yes = reply.refusal is None
            if is_yes and self.sites[site].is_complete(attempt.started_ms):
                self._check_yes_vote(site, attempt)
            if is_yes and site not in attempt.votes[True]:
                interval_ms = (attempt.started_ms, self._scheduler.now_ms)
                self.sites[site].yes_vote_intervals_ms.append(interval_ms)
            attempt.votes[is_yes].add(site)
            if not is_yes and reply.refusal.code == "snapshot_retired":
                attempt.retired_sites.add(site)
        elif isinstance(reply, Committed):
            attempt.commit_times_ms.setdefault(site, self._scheduler.now_ms)
            attempt.concealed_sites.discard(site)
            if attempt.is_decided and reply.attempt not in self.decided_numbers:
                # The commit was in flight during the rollback that lost its decision.
                self._record_overtaken_draws(site, {reply.attempt})
            self._check_outcome(site, attempt, True)
            self._check_budget(site, attempt)
        elif isinstance(reply, Aborted) and reply.is_in_doubt:
            attempt.in_doubt_sites.add(site)
        elif isinstance(reply, Aborted) and not reply.is_charged:
            self._check_outcome(site, attempt, False)

    def _check_yes_vote(self, name, attempt):
        site, start_ms = self.sites[name], attempt.started_ms
        if name in attempt.votes[True]:
            return
        context = f"{name} voted yes on attempt {attempt.call.attempt}"
        number = attempt.call.attempt
        is_aborted = number in self.superseded_numbers or number in self.withdrawn_numbers
        is_aborted |= self._was_ended(attempt)
        require(is_aborted or name not in attempt.votes[False], f"P4: {context} after its no")
        # The steward changes the source of the latest snapshot, which a rollback can have lost.
        if not any(change.may_be_lost for change in site.snapshot.changes):
            is_drifted = site.is_drifted.get_possible_values(start_ms)
            require(False in is_drifted, f"P5: {context} in drift")
        is_retired = site.is_retired[attempt.snapshots[name]].get_possible_values(start_ms)
        require(False in is_retired, f"P8: {context}, whose snapshot is retired")
        queries = [QUERIES[definition] for definition in attempt.call.definitions]
        version = site.schema_versions[attempt.snapshots[name]]
        has_columns = all(query.schema_version <= version for query in queries)
        require(has_columns, f"P8: {context}, whose snapshot lacks a column")
        is_permitted = any(
            all(is_allowed(policy, query, self.unit) for query in queries)
            for policy in site.policy.get_possible_values(start_ms)
        )
        require(is_permitted, f"P8: {context}, against its policy")
        if mechanism := attempt.mechanism:
            honest_counts = [
                max(1, len(trusted_sites & attempt.snapshots.keys()) - number)
                for number, trusted_sites in filter(None, site.pooled.get_possible_values(start_ms))
            ]
            has_enough_noise = mechanism.honest_site_count <= max(honest_counts, default=0)
            require(has_enough_noise, f"P8: {context}, with less noise than its steward demands")

    def _check_outcome(self, site, attempt, is_committed):
        is_final = attempt.outcomes.setdefault(site, is_committed) == is_committed
        # A site forgets a closed attempt, and then acknowledges any late abort of it.
        number = attempt.call.attempt
        is_forgotten = number in self.closed_numbers or number in self.superseded_numbers
        is_forgotten |= bool(self._get_dropped_sites(attempt.roster))
        is_forgotten |= number in self.lost_closed_numbers or (
            self.backup_ms <= attempt.started_ms <= self.rollback_ms
        )
        require(
            is_final or is_forgotten or not self.sites[site].is_complete(attempt.started_ms),
            f"P4: {site} both committed and aborted attempt {attempt.call.attempt}",
        )

    def _check_budget(self, name, attempt):
        site = self.sites[name]
        draws = attempt.get_draws(name)
        if (sent_release := (name, attempt.call.release_id)) not in self._sent_releases:
            self._sent_releases.add(sent_release)
            self._counters["draw shared"] += not draws.isdisjoint(site.sent_draws)
        site.first_sent_ms |= dict.fromkeys(draws - site.sent_draws, self._scheduler.now_ms)
        site.sent_draws |= draws
        totals = site.total.get_possible_values(self._scheduler.now_ms)
        if site.is_rolled_back:
            # Restored charges can exceed the total, so only a draw that is new since must fit.
            earlier_draws = (
                item.get_draws(name)
                for item in self.attempts.values()
                if name in item.snapshots and not site.is_complete(item.started_ms)
            )
            if not draws.difference(*earlier_draws):
                return
            totals += site.list_reverted_values(site.total, attempt.started_ms)
        cost, total = site.get_cost(site.get_final_draws() | draws), max(totals)
        require(cost <= total, f"P4: values of cost {cost} left {name}, whose total is {total}")

    def check_sealed_reply(self, site, commit, sealed):
        """Try to open every reply to this batch that any coordinator can have received."""
        attempts = [self.attempts[number] for number in commit.attempts]
        release_ids = tuple(attempt.call.release_id for attempt in attempts)
        replies, site_names = self._replies[release_ids], list(attempts[0].snapshots)
        # A cheating coordinator can ask for other packed sizes. Each choice has one reply.
        sizes = tuple(commit.packed_sizes.get(number, 0) for number in commit.attempts)
        replies_by_sizes = self._replies_by_sizes[release_ids, site]
        if sizes in replies_by_sizes:
            is_same = replies_by_sizes[sizes] == sealed
            return require(is_same, f"P3: {site} sent two replies for one batch")
        self._counters["release regrouped"] += not replies and any(
            other != release_ids and release_ids[0] in other for other in self._replies
        )
        replies[site] = replies_by_sizes[sizes] = sealed

        def get_expected_parts(name, packed_sizes):
            rows = [attempt.get_values(name) for attempt in attempts]
            return list(map(encode_reply_values, rows, packed_sizes))

        ciphertext = get_ciphertext(sealed, len(site_names))
        for size_bytes, part in zip(sizes, get_expected_parts(site, sizes), strict=True):
            is_plaintext = part in ciphertext
            require(not is_plaintext, f"P1: the reply of {site} holds its values in plaintext")
            if size_bytes:
                self._counters["reply packed" if any(part) else "packed reply overflowed"] += 1
        if len(replies) < len(site_names):
            self._counters["partial opening tried"] += 1
            opened = open_partial_batch(site_names, release_ids, replies, self._latest_replies)
            require(not opened, f"P1: {len(replies)} of {len(site_names)} replies opened {opened}")
        else:
            for name in site_names:
                for packed_sizes, reply in self._replies_by_sizes[release_ids, name].items():
                    parts = decrypt_reply(site_names, release_ids, name, replies | {name: reply})
                    expected = get_expected_parts(name, packed_sizes)
                    require(parts == expected, f"P3: {name} sealed another draw")
        self._latest_replies[site] = sealed

    def _close_attempt(self, number):
        """Return the attempt, or `None` if the log has already closed or superseded it."""
        attempt, was_closed = self.attempts.get(number), number in self.closed_numbers
        self.closed_numbers.add(number)
        if not was_closed and self._get_dropped_sites(attempt.roster):
            self.late_numbers.add(number)
        return None if was_closed or self._get_dropped_sites(attempt.roster) else attempt

    def check_publish(self, number, stored_document):
        if number not in self.withdrawn_numbers and (attempt := self._close_attempt(number)):
            for site in attempt.snapshots:
                require(attempt.outcomes.get(site) is not None, f"P1: published without {site}")
            self.record_published_payers(attempt)
            self._record_release(attempt, stored_document)

    def record_published_payers(self, attempt):
        for name in attempt.snapshots:
            site = self.sites[name]
            for draw in attempt.get_draws(name) - site.recorded_draws:
                site.published_payers[draw] = self._list_payers(name, draw, attempt)

    def check_recovery(self, release_id, stored_document):
        attempts = [item for item in self.attempts.values() if item.call.release_id == release_id]
        # Conflicting calls can make each site commit another attempt of the release.
        saved_attempts = [item for item in attempts if item.is_unanimous()] or [
            item for item in attempts if item.call.attempt in self.conflicted_numbers
        ]
        require(saved_attempts, "P1: a release was recovered that no attempt had saved")
        attempt = max(
            saved_attempts, key=lambda item: (len(item.published_sites), len(item.commit_sites))
        )
        for name in attempt.snapshots:
            # A restored site commits each decided attempt whose commit it may have lost.
            is_committed = any(
                name in item.commit_sites or (item.is_decided and self.may_have_lost(name, item))
                for item in attempts
            )
            require(is_committed, f"P1: a release was recovered that {name} had not committed")
        self._record_release(attempt, stored_document)
        self.closed_numbers.update(item.call.attempt for item in attempts)
        self.recovered_ids.add(release_id)
        self._counters["release recovered"] += 1

    def needs_conflicting_commit(self, attempt):
        """Return whether a site has committed that release only in an attempt with a conflict."""
        others = [
            item
            for item in map(self.attempts.get, self.conflicted_numbers)
            if item.call.release_id == attempt.call.release_id
        ]
        return any(
            name in item.commit_times_ms
            for name in attempt.snapshots.keys() - attempt.commit_times_ms.keys()
            for item in others
        )

    def _record_release(self, attempt, stored_document):
        call, document = attempt.call, json.loads(expand_document(stored_document))
        require(call.release_id not in self.releases, "P2: a release was published twice")
        self._check_document(attempt, document)
        self.releases[call.release_id] = (
            attempt,
            stored_document,
            bytes.fromhex(document["snapshot"]),
        )
        self._counters["release published"] += 1
        for item in self._list_chain(attempt):
            item.published_sites.update(attempt.snapshots)
        for name in attempt.snapshots:
            site, draws = self.sites[name], attempt.get_draws(name)
            site.charging_attempts |= dict.fromkeys(draws - site.recorded_draws, attempt)
            self.check_charges(name, draws)
            self._counters["draw restricted"] += any(x not in call.definitions for _, x in draws)

    def _list_payers(self, name, draw, published):
        """The first decided attempt pays, or `published` if that one has ended."""
        chain, first_attempts = self._list_chain(published), {}
        earlier_numbers = set().union(*(item.earlier_numbers for item in chain))
        attempts = self.sites[name].decided_attempts[draw]
        for attempt in sorted(attempts, key=lambda item: item.decision_index):
            if any(attempt is item for item in chain):
                break
            if not attempt.call.supersedes and all(
                self._was_dropped_between(name, first_attempts[key].roster, attempt.roster)
                for key in attempt.earlier_numbers & first_attempts.keys()
            ):
                first_attempts[attempt.call.attempt] = attempt
        payers = {published.call.analyst}
        for first in (first_attempts[key] for key in first_attempts if key in earlier_numbers):
            if not self._has_ended(name, first):
                return {first.call.analyst}
            if self._has_open_decision(first.call.analyst, draw[1]):
                payers.add(first.call.analyst)  # The decision names an analyst, not an attempt.
        return payers

    def _was_dropped_between(self, name, roster, later_roster):
        """An attempt on `roster` has then ended at that site, although no entry closes it."""
        return any(
            roster.version < item.version < later_roster.version and name not in item.site_names
            for item in self.active_rosters
        )

    def _has_open_decision(self, analyst, definition):
        attempts = filter(None, map(self.attempts.get, self._get_open_decisions()))
        return any(
            definition == other
            for attempt in attempts
            for name in attempt.snapshots
            if attempt.call.analyst == analyst and not self._has_ended(name, attempt)
            for _, other in attempt.get_draws(name)
        )

    def _has_ended(self, name, attempt):
        """Return whether neither `attempt` nor a successor is open at the site `name`."""
        number = attempt.call.attempt
        successors = [key for key, item in self.attempts.items() if number in item.call.supersedes]
        is_closed = bool(
            self.closed_numbers.intersection([number, *successors]) - self.late_numbers
        )
        return is_closed or name in self._get_dropped_sites(attempt.roster)

    def check_charges(self, name, draws):
        site = self.sites[name]
        for draw in draws - site.recorded_draws:
            if not site.decided_attempts[draw]:
                message = f"P4: the log charges {name} for a draw of no decided attempt"
                require(not self.are_commits_recorded, message)
                self.has_undecided_charge = True
        site.recorded_draws |= draws

    def _check_document(self, attempt, document):
        snapshots = {site["name"]: site["snapshot"] for site in document["sites"]}
        require(snapshots == attempt.snapshots, f"P8: the document names {snapshots}")
        if attempt.mechanism:
            return self._check_totals(attempt, document)
        for site in snapshots:
            entries = [result["sites"][site] for result in document["statistics"]]
            values = [np.array(entry.get("sums") or entry["values"], "<i8") for entry in entries]
            is_exact = b"".join(array.tobytes() for array in values) == attempt.get_values(site)
            require(is_exact, f"P3: the values of {site} are not its true values plus its noise")

    def _check_totals(self, attempt, document):
        self._counters["pooled release published"] += 1
        is_bound = attempt.mechanism.snapshot == document["snapshot"]
        require(is_bound, "P3: a pooled draw was used on another network snapshot")
        for definition, result in zip(
            attempt.call.definitions, document["statistics"], strict=True
        ):
            expected = sum(
                np.frombuffer(get_expected_values(*item, definition, attempt.call.dataset), "<i8")
                for item in attempt.snapshots.items()
            )
            is_exact = "sites" not in result and np.array_equal(get_totals(result).flat, expected)
            require(is_exact, "P3: the totals are not the true values plus every site's noise")

    def _was_ended(self, attempt):
        """Return whether a lost entry or a conflicting call has ended `attempt` at a site."""
        numbers = {attempt.call.attempt, *attempt.call.supersedes}
        return bool(numbers & self.lost_closed_numbers or numbers & self.conflicted_numbers)

    def _is_vote_lost_twice(self, attempt):
        """Return whether a site can have lost its yes vote, and the coordinator its signature."""
        return any(
            self.sites[name].has_double_rollback and self.may_have_lost(name, attempt)
            for name in attempt.votes[False]
        )

    def check_refuse(self, number, charged_sites):
        if number in self.withdrawn_numbers and number not in self.closed_numbers:
            self.closed_numbers.add(number)
            return self._check_withdrawal_charges(number, charged_sites)
        if (attempt := self._close_attempt(number)) is None:
            return
        self._counters["attempt aborted"] += 1
        self._counters["attempt in doubt refused"] += bool(attempt.in_doubt_sites)
        self._counters["charge kept after a refusal"] += bool(charged_sites)
        # The audit requires that a lost release is recovered.
        if self._was_ended(attempt) or self._is_vote_lost_twice(attempt):
            self._check_charged_sites(attempt, charged_sites)
        else:
            self._check_refusal_charges(attempt, charged_sites)

    def _check_withdrawal_charges(self, number, charged_sites):
        if charged_sites:
            attempt = self.attempts[number]
            may_cost = attempt.call.release_id in self.abandoned_ids or self._was_ended(attempt)
            may_cost |= not self.are_commits_recorded
            require(may_cost, f"P4: the withdrawn attempt {number} cost {charged_sites}")
            self._check_charged_sites(attempt, charged_sites)

    def _check_charged_sites(self, attempt, charged_sites):
        """A site pays only if it was sent a commit, or has lost its record of the attempt."""
        chain = self._list_chain(attempt)
        commit_sites = set().union(*(item.commit_sites for item in chain))
        payers = attempt.in_doubt_sites | commit_sites
        # A site reports no doubt for a successor once a predecessor's abort has kept its charge.
        for item in chain[1:]:
            if item.snapshots.keys() <= commit_sites | item.in_doubt_sites:
                payers |= item.in_doubt_sites
        others = sorted(set(charged_sites) - payers)
        require(not others, f"P4: the refused attempt {attempt.call.attempt} cost {others}")

    def _check_refusal_charges(self, attempt, charged_sites):
        """A rollback can lose a yes vote for good only before the coordinator has logged it."""
        number = attempt.call.attempt
        saved_attempts = [other for other in self._list_chain(attempt) if other.is_unanimous()]
        if list(attempt.outcomes.values()).count(True) == len(attempt.snapshots):
            is_paid = attempt.in_doubt_sites <= set(charged_sites)
            require(is_paid, f"P4: the values of attempt {number} opened, and were refunded")
        if any(self._are_lost_rows_withdrawn(other, attempt) for other in saved_attempts):
            return self._check_charged_sites(attempt, charged_sites)
        # With no record and no other site to ask, a site must assume that its values were read.
        is_undecidable = not self.are_commits_recorded and all(
            self.sites[site].is_rolled_back for site in attempt.snapshots
        )
        is_free = not charged_sites or is_undecidable
        require(is_free, f"P4: the refused attempt {number} cost {charged_sites}")
        for other in saved_attempts:
            has_rollback = any(self.may_have_lost(site, other) for site in other.snapshots)
            is_vote_lost = has_rollback and not other.is_commit_sent
            require(is_vote_lost, f"P2: attempt {number} was refused after every yes")

    def _are_lost_rows_withdrawn(self, attempt, refused_attempt):
        """Return whether a site lost its draws in a rollback, and may not compute them again.

        If `refused_attempt` supersedes `attempt`, the site may have been asked only about that one.
        """
        sites = attempt.retired_sites | (refused_attempt.retired_sites & attempt.snapshots.keys())
        return any(self.may_have_lost(site, attempt) for site in sites)

    def may_have_lost(self, name, attempt):
        """A rollback loses nothing of an attempt that started after the site's restore."""
        return not self.sites[name].is_complete(attempt.started_ms)

    def may_have_lost_commit(self, name, attempt):
        site = self.sites[name]
        is_in_backup = attempt.commit_times_ms.get(name, inf) < site.backup_ms
        return self.may_have_lost(name, attempt) and not is_in_backup

    def check_settlement(self, site, number, roster, draws, is_charged):
        """A dropped site pays if its values could be opened, and is refunded if another site of
        `roster` can show that they could not.
        """
        attempt = self.attempts.get(number)
        commit_count = list(attempt.outcomes.values()).count(True) if attempt else 0
        is_unaware = self.sites[site].is_rolled_back and not self.sites[site].is_rollback_detected
        is_unaware |= bool(attempt) and site in attempt.concealed_sites
        if commit_count == len(roster.site_names) and not is_unaware:
            # The audit checks these: a site that has forgotten a closed attempt reports no charge.
            self.sites[site].opened_draws |= draws
        if not is_charged or all(self.sites[site].decided_attempts[draw] for draw in draws):
            return
        is_undecidable = not self.are_commits_recorded and self.sites[site].is_rolled_back
        require(is_undecidable, f"P4: {site} paid for attempt {number}, which nobody committed")
        self._counters["undecidable charge kept"] += 1
        self.sites[site].undecidable_draws |= draws
