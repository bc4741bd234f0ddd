"""What the model has observed of one dataset. A draw is a pair of snapshot id and definition."""

import copy
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from decimal import Decimal
from functools import cache
from math import inf
from typing import NamedTuple

from stickystats.protocol import messages
from stickystats.protocol.roster import Roster, get_roster_id
from stickystats.query.identity import get_draw_id, get_statistic_id
from stickystats.query.statistics.pooled import read_mechanism
from tests.simulation.attempt_calls import Prepare
from tests.simulation.fixtures import QUERIES, get_draw, get_expected_draw
from tests.simulation.scheduler import require


@cache
def get_definition_cost(definition, unit):
    return QUERIES[definition].get_cost(unit)


@dataclass(eq=False)
class Attempt:
    """No rollback changes these fields: they describe messages that were sent."""

    call: Prepare
    roster: Roster
    snapshots: dict  # By site, in roster order.
    started_ms: float
    prepared_ms: float = 0  # When a coordinator last sent its prepare.
    yes_times_ms: dict = field(default_factory=dict)  # By site: of its latest yes vote.
    no_sites: set = field(default_factory=set)
    decided_ms: float = inf  # The latest time at which a log decided it.
    applied_ms: float = inf  # The latest time at which a log decided or recovered it.
    sort_keys: set = field(default_factory=set)  # Of each such decision's record.
    commit_times_ms: dict = field(default_factory=dict)  # By site: of its first sealed reply.
    forging_sites: set = field(default_factory=set)  # They have altered its record in a report.
    conflict_sites: set = field(default_factory=set)  # A cheating coordinator called them.

    @property
    def number(self):
        return self.call.attempt

    @property
    def release_id(self):
        return self.call.release_id

    @property
    def mechanism(self):
        return read_mechanism(self.call.definitions[0])

    @property
    def was_decided(self):
        return self.decided_ms < inf

    def get_draws(self, site):
        return {get_draw(self.snapshots[site], item) for item in self.call.definitions}

    def get_values(self, site):
        snapshot, definitions = self.snapshots[site], self.call.definitions
        return b"".join(
            get_expected_draw(site, snapshot, item, self.roster) for item in definitions
        )


class NetworkSnapshot(NamedTuple):
    network_snapshot_id: bytes
    roster: Roster
    snapshots: dict  # By site.


class Release(NamedTuple):
    attempt: Attempt
    stored_document: bytes
    network: NetworkSnapshot


@dataclass
class LogState:
    """All that follows from the coordinator's log. A rollback replaces it with an earlier copy."""

    rosters: list = field(default_factory=list)  # Each that has been active, in order.
    schema_version: int = 1
    decisions: dict = field(default_factory=dict)  # Attempts by number, in order.
    payers: dict = field(default_factory=dict)  # By (site, draw): an analyst, or `None`.
    withdrawn_numbers: set = field(default_factory=set)  # These attempts can never be decided.
    releases: dict = field(default_factory=dict)  # By release id.
    requesters: set = field(default_factory=set)  # Pairs of a release id and an analyst.
    cancelled_requests: set = field(default_factory=set)  # Likewise, even if sent again.
    last_sort_key: tuple = ()  # Of the latest decision that this log has made.
    # These serve `coordinator_rollback`.
    network_snapshot_ids: set = field(default_factory=set)  # Each that has been current.
    interrupted_ids: set = field(default_factory=set)  # Of requests open when an epoch started.
    open_epoch: int = 0  # The latest in which the dataset was open.
    copies: list = field(default_factory=list)  # Reported records, until the gate opens.
    recovered_ids: set = field(default_factory=set)  # The release ids of all reported records.
    reported_commits: set = field(default_factory=set)  # Pairs of a site and a release id.

    def copy(self):
        return LogState(**{name: copy.copy(value) for name, value in vars(self).items()})


class Rollback(NamedTuple):
    """Of the coordinator."""

    backup_ms: float
    rollback_ms: float
    restored_log: LogState
    lost_log: LogState


class Model:
    def __init__(self, name, scheduler, counters, unit, quotas, cancellations):
        self.name = name
        self._scheduler = scheduler
        self.counters = counters
        self.unit = unit
        self.quotas = quotas  # By analyst: an amount, or `None` for no limit.
        self.log = LogState()
        self.rollbacks = []
        self.sites = {}  # By name.
        self.rosters = {}  # By id: active or proposed, in any history.
        self.roster_times_ms = {}  # By roster: when it was last active.
        self.attempts = {}  # By number.
        self.withdrawn_numbers = set()  # In any history.
        self.sealing_sites = defaultdict(set)  # By release id.
        self.refused_repeat_ids = set()  # A restored site has refused to draw them again.
        self.draws = {}  # By draw id.
        self.sealed_replies = defaultdict(dict)  # By a batch's release ids, site and packed sizes.
        self.latest_replies = {}  # By site.
        self.documents = {}  # By release id, in any history.
        self.refusal_times_ms = {}  # By release id: of the latest refusal that released its keys.
        self.max_spending = defaultdict(Decimal)  # By analyst, in any history.
        self.submissions = []
        self.answers_by_key = {}  # The latest submission that got a document, and its release id.
        self.cancellations = cancellations  # Those that can have taken effect, in any dataset.
        self.on_entry = None  # Gets each entry of the coordinator's log, and the state after it.
        self._networks = {}  # By digest.

    @property
    def now_ms(self):
        return self._scheduler.now_ms

    @property
    def members(self):
        return self.log.rosters[-1].site_names

    def get_cost(self, draws):
        return sum((get_definition_cost(item, self.unit) for _, item in draws), Decimal())

    def get_logged_draws(self, site):
        """Return the draws that the coordinator must have charged to `site`."""
        return {draw for name, draw in self.log.payers if name == site}

    def get_spending(self, analyst):
        """A quota counts the cost that `analyst` has caused at any one site."""
        costs = Counter()
        for (site, draw), payer in self.log.payers.items():
            if payer == analyst:
                costs[site] += get_definition_cost(draw[1], self.unit)
        return max(costs.values(), default=Decimal())

    def list_attempts(self, release_id):
        return [attempt for attempt in self.attempts.values() if attempt.release_id == release_id]

    def get_dropped_sites(self, roster):
        """Return the sites of `roster` that a later active roster has lacked."""
        later = [other for other in self.log.rosters if other.version > roster.version]
        return {
            site for other in later for site in roster.site_names if site not in other.site_names
        }

    def add_roster(self, roster):
        self.rosters[get_roster_id(roster)] = roster

    def record_active_roster(self, roster):
        if self.log.rosters[-1:] != [roster]:
            self.end_active_roster()
            self.log.rosters.append(roster)
            self.add_roster(roster)

    def end_active_roster(self):
        self.roster_times_ms |= dict.fromkeys(self.log.rosters[-1:], self.now_ms)

    def list_active_rosters(self, start_ms):
        """Return each roster that has been active at some time since `start_ms`."""
        ended = [roster for roster, end_ms in self.roster_times_ms.items() if end_ms >= start_ms]
        return ended + self.log.rosters[-1:]

    def record_prepare(self, call):
        if (attempt := self.attempts.get(call.attempt)) is not None:
            is_same = (attempt.release_id, attempt.call.analyst) == (call.release_id, call.analyst)
            require(is_same, f"P3: attempt {call.attempt} names two releases or two payers")
            return attempt
        encoded = self._networks.get(call.network_snapshot, call.network_snapshot)
        self._networks[messages.get_network_digest(encoded)] = encoded
        network = messages.decode_network_snapshot(encoded)
        roster = self.rosters[network.roster_id]
        snapshots = dict(zip(roster.site_names, network.snapshots, strict=True))
        attempt = self.attempts[call.attempt] = Attempt(call, roster, snapshots, self.now_ms)
        for snapshot, definition in set().union(*map(attempt.get_draws, snapshots)):
            draw_id = get_draw_id(roster.lineage, snapshot, get_statistic_id(definition))
            self.draws[draw_id] = (snapshot, definition)
        return attempt
