"""Seeded histories under mixed schemas, which the simulator lacks, checked against both ledgers.

The oracle identifies a draw by its snapshot, its cost and the values of `arm` that it selects
among those of that snapshot.
"""

import json
import random
from contextlib import suppress

import pytest

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.model import Refused
from stickystats.privacy.amounts import parse_amount
from stickystats.protocol.document import expand_document
from stickystats.query.errors import InvalidRequest
from stickystats.query.identity import list_drawn_ids
from stickystats.site.state.commands import UpdatePolicy
from stickystats.steward.audit_report import merge_events
from stickystats.steward.reconciliation import compare_ledgers
from tests.coordinator.state.accounting import test_restrictions
from tests.coordinator.state.registry.test_schemas import create_schema
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import ADMINISTRATOR, DATASET, create_publish_command
from tests.support.coordinator_log import build_admit_command
from tests.support.site_rollback import DirectStewardClient

coordinator, lineage = test_restrictions.coordinator, test_restrictions.lineage

ALL_VALUES = "abcde"
ACTION_COUNT = 200


class History:
    """A snapshot id starts with the values of `arm` in its schema, as in "abc-7"."""

    def __init__(self, coordinator, seed):
        self.coordinator, self.random = coordinator, random.Random(seed)
        self.values, self.silent_site = "abc", None
        test_restrictions.publish_values(coordinator, self.values, "site-a")
        self.bodies, self.network_ids, self.delayed_commands = [], [], []

    def choose_site(self):
        return self.coordinator.sites[self.random.choice(SITE_NAMES)]

    def create_statistic(self):
        values = self.random.sample(self.values, self.random.randint(1, 2))
        where = f"arm {self.random.choice(['IN', 'NOT IN'])} ({', '.join(map(repr, values))})"
        cost = self.random.choice([{"epsilon": "0.001"}, {"epsilon": "0.002"}, {"margin": 2000}])
        return {"kind": "count", "where": where, **cost}

    def send_request(self):
        """A delayed command was built before the state changed, as in a slow worker."""
        statistics = [self.create_statistic() for _ in range(self.random.randint(1, 3))]
        body = {"dataset": DATASET, "statistics": statistics}
        self.network_ids.append(self.coordinator.dataset.network_snapshot_id)
        if self.random.random() < 0.2:
            body["snapshot"] = self.random.choice(self.network_ids[-10:]).hex()
        self.bodies.append(self.random.choice([body] * 8 + self.bodies[-6:]))
        with suppress(InvalidRequest, Refused):  # No snapshot may have the newest value yet.
            command = build_admit_command(self.coordinator, self.bodies[-1])
            if self.random.random() < 0.3:
                self.delayed_commands.append(command)
            else:
                self.coordinator.submit(command)

    def submit_delayed_commands(self):
        while self.delayed_commands:
            self.coordinator.submit(self.delayed_commands.pop())

    def extend_schema(self):
        self.values = ALL_VALUES[: len(self.values) + 1]
        self.coordinator.submit(commands.ExtendSchema(create_schema(self.values)))

    def approve_offers(self):
        for name in SITE_NAMES:
            for approval in self.coordinator.list_approvals(name):
                self.coordinator.sites[name].submit(approval.create_command(None))

    def rotate_snapshot(self):
        site = self.choose_site()
        version = max(2, len(site.dataset.schemas) - self.random.randint(0, 1))  # 1 lacks `arm`.
        values = json.loads(site.dataset.schemas[version - 1])["columns"]["arm"]["values"]
        snapshot = f"{''.join(values)}-{len(site.dataset.snapshots)}"
        retires_previous = self.random.random() < 0.2
        site.submit(create_publish_command(site.name, snapshot, retires_previous, DATASET, version))

    def propose_roster(self):
        names = sorted(self.random.sample(SITE_NAMES, self.random.choice([1, 2, 2, 3, 3, 3])))
        self.coordinator.submit(commands.ProposeRoster(DATASET, tuple(names)))

    def refuse_prepares(self):
        (site := self.choose_site()).submit(UpdatePolicy(DATASET, is_paused=True))
        self.deliver_messages()
        site.submit(UpdatePolicy(DATASET, is_paused=False))

    def change_silent_site(self):
        self.silent_site = self.random.choice([None] * 4 + SITE_NAMES)

    def deliver_messages(self):
        self.coordinator.settle_messages(self.silent_site)

    def run_actions(self):
        weights = {
            self.send_request: 14,
            self.deliver_messages: 8,
            self.approve_offers: 4,
            self.submit_delayed_commands: 3,
            self.rotate_snapshot: 3,
            self.change_silent_site: 2,
            self.propose_roster: 2,
            self.extend_schema: 1,
            self.refuse_prepares: 1,
            self.coordinator.restart: 1,
        }
        for action in self.random.choices(list(weights), weights.values(), k=ACTION_COUNT):
            action()
            accounts = self.coordinator.get_coordinator_accounts()
            assert all(reserved >= 0 for _, reserved in accounts.values())
        self.silent_site = None
        for _ in range(8):
            self.approve_offers()
            self.deliver_messages()


def get_draw_key(snapshot, definition):
    values, where = frozenset(snapshot.partition("-")[0]), definition.get("where")
    if where is not None:
        values = values.intersection(where["values"] if where else ())
    return snapshot, values, parse_amount(definition["epsilon"])


def list_charged_keys(site):
    """Assert that each key has its own draw, and that only its first commit has a cost."""
    drawn_ids = {}
    for record in merge_events(site.application.machine.audit.scan()):
        if record.kind == "release":
            request, expected_cost = record.request, 0
            ids = list_drawn_ids(request.definitions, request.restricted_ids)
            for definition, drawn_id in zip(request.definitions, ids, strict=True):
                key = get_draw_key(request.snapshot, json.loads(definition))
                expected_cost += 0 if key in drawn_ids else key[2]
                assert drawn_ids.setdefault(key, drawn_id) == drawn_id
            assert parse_amount(record.event.cost) == expected_cost
    assert len({(key[0], drawn_id) for key, drawn_id in drawn_ids.items()}) == len(drawn_ids)
    return list(drawn_ids)


def iterate_released_values(coordinator):
    """Yield the site, the draw's key and the values, for every draw of every document."""
    for number in range(coordinator.machine.state.catalogue_size):
        if release_id := coordinator.machine.archive.get_catalogue_entry(number).release_id:
            document = json.loads(expand_document(coordinator.read_document(release_id)))
            for site in document["sites"]:
                for statistic in document["statistics"]:
                    key = get_draw_key(site["snapshot"], statistic["definition"])
                    yield site["name"], key, statistic["sites"][site["name"]]


# 116 settles a restricted charge at a dropped site. 182 restricts a request again after a drop.
@pytest.mark.parametrize("seed", [*range(40), 116, 182])
def test_every_released_value_is_charged_once(coordinator, seed):
    History(coordinator, seed).run_actions()
    assert not coordinator.machine.state.requests
    charged_keys = {name: list_charged_keys(site) for name, site in coordinator.sites.items()}
    released_values = {}
    for name, key, values in iterate_released_values(coordinator):
        assert key in charged_keys[name]
        assert released_values.setdefault((name, key), values) == values
    expected_accounts = {
        (name, DATASET): (sum(key[2] for key in keys), 0) for name, keys in charged_keys.items()
    }
    assert coordinator.get_site_accounts() == expected_accounts
    assert coordinator.get_coordinator_accounts() == expected_accounts
    quotas = coordinator.machine.admission.ledger.quotas
    assert quotas.get_account(ADMINISTRATOR, DATASET).reserved == 0
    for site in coordinator.sites.values():
        for omits_definitions in (False, True):
            client = DirectStewardClient(coordinator, site, None)
            with compare_ledgers(client, omits_definitions) as comparison:
                assert not comparison.sum_differences("coordinator", "open", "site")
