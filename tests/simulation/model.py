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
from stickystats.query.identity import get_statistic_id
from stickystats.query.pooled import read_mechanism
from tests.simulation.attacks import decrypt_reply, get_ciphertext, open_partial_batch
from tests.simulation.attempt_calls import Abort, Aborted, Commit, Committed, Prepare, Vote
from tests.simulation.fixtures import QUERIES, get_draw, get_expected_draw, get_expected_values
from tests.simulation.scheduler import require
from tests.support.pooled import get_totals


@dataclass
class Change:
    value: object
    submitted_ms: float
    applied_ms: float = inf  # When the site confirmed it.
    acknowledged_ms: float = inf  # When the coordinator confirmed it.
    may_be_lost: bool = False  # The site was rolled back before the coordinator confirmed it.


class Setting:
    """A value that a steward changes. While a change is in progress, both values are possible."""

    def __init__(self, value):
        self.changes = [Change(value, -inf, -inf, -inf)]

    @property
    def latest(self):
        return self.changes[-1].value

    def record_rollback(self):
        for change in self.changes:
            if change.acknowledged_ms == inf:
                change.applied_ms, change.may_be_lost = inf, True

    def get_possible_values(self, start_ms, confirmation="applied_ms"):
        """Return every value that may have been in effect at some time since `start_ms`."""
        values = []
        for change in reversed(self.changes):
            values.append(change.value)
            if getattr(change, confirmation) < start_ms:
                break
        return values

    def list_values_at(self, time_ms):
        """Return every value that the site or the coordinator may have had at `time_ms`."""
        later_count = sum(change.submitted_ms > time_ms for change in self.changes)
        return self.get_possible_values(time_ms, "acknowledged_ms")[later_count:]

    def is_changed_between(self, start_ms, end_ms):
        return any(
            start_ms < change.submitted_ms and change.acknowledged_ms < end_ms
            for change in self.changes
        )


class SiteModel:
    """A draw is a (snapshot id, definition) pair."""

    def __init__(self, scheduler, unit, total, policy):
        self._scheduler = scheduler
        self.unit = unit
        self.total = Setting(total)
        self.policy = Setting(policy)
        self.pooled = Setting(None)  # How many sites may collude, and of which sites.
        self.snapshot = Setting("s0")
        self.schema_versions = {"s0": 1}  # By snapshot id.
        self.is_drifted = Setting(False)
        self.is_retired = defaultdict(lambda: Setting(False))
        self.yes_vote_intervals_ms = []  # From the start of an attempt to the site's first yes.
        self.voted_draws = set()  # Of the attempts that were sent to the site.
        self.sent_draws = set()  # Their sealed values left the site.
        # By draw: the analysts of the commits that were sent before its first values left.
        self.possible_payers = defaultdict(set)
        self.unpublished_draws = set()  # Of the attempts that were aborted after a commit call.
        self.settled_draws = set()  # A settlement charged their quota, possibly in a lost entry.
        self.recorded_draws = set()  # The coordinator's log charged them.
        self.recorded_draws_at_backup = set()  # Set by the coordinator's rollback.
        self.quota_draws = set()  # It charged an analyst's quota for them too.
        self.lost_quota_draws = set()  # Only the entries that its rollback lost did so.
        # A refusal or a settlement has charged them. They cost quota only once they are recovered.
        self.deferred_draws = set()
        self.deferral_numbers = {}  # By deferred draw: the log's last attempt at its deferral.
        # Charged after a rollback and a drop, because no site could show that they stay sealed.
        self.undecidable_draws = set()
        self.opened_draws = set()  # Of settled attempts that every site had committed.
        # From a rollback until its restore, any earlier setting may return.
        self.is_rolled_back = False
        self.backup_ms = self.rollback_ms = self.restored_ms = inf
        self.accounted_ms = -inf  # When the steward last accounted for lost time.
        self.account_count = 0
        self.is_rollback_detected = False  # Never, if the coordinator has no later position.

    def record_rollback(self, backup_ms):
        self.backup_ms, self.rollback_ms = min(self.backup_ms, backup_ms), self._scheduler.now_ms
        self.is_rolled_back, self.restored_ms = True, inf
        settings = (self.total, self.policy, self.pooled, self.snapshot, *self.is_retired.values())
        for setting in settings:
            setting.record_rollback()

    def is_complete(self, start_ms):
        """Return whether the ledger has had every confirmed change since `start_ms`."""
        return not self.is_rolled_back or self.restored_ms < start_ms

    def list_merged_values(self, setting, start_ms):
        """Return the values of `setting` that a restore can have kept in effect since `start_ms`.

        It merges the coordinator's copy, which dates from the rollback, with the site's. That is
        the backup's value, unless the steward has changed it since.
        """
        if not self.is_rolled_back or setting.is_changed_between(self.restored_ms, start_ms):
            return []
        values = setting.list_values_at(self.rollback_ms)
        if not setting.is_changed_between(self.rollback_ms, start_ms):
            values += setting.list_values_at(self.backup_ms)
        return values

    def may_lack_sources(self, start_ms):
        """Return whether the rollback can have lost the latest publication before `start_ms`."""
        is_publication_lost = self.is_rolled_back and any(
            change.submitted_ms <= self.rollback_ms and change.applied_ms >= self.backup_ms
            for change in self.snapshot.changes
        )
        return is_publication_lost and not self.snapshot.is_changed_between(
            self.rollback_ms, start_ms
        )

    def get_final_draws(self):
        """Return the draws that stay charged. A restore can refund one that stayed sealed."""
        return self.sent_draws & self.recorded_draws if self.is_rolled_back else self.sent_draws

    def record_unpublished_charges(self, draws, last_attempt):
        self.deferred_draws |= draws - self.recorded_draws
        self.deferral_numbers |= dict.fromkeys(draws - self.recorded_draws, last_attempt)
        self.recorded_draws |= draws

    def get_cost(self, draws):
        return sum((QUERIES[definition].get_cost(self.unit) for _, definition in draws), Decimal())


@dataclass
class AttemptModel:
    call: Prepare
    snapshots: dict  # By site, in roster order.
    started_ms: float  # Of the first attempt that it supersedes, if there is one.
    roster: Roster
    votes: dict = field(default_factory=lambda: defaultdict(set))  # Vote -> sites.
    outcomes: dict = field(default_factory=dict)  # Site -> whether it committed.
    in_doubt_sites: set = field(default_factory=set)
    is_commit_sent: bool = False
    commit_sites: set = field(default_factory=set)  # They were sent a commit, conflicting or not.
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
        self.last_attempt = 0  # In that log.
        self.schema_version = self.restored_schema_version = 1  # In that log, and in its backup.
        self.rollback_count = 0  # Of the coordinator.
        self.backup_ms = self.rollback_ms = inf  # Of the coordinator.
        self.on_entry = None  # Gets each entry of the coordinator's log, and the state after it.
        self.on_no_vote = None  # Gets the site, the attempt and the refusal of each first no vote.
        self.unit = unit
        self.quotas = quotas
        self.sites = {}
        self.rosters = {}
        self.attempts = {}
        self.releases = {}  # Release id -> (attempt, stored document, network snapshot id).
        self.lost_releases = {}  # As `releases`: those that a rollback of the coordinator lost.
        self.lost_closed_numbers = set()  # Of the attempts that its lost entries had ended.
        self.lost_roster_version = 0  # Of the roster that was active at its rollback.
        self.has_lost_roster = False
        self.restored_ids = set()  # Of the releases that it kept.
        self.refused_ids = set()
        self.recovered_ids = set()  # Of the recovered releases whose commit every site was sent.
        self.has_pooled_requests = False
        self.site_quota_charges = defaultdict(Decimal)  # By analyst and site.
        self.quota_charges = defaultdict(Decimal)  # By analyst: the most at any one site.
        self.deferred_quota_charges = defaultdict(Decimal)  # By analyst: the sum over all sites.
        self.conflicted_numbers = set()
        self.superseded_numbers = set()
        self.settled_numbers = set()  # Of the attempts whose abort was sent to a dropped site.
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
            for number in sorted(
                self.attempts.keys() - self.closed_numbers - self.superseded_numbers
            ):
                if self._is_abandoned(attempt := self.attempts[number]):
                    self.superseded_numbers.add(number)
                    self._counters["pooled attempt superseded after a commit"] += (
                        True in attempt.outcomes.values()
                    )

    def save_log_state(self):
        """Return all that follows from the coordinator's log, for `roll_back_log_state`."""
        names = (
            "active_rosters",
            "closed_numbers",
            "releases",
            "schema_version",
            "quota_charges",
            "site_quota_charges",
        )
        now_ms = self._scheduler.now_ms
        draws = {
            name: (site.recorded_draws.copy(), site.quota_draws.copy(), site.deferred_draws.copy())
            for name, site in self.sites.items()
        }
        return {name: copy.copy(getattr(self, name)) for name in names}, draws, now_ms

    def roll_back_log_state(self, attributes, draws, backup_ms):
        self.lost_releases |= {
            key: item for key, item in self.releases.items() if key not in attributes["releases"]
        }
        self.lost_closed_numbers |= self.closed_numbers | self.superseded_numbers
        self.lost_closed_numbers |= self.settled_numbers
        self.lost_closed_numbers -= attributes["closed_numbers"]
        self.lost_roster_version = max(self.lost_roster_version, self.active_rosters[-1].version)
        vars(self).update({name: copy.copy(value) for name, value in attributes.items()})
        self.has_lost_roster = self.lost_roster_version > self.active_rosters[-1].version
        self.restored_ids, self.restored_schema_version = set(self.releases), self.schema_version
        for name, site in self.sites.items():
            site.lost_quota_draws = site.quota_draws - draws[name][1]
            site.recorded_draws, site.quota_draws, site.deferred_draws = map(set, draws[name])
            site.recorded_draws_at_backup = site.recorded_draws.copy()
        for attempt in self.attempts.values():
            # A site's own abort of a closed attempt can follow a commit that was still in transit.
            for name in attempt.commit_sites - attempt.outcomes.keys():
                self.sites[name].unpublished_draws |= attempt.get_draws(name)
        self.rollback_count += 1
        self.backup_ms, self.rollback_ms = min(self.backup_ms, backup_ms), self._scheduler.now_ms

    def list_reported_values(self, site, setting, start_ms):
        """Return the values of `setting` that `site` or the coordinator has had since `start_ms`.

        A rolled-back coordinator has its backup's, until a site's report shows it otherwise.
        """
        values = setting.get_possible_values(start_ms, "acknowledged_ms")
        has_reported = any(
            item.is_changed_between(self.rollback_ms, start_ms)
            for item in (site.snapshot, site.total)
        )
        if self.rollback_count and not has_reported:
            values += setting.list_values_at(self.backup_ms)
        return values

    def _get_dropped_sites(self, roster):
        later = [item for item in self.active_rosters if item.version > roster.version]
        return {site for item in later for site in roster.site_names if site not in item.site_names}

    def _is_abandoned(self, attempt):
        """A pooled attempt cannot continue without one of its sites, so every site settles it."""
        return bool(attempt and attempt.mechanism and self._get_dropped_sites(attempt.roster))

    def record_commit_call(self, name, attempt):
        site = self.sites[name]
        attempt.commit_sites.add(name)
        for draw in attempt.get_draws(name) - site.sent_draws:
            site.possible_payers[draw].add(attempt.call.analyst)

    def record_conflict(self, site, number):
        self.record_commit_call(site, attempt := self.attempts[number])
        self.sites[site].unpublished_draws |= attempt.get_draws(site)
        self._counters["conflicting calls"] += 1
        self.conflicted_numbers.add(number)

    def check_call(self, site, call):
        if isinstance(call, Prepare):
            self._record_prepare(call)
            return self.sites[site].voted_draws.update(self.attempts[call.attempt].get_draws(site))
        attempt = self.attempts.get(call.attempt)
        if isinstance(call, Abort):
            if attempt is not None and attempt.is_commit_sent and site in attempt.snapshots:
                self.sites[site].unpublished_draws |= attempt.get_draws(site)
            is_dropped = any(site not in roster.site_names for roster in self.active_rosters)
            if is_dropped and (attempt is None or site in self._get_dropped_sites(attempt.roster)):
                self.settled_numbers.add(call.attempt)
                return self._counters.update(["settlement requested"])
            has_lost_site = any(
                site in roster.site_names and self._get_dropped_sites(roster)
                for roster in self.active_rosters
            )
            was_unsent = attempt is None and self.has_pooled_requests and has_lost_site
            if was_unsent or self._is_abandoned(attempt):
                return self._counters.update(["pooled settlement requested"])
        if isinstance(call, Commit):
            require(
                attempt.is_unanimous(), f"P6: commit of attempt {call.attempt} without every yes"
            )
            attempt.is_commit_sent = True
            self.record_commit_call(site, attempt)
        else:
            require(attempt.votes[False], f"P2: abort of attempt {call.attempt} without a no")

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
        self.superseded_numbers.update(call.supersedes)
        self._counters["attempt superseded"] += bool(predecessors)
        self._counters["transitional roster used"] += roster not in self.active_rosters
        self._counters["attempt superseded after a commit"] += any(
            True in other.outcomes.values() for other in predecessors
        )

    def check_reply(self, site, reply):
        attempt = self.attempts[reply.attempt]
        self._counters[f"reply: {type(reply).__name__}"] += 1
        if isinstance(reply, Vote):
            is_yes = reply.refusal is None
            if is_yes and self.sites[site].is_complete(attempt.started_ms):
                self._check_yes_vote(site, attempt)
            if not is_yes and site not in attempt.votes[False] and self.on_no_vote:
                self.on_no_vote(site, attempt, reply.refusal)
            if is_yes and site not in attempt.votes[True]:
                interval_ms = (attempt.started_ms, self._scheduler.now_ms)
                self.sites[site].yes_vote_intervals_ms.append(interval_ms)
            attempt.votes[is_yes].add(site)
            if not is_yes and reply.refusal.code == "snapshot_retired":
                attempt.retired_sites.add(site)
        elif isinstance(reply, Committed):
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
        is_aborted = attempt.call.attempt in self.superseded_numbers | self.conflicted_numbers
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
            totals += site.list_merged_values(site.total, attempt.started_ms)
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
        attempt, was_closed = self.attempts[number], number in self.closed_numbers
        self.closed_numbers.add(number)
        return None if was_closed or self._get_dropped_sites(attempt.roster) else attempt

    def check_publish(self, number, stored_document, rollback_id):
        if (attempt := self._close_attempt(number)) is None:
            return
        self._record_release(attempt, stored_document, analyst := attempt.call.analyst)
        if attempt.call.requires_charged_draws and rollback_id:
            # A release that is published again pays like a recovered one.
            for name in attempt.snapshots:
                draws = attempt.get_draws(name) & self.sites[name].deferred_draws
                self._charge_quota(analyst, name, draws)
        charged, quota = self.quota_charges[analyst], self.quotas.get(analyst)
        is_within_quota = quota is None or charged <= quota
        require(is_within_quota, f"P4: {analyst} spent {charged} of the quota {quota}")

    def check_recovery(self, release_id, stored_document, analyst, earlier_payers, number):
        attempts = [item for item in self.attempts.values() if item.call.release_id == release_id]
        numbers = [item.call.attempt for item in attempts]
        require(number in (0, *numbers), f"P4: a release of {numbers} is recovered as {number}")
        commit_sites = set().union(*(item.commit_sites for item in attempts))
        attempts = [item for item in attempts if item.is_unanimous()]
        require(attempts, "P1: a release was recovered that no attempt had saved")
        payers = sorted({item.call.analyst for item in attempts})
        require(analyst in payers, f"P4: {analyst!r} pays for a recovered release of {payers}")
        attempt = copy.copy(attempts[-1])
        # The sites' answers to the recovery stand for commit replies, which may have been lost.
        attempt.outcomes = dict.fromkeys(attempt.snapshots, True)
        payers_by_draw = {(name, key): payer for name, key, payer in earlier_payers}
        for name in attempt.snapshots:
            site = self.sites[name]
            for draw in attempt.get_draws(name) - (site.recorded_draws - site.deferred_draws):
                payer = payers_by_draw.get(key := (name, get_statistic_id(draw[1])), analyst)
                is_free = draw in site.deferred_draws and number > site.deferral_numbers[draw]
                if is_free and key not in payers_by_draw:
                    continue  # `unpaid` shows if a lost entry had charged a quota for it.
                payers = sorted(site.possible_payers[draw])
                require(payer in payers, f"P4: {payer!r} pays at {name} for a draw of {payers}")
                self._charge_quota(payer, name, {draw})
                site.recorded_draws.add(draw)
            unpaid = attempt.get_draws(name) & site.lost_quota_draws - site.quota_draws
            require(not unpaid, f"P4: a recovered release has lost its quota charge at {name}")
        self._record_release(attempt, stored_document, analyst)
        if commit_sites == attempt.snapshots.keys():
            self.recovered_ids.add(release_id)
        self._counters["release recovered"] += 1

    def _record_release(self, attempt, stored_document, analyst):
        call, document = attempt.call, json.loads(expand_document(stored_document))
        require(call.release_id not in self.releases, "P2: a release was published twice")
        self._check_document(attempt, document)
        self.releases[call.release_id] = (
            attempt,
            stored_document,
            bytes.fromhex(document["snapshot"]),
        )
        self._counters["release published"] += 1
        for name in attempt.snapshots:
            site, draws = self.sites[name], attempt.get_draws(name)
            self._charge_quota(analyst, name, draws - site.recorded_draws)
            site.recorded_draws |= draws
            self._counters["draw restricted"] += any(x not in call.definitions for _, x in draws)

    def check_reported_commits(self, analyst, name, snapshot, definitions):
        """A repair adds only draws that the site was told to commit, each with who caused that.

        A restored site's report names no `analyst`, since its requests were refused. Nor does
        that of an attempt which the coordinator aborted after the commit. If a lost release has
        that draw too, `check_recovery` requires its quota charge.
        """
        site = self.sites[name]
        draws = {get_draw(snapshot, item) for item in definitions} - site.recorded_draws
        for draw in sorted(draws):
            payers = site.possible_payers[draw]
            require(payers, f"P4: {name} reports a draw that it was never told to commit")
            # A conflicting abort names no payer, and can precede the settlement's.
            has_payer = draw in site.settled_draws and not self.conflicted_numbers
            may_be_free = site.is_rolled_back or (draw in site.unpublished_draws and not has_payer)
            is_payer = analyst in payers or (may_be_free and not analyst)
            require(is_payer, f"P4: {name} charges {analyst!r} for a draw of {sorted(payers)}")
        if analyst:
            self._charge_quota(analyst, name, draws)
            site.recorded_draws |= draws
        else:
            site.record_unpublished_charges(draws, self.last_attempt)

    def charge_settled_draws(self, analyst, site, draws):
        has_requested = any(
            item.call.analyst == analyst
            and site in item.snapshots
            and item.get_draws(site) == draws
            for item in self.attempts.values()
        )
        require(has_requested, f"P4: {analyst} pays for another analyst's commit at {site}")
        new_draws = draws - self.sites[site].recorded_draws
        self.sites[site].settled_draws |= new_draws
        self._charge_quota(analyst, site, new_draws)

    def _charge_quota(self, analyst, site, draws):
        self._counters["deferred quota charged"] += bool(draws & self.sites[site].deferred_draws)
        cost = self.sites[site].get_cost(draws & self.sites[site].deferred_draws)
        self.deferred_quota_charges[analyst] += cost
        self.sites[site].deferred_draws -= draws
        self.sites[site].quota_draws |= draws
        for draw in draws:  # A recovery may repeat this charge.
            self.sites[site].possible_payers[draw].add(analyst)
        self.site_quota_charges[analyst, site] += self.sites[site].get_cost(draws)
        self.quota_charges[analyst] = max(
            self.quota_charges[analyst], self.site_quota_charges[analyst, site]
        )

    def _check_document(self, attempt, document):
        snapshots = {site["name"]: site["snapshot"] for site in document["sites"]}
        require(snapshots == attempt.snapshots, f"P8: the document names {snapshots}")
        for site in snapshots:
            require(attempt.outcomes.get(site) is not None, f"P1: published without {site}")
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

    def check_refuse(self, number, charged_sites, is_readmitted=False):
        if (attempt := self._close_attempt(number)) is None:
            return
        self._counters["attempt aborted"] += 1
        self._counters["attempt in doubt refused"] += bool(attempt.in_doubt_sites)
        numbers = (number, *attempt.call.supersedes)
        # The sites have forgotten it. The audit requires that a lost release is recovered.
        is_reopened = not self.lost_closed_numbers.isdisjoint(numbers)
        self._counters["closed attempt reopened"] += is_reopened
        if is_reopened or not self.conflicted_numbers.isdisjoint(numbers):
            self._check_charged_sites(attempt, charged_sites)
        else:
            self._check_refusal_charges(attempt, charged_sites)
        self._counters["charge kept after a refusal"] += bool(charged_sites)
        for site in charged_sites:
            new_draws = attempt.get_draws(site) - self.sites[site].recorded_draws
            self.sites[site].record_unpublished_charges(new_draws, self.last_attempt)
            if is_readmitted:  # The request stays open, so it pays now.
                self._charge_quota(attempt.call.analyst, site, new_draws)

    def _check_charged_sites(self, attempt, charged_sites):
        """A site pays only if it was sent a commit, or has lost its record of the attempt."""
        chain = [attempt, *filter(None, map(self.attempts.get, attempt.call.supersedes))]
        payers = attempt.in_doubt_sites.union(*(item.commit_sites for item in chain))
        others = sorted(set(charged_sites) - payers)
        require(not others, f"P4: the refused attempt {attempt.call.attempt} cost {others}")

    def _check_refusal_charges(self, attempt, charged_sites):
        """A rollback can lose a yes vote for good only before the coordinator has logged it."""
        number = attempt.call.attempt
        attempts = filter(None, map(self.attempts.get, (number, *attempt.call.supersedes)))
        saved_attempts = [other for other in attempts if other.is_unanimous()]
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
            has_rollback = any(self._may_have_lost(site, other) for site in other.snapshots)
            is_vote_lost = has_rollback and not other.is_commit_sent
            require(is_vote_lost, f"P2: attempt {number} was refused after every yes")

    def _are_lost_rows_withdrawn(self, attempt, refused_attempt):
        """Return whether a site lost its draws in a rollback, and may not compute them again.

        If `refused_attempt` supersedes `attempt`, the site may have been asked only about that one.
        """
        sites = attempt.retired_sites | (refused_attempt.retired_sites & attempt.snapshots.keys())
        return any(self._may_have_lost(site, attempt) for site in sites)

    def _may_have_lost(self, name, attempt):
        """A rollback loses nothing of an attempt that started after the site's restore."""
        return not self.sites[name].is_complete(attempt.started_ms)

    def check_settlement(self, site, number, roster, draws, is_charged):
        """A dropped site pays if its values could be opened, and is refunded if another site of
        `roster` can show that they could not.
        """
        attempt = self.attempts.get(number)
        commit_count = list(attempt.outcomes.values()).count(True) if attempt else 0
        is_unaware = self.sites[site].is_rolled_back and not self.sites[site].is_rollback_detected
        if commit_count == len(roster.site_names) and not is_unaware:
            # The audit checks these: a site that has forgotten a closed attempt reports no charge.
            self.sites[site].opened_draws |= draws
        if not is_charged or (attempt and attempt.is_unanimous()):
            return
        chain = {number}.union(
            *(
                item.call.supersedes
                for item in self.attempts.values()
                if number in item.call.supersedes
            )
        )
        is_undecidable = any(
            item.is_unanimous() or site in item.commit_sites
            for item in filter(None, map(self.attempts.get, chain))
        )
        # A successor inherits a charge. Only a rollback puts one in doubt without a commit call.
        is_undecidable |= any(
            site in item.commit_sites or (item.is_unanimous() and self.sites[site].is_rolled_back)
            for item in map(self.attempts.get, attempt.call.supersedes if attempt else ())
            if item
        )
        is_undecidable |= not self.are_commits_recorded and (
            self._get_dropped_sites(roster) == set(roster.site_names)
            or (self.sites[site].is_rolled_back and any(read_mechanism(item) for _, item in draws))
        )
        require(is_undecidable, f"P4: {site} paid for attempt {number}, which nobody committed")
        self._counters["undecidable charge kept"] += 1
        self.sites[site].undecidable_draws |= draws
